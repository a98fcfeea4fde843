package stream

import (
	"context"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

// seekableLog is one log, or several that are merged. Both methods read the positions [begin, end).
type seekableLog interface {
	// readFirstRow returns at most one row.
	readFirstRow(ctx context.Context, begin, end Position) ([]kv.Row, error)
	// readSeekRows returns the next rows of a scan that has made readCount reads.
	readSeekRows(ctx context.Context, begin, end Position, readCount int) (kv.RangeResult, error)
}

// timeSeek searches the positions [first, end) of log for the first record whose time is at or after timestamp.
type timeSeek struct {
	log        seekableLog
	first, end Position
	timestamp  time.Time
}

// findPosition returns the position of that record, or s.end. With an error it returns a position that
// is no later. The times start anew at each kv.ClockReset, so it searches the spans between them in order.
func (s timeSeek) findPosition(ctx context.Context, transaction *kv.Transaction) (Position, error) {
	resets, err := metadata.ListClockResets(ctx, transaction)
	if err != nil {
		return s.first, err
	}
	span := s
	for _, reset := range resets {
		span.end = getPositionAfter(reset.Version)
		if !span.first.isBefore(span.end) || !span.end.isBefore(s.end) {
			continue
		}
		if position, err := span.findPositionInSpan(ctx); err != nil || position != span.end {
			return position, err
		}
		span.first = span.end
	}
	span.end = s.end
	return span.findPositionInSpan(ctx)
}

// findPositionInSpan is findPosition for a log without a reset.
// A record is timed from kv.MaxCommitDelay before its commit to maxChangeTimeLead after it,
// so times are only nearly sorted: a binary search over versions finds a point
// that is earlier by their sum, and a scan continues from there.
func (s timeSeek) findPositionInSpan(ctx context.Context) (Position, error) {
	low, highVersion := s.first, s.end.GetVersion()
	for low.GetVersion()+1 < highVersion {
		middleVersion := low.GetVersion() + (highVersion-low.GetVersion())/2
		rows, err := s.log.readFirstRow(ctx, getPositionAfter(middleVersion-1), s.end)
		if err != nil {
			return low, err
		}
		if len(rows) > 0 && isRowBefore(rows[0], s.timestamp.Add(-kv.MaxCommitDelay-maxChangeTimeLead)) {
			low = getKeyPosition(rows[0].Key).getSuccessor()
		} else {
			highVersion = middleVersion
		}
	}
	admission.LimitDelay(ctx, maxPageDelay)
	for readCount := 0; ; readCount++ {
		result, err := s.log.readSeekRows(ctx, low, s.end, readCount)
		if err != nil {
			return low, err
		}
		for _, row := range result.Rows {
			if !isRowBefore(row, s.timestamp) {
				return getKeyPosition(row.Key), nil
			}
			low = getKeyPosition(row.Key).getSuccessor()
		}
		if !result.More {
			return s.end, nil
		}
	}
}

// isRowBefore reports whether row is a trim marker or a record older than timestamp.
func isRowBefore(row kv.Row, timestamp time.Time) bool {
	header, _, err := decodeHeader(row.Value)
	return getRowKind(row) == rowTrimMarker || (err == nil && header.unixMillis < timestamp.UnixMilli())
}
