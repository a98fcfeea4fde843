package storage

import "github.com/beacon-ledger/lamina/internal/store/storage/engine"

const (
	// minSplitBytes is a few blocks, the resolution of the size estimate.
	minSplitBytes = 16 << 10
	// Sizes change only with flushes and compactions, so most periods reuse them.
	periodsPerSizeEstimate = 2
)

// updateSize estimates the flushed size of the range. It searches for a new
// split key whenever that has changed by a quarter.
func (r *rangeLoad) updateSize(database *engine.DB) {
	if r.periodCount%periodsPerSizeEstimate != 1 {
		return
	}
	size, err := database.EstimateSize(r.bounds)
	if err != nil {
		return // the engine reports damage itself
	}
	r.report.Bytes = size
	if size < minSplitBytes {
		r.report.SizeSplitKey, r.bytesAtSplitSearch = nil, 0
	} else if change := size - r.bytesAtSplitSearch; max(change, -change) > r.bytesAtSplitSearch/4 {
		r.report.SizeSplitKey, r.bytesAtSplitSearch = database.FindSplitKey(r.bounds, size), size
	}
}
