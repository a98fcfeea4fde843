package client

import (
	"bytes"
	"context"

	"github.com/beacon-ledger/lamina/internal/calltrace"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// A scan reads one page from one range in each round, since it cannot know how much of its limits that will use.
// Splits by load and by request also make ranges that hold almost nothing, and each would cost a round trip. So
// after a round of such ranges, a scan also reads a short page from each of the next ones. It waits for such a
// page only when it needs those rows, so a slow or unavailable range beyond its limits cannot delay or fail it.

const (
	// A range is small if a page of readAheadBytes holds all of it.
	readAheadBytes int = 4 << 10
	// The first read-ahead is shorter, because any scan can start just before the end of a range.
	firstReadAheadCount int = 7
	maxReadAheadCount   int = 15
)

// scanCursor is the unread part of one kv.RangeRead, with its remaining limits.
type scanCursor struct {
	kv.RangeRead
	result *kv.RangeResult
	// readAheadCount bounds the pages of a round after its first.
	readAheadCount int
	// readAhead has those pages of the current round. Each is the only operation of its readCall.
	readAhead [][]readOperation
}

// GetRanges implements kv.Store.
func (c *Client) GetRanges(ctx context.Context, version kv.Version, reads []kv.RangeRead) ([]kv.RangeResult, error) {
	return c.scanRanges(ctx, &kv.ReadVersion{Version: version}, reads)
}

// scanRanges reads the next pages of every unfinished scan in each round.
func (c *Client) scanRanges(ctx context.Context, at *kv.ReadVersion, reads []kv.RangeRead) ([]kv.RangeResult, error) {
	results := make([]kv.RangeResult, len(reads))
	cursors := make([]scanCursor, 0, len(reads))
	for i, read := range reads {
		read.Range = read.Intersect(kv.Range{End: kv.MaxKey})
		if !read.IsEmpty() {
			cursors = append(cursors, scanCursor{RangeRead: read, result: &results[i]})
		}
	}
	for len(cursors) > 0 || at.Version == freshVersion {
		topology, err := c.getTopology(ctx)
		if err != nil {
			return nil, err
		}
		cursors, err = c.readNextPages(ctx, at, cursors, topology)
		if err != nil {
			return nil, err
		}
	}
	return results, nil
}

// readNextPages runs one round, and returns the cursors that need another.
func (c *Client) readNextPages(
	ctx context.Context, at *kv.ReadVersion, cursors []scanCursor, topology *wire.Topology,
) (unfinished []scanCursor, err error) {
	firstPages := newReadOperations(len(cursors))
	var readAhead []*readOperation
	for i := range cursors {
		cursor := &cursors[i]
		firstPages[i].ReadOperation = planPage(cursor.RangeRead, topology, wire.MaxScanBytes)
		cursor.readAhead = c.planReadAhead(cursor, firstPages[i].Range, at.Version, topology)
		for _, page := range cursor.readAhead {
			readAhead = append(readAhead, &page[0])
		}
	}
	if len(readAhead) > 0 {
		c.queueReads(readAhead...)
		defer abandonCalls(readAhead)
	}
	if err := c.executeReads(ctx, at, firstPages); err != nil {
		return nil, err
	}
	unfinished = cursors[:0]
	for i, cursor := range cursors {
		if isComplete, err := c.consumePages(ctx, &cursor, &firstPages[i]); err != nil {
			return nil, err
		} else if !isComplete {
			unfinished = append(unfinished, cursor)
		}
	}
	return unfinished, nil
}

func abandonCalls(operations []*readOperation) {
	for _, operation := range operations {
		operation.call.isAbandoned.Store(true)
	}
}

// planPage returns the read of up to maxBytes from the first range of scan.
func planPage(scan kv.RangeRead, topology *wire.Topology, maxBytes int) wire.ReadOperation {
	page := wire.ReadOperation{IsScan: true, RangeRead: narrowToFirstRange(scan, topology)}
	if page.ByteLimit == 0 || page.ByteLimit > maxBytes {
		page.ByteLimit = maxBytes
	}
	page.IsBulk = isBulkScan(&page)
	return page
}

// planReadAhead returns one page for each of the ranges that follow first. It stops before an overloaded range,
// whose reads must pass the bulkhead. The first round of a scan has no read-ahead, so version is not freshVersion.
func (c *Client) planReadAhead(
	s *scanCursor, first kv.Range, version kv.Version, topology *wire.Topology,
) (pages [][]readOperation) {
	for rest := skipRange(s.RangeRead, first); len(pages) < s.readAheadCount && !rest.IsEmpty(); {
		page := newReadOperations(1)
		page[0].ReadOperation = planPage(rest, topology, readAheadBytes)
		if c.needsOverloadedRange(page) {
			break
		}
		page[0].Version = version
		page[0].call.pendingCount.Store(1)
		pages, rest = append(pages, page), skipRange(rest, page[0].Range)
	}
	return pages
}

// narrowToFirstRange returns the part of scan that is in its first range, in scan order.
func narrowToFirstRange(scan kv.RangeRead, topology *wire.Topology) kv.RangeRead {
	var index int
	if !scan.Reverse {
		index = topology.FindRange(scan.Begin)
	} else {
		index = topology.FindRange(scan.End)
		if bytes.Equal(topology.Ranges[index].Begin, scan.End) {
			index--
		}
	}
	scan.Range = scan.Intersect(topology.GetBounds(index))
	return scan
}

// skipRange returns the part of scan that follows first, in scan order.
func skipRange(scan kv.RangeRead, first kv.Range) kv.RangeRead {
	if scan.Reverse {
		scan.End = first.Begin
	} else {
		scan.Begin = first.End
	}
	return scan
}

// consumePages adds the rows of consecutive pages to the result. It discards the pages after
// one that ends before its range does, since the result must have no gap.
func (c *Client) consumePages(ctx context.Context, s *scanCursor, page *readOperation) (isComplete bool, err error) {
	isAllSmall := true
	for remaining := s.readAhead; ; page, remaining = &remaining[0][0], remaining[1:] {
		if page.result.Status == wire.ReadNotOwner { // The page's range was split.
			return false, nil
		}
		rows := page.result.Rows
		byteCount := s.consumeRows(rows)
		if s.result.More {
			return true, nil
		}
		if page.result.More {
			s.RangeRead, s.readAheadCount = s.ResumeAfter(rows[len(rows)-1].Key), 0
			return s.IsEmpty(), nil
		}
		s.RangeRead, isAllSmall = skipRange(s.RangeRead, page.Range), isAllSmall && byteCount < readAheadBytes
		if len(remaining) == 0 {
			break
		}
		timer := calltrace.Find(ctx).StartTimer()
		if err := c.waitForReads(ctx, remaining[0][0].call, &timer, false); err != nil {
			return false, err
		}
		if err := collectResults(remaining[0]); err != nil {
			return false, err
		}
	}
	switch {
	case !isAllSmall:
		s.readAheadCount = 0
	case s.readAheadCount == 0:
		s.readAheadCount = firstReadAheadCount
	default:
		s.readAheadCount = maxReadAheadCount
	}
	return s.IsEmpty(), nil
}

// consumeRows adds rows to the result until a limit is reached, and then sets its More.
func (s *scanCursor) consumeRows(rows []kv.Row) (byteCount int) {
	rowCount := 0
	for ; rowCount < len(rows) && !s.result.More; rowCount++ {
		size := len(rows[rowCount].Key) + len(rows[rowCount].Value)
		s.result.More, byteCount = consumeLimit(&s.RowLimit, 1) || consumeLimit(&s.ByteLimit, size), byteCount+size
	}
	if s.result.Rows == nil {
		s.result.Rows = rows[:rowCount]
	} else {
		s.result.Rows = append(s.result.Rows, rows[:rowCount]...)
	}
	return byteCount
}

// consumeLimit subtracts amount from a limit, unless the limit is 0 (unbounded).
func consumeLimit(limit *int, amount int) (isReached bool) {
	if *limit == 0 {
		return false
	}
	*limit -= amount
	return *limit <= 0
}
