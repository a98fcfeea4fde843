package storage

import (
	"context"
	"errors"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/engine"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// minSplitBytes is a few blocks, the resolution of the size estimate.
	minSplitBytes = 16 << 10
	// Sizes change only with flushes and compactions, so most periods reuse them.
	periodsPerSizeEstimate = 2
)

// updateSize estimates the flushed size of the range. Above maxUnsplitBytes it searches
// for a new split key, with dozens of cold reads, whenever that size has changed by a quarter.
func (r *rangeLoad) updateSize(database *engine.DB, maxUnsplitBytes int64) {
	if r.periodCount%periodsPerSizeEstimate != 1 {
		return
	}
	size, err := database.EstimateSize(r.bounds)
	if err != nil {
		return // the engine reports damage itself
	}
	r.report.Bytes = size
	if size < minSplitBytes || size <= maxUnsplitBytes {
		r.report.SizeSplitKey, r.bytesAtSplitSearch = nil, 0
	} else if change := size - r.bytesAtSplitSearch; max(change, -change) > r.bytesAtSplitSearch/4 {
		r.report.SizeSplitKey, r.bytesAtSplitSearch = database.FindSplitKey(r.bounds, size), size
	}
}

// handleEstimateSize counts half of the blocks at either end of the span, which the engine counts whole.
func (s *Storage) handleEstimateSize(ctx context.Context, request wire.SizeRequest) (size int64, err error) {
	span := request.Span
	err = s.runSpanCall(ctx, spanCall{version: request.Version, span: span, read: func(database *engine.DB, _ *snapshot) error {
		spanBytes, spanError := database.EstimateSize(span)
		beginBytes, beginError := database.EstimateSize(kv.Range{Begin: span.Begin, End: span.Begin})
		endBytes, endError := database.EstimateSize(kv.Range{Begin: span.End, End: span.End})
		size = max(0, spanBytes-(beginBytes+endBytes)/2)
		return errors.Join(spanError, beginError, endError)
	}})
	return size, err
}
