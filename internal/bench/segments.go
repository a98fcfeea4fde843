package bench

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

// One iterator gives one page per round trip, which a hot item can exceed. A consumer with a
// backlog therefore fetches consecutive segments of its shard at once, and checks their records in order.

const (
	// Segments start after minLargePageCount consecutive large pages.
	minLargePageCount  = 4
	pagesPerSegment    = 10
	concurrentSegments = 6
	// A segment has no iterator until the shard has reached its start.
	segmentRetryInterval = 40 * time.Millisecond
	maxSegmentAttempts   = 50

	// A sequence number is "1", a commit version and a position in that commit.
	sequenceVersionDigits, sequencePositionDigits = 20, 10
)

type fetchedPage struct {
	body         []byte
	nextIterator string
}

// segment is the pages that cover a range of commit versions. The last also has later records.
type segment struct {
	pages chan fetchedPage
	// hasOwnIterator means that the first records may repeat the last ones of the previous segment.
	hasOwnIterator bool
	// isComplete is valid once pages is closed. It is false after an error, or at the end of the backlog.
	isComplete bool
}

// findLastVersion returns the commit version of the last record of a page, or 0.
func findLastVersion(body []byte) uint64 {
	const prefix = `"SequenceNumber":"1`
	offset := bytes.LastIndex(body, []byte(prefix))
	if offset < 0 || len(body) < offset+len(prefix)+sequenceVersionDigits {
		return 0
	}
	version, _ := strconv.ParseUint(string(body[offset+len(prefix):][:sequenceVersionDigits]), 10, 64)
	return version
}

// consumeSegments continues from iterator, whose records follow version and take about pageSpan
// versions a page. It returns the iterator after the first incomplete segment.
func (c *shardConsumer) consumeSegments(ctx context.Context, iterator string, version, pageSpan uint64) (nextIterator string, err error) {
	var fetchers sync.WaitGroup
	defer fetchers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var segments []*segment
	for firstIterator := iterator; ; segments = segments[1:] {
		for len(segments) < concurrentSegments {
			added, start, end, startIterator := &segment{pages: make(chan fetchedPage, 2*pagesPerSegment)}, version, version+pagesPerSegment*pageSpan, firstIterator
			added.hasOwnIterator = startIterator == ""
			fetchers.Go(func() { c.fetchSegment(ctx, added, startIterator, start, end) })
			segments, version, firstIterator = append(segments, added), end, ""
		}
		mayOverlap := segments[0].hasOwnIterator
		for page := range segments[0].pages {
			if mayOverlap {
				c.overlapEnd, mayOverlap = bytes.Clone(c.lastSequenceNumber), false
			}
			if _, err := wire.DecodeRecords(page.body, c.checkRecord); err != nil {
				return "", err
			}
			iterator = page.nextIterator
		}
		if !segments[0].isComplete {
			return iterator, nil
		}
	}
}

// fetchSegment creates its own iterator if that is empty. It drops errors, since the serial consumer repeats the read.
func (c *shardConsumer) fetchSegment(ctx context.Context, output *segment, iterator string, startVersion, endVersion uint64) {
	defer close(output.pages)
	start := fmt.Sprintf("1%0*d%0*d", sequenceVersionDigits, startVersion, sequencePositionDigits, 0)
	for attempt := 0; iterator == ""; attempt++ {
		if attempt == maxSegmentAttempts || (attempt > 0 && !wait.Sleep(ctx, segmentRetryInterval)) {
			return
		}
		iterator, _ = c.client.GetShardIteratorAt(ctx, c.streamARN, c.shard.ID, start)
	}
	caller, policy := c.client.AcquireCaller(), wire.NewPersistentPolicy(c.config.AttemptTimeout)
	defer caller.Release()
	for isLarge := true; isLarge && !output.isComplete && ctx.Err() == nil; {
		startedAt := c.getRunTime()
		body, nextIterator, err := caller.FetchRecords(ctx, iterator, policy)
		if err != nil {
			return
		}
		iterator, isLarge = nextIterator, c.recordIfLarge(body, nextIterator, startedAt)
		output.isComplete = isLarge && findLastVersion(body) >= endVersion
		select {
		case output.pages <- fetchedPage{bytes.Clone(body), nextIterator}:
		case <-ctx.Done():
			output.isComplete = false
		}
	}
}
