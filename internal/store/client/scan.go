package client

import (
	"bytes"
	"context"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// A scan reads one page from one range in each round, since it cannot know how much of its limits that will use.
// Splits by load and by request also make ranges that hold almost nothing, and each would cost a round trip. So
// after a round of such ranges, a scan also reads a short page from each of the next ones.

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
	// readAheadCount bounds the pages of a round after its first. pageCount counts all of the current round's.
	readAheadCount, pageCount int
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
		planned := make([]kv.RangeRead, 0, 2)
		for i := range cursors {
			planned = cursors[i].appendNextPages(planned, topology)
		}
		pages := newReadOperations(len(planned))
		for i := range planned {
			pages[i].ReadOperation = wire.ReadOperation{IsScan: true, RangeRead: planned[i]}
			pages[i].IsBulk = isBulkScan(&pages[i].ReadOperation)
		}
		if err := c.executeReads(ctx, at, pages); err != nil {
			return nil, err
		}
		unfinished := cursors[:0]
		for _, cursor := range cursors {
			if isComplete := cursor.consumePages(pages[:cursor.pageCount]); !isComplete {
				unfinished = append(unfinished, cursor)
			}
			pages = pages[cursor.pageCount:]
		}
		cursors = unfinished
	}
	return results, nil
}

// appendNextPages appends one page for each of the scan's next ranges, and sets pageCount.
func (s *scanCursor) appendNextPages(pages []kv.RangeRead, topology *wire.Topology) []kv.RangeRead {
	rest, maxBytes := s.RangeRead, wire.MaxScanBytes
	for s.pageCount = 0; s.pageCount <= s.readAheadCount && !rest.IsEmpty(); s.pageCount++ {
		page := narrowToFirstRange(rest, topology)
		if page.ByteLimit == 0 || page.ByteLimit > maxBytes {
			page.ByteLimit = maxBytes
		}
		pages, rest, maxBytes = append(pages, page), skipRange(rest, page.Range), readAheadBytes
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
func (s *scanCursor) consumePages(pages []readOperation) (isComplete bool) {
	isAllSmall := true
	for i := range pages {
		page := &pages[i].result
		if page.Status == wire.ReadNotOwner { // The page's range was split.
			return false
		}
		byteCount := s.consumeRows(page.Rows)
		if s.result.More {
			return true
		}
		if page.More {
			s.RangeRead, s.readAheadCount = s.ResumeAfter(page.Rows[len(page.Rows)-1].Key), 0
			return s.IsEmpty()
		}
		s.RangeRead, isAllSmall = skipRange(s.RangeRead, pages[i].Range), isAllSmall && byteCount < readAheadBytes
	}
	switch {
	case !isAllSmall:
		s.readAheadCount = 0
	case s.readAheadCount == 0:
		s.readAheadCount = firstReadAheadCount
	default:
		s.readAheadCount = maxReadAheadCount
	}
	return s.IsEmpty()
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
