package load

import (
	"context"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

const (
	// A table starts with one range for each bytesPerRange, so that its load spreads at once.
	bytesPerRange = 8 << 20
	maxRangeCount = 128
	splitTimeout  = 5 * time.Second
)

// SplitTable prepares the store for about byteCount bytes of items in table. If it
// cannot, the store splits the ranges as they grow.
func SplitTable(ctx context.Context, store kv.Store, table *catalog.Table, byteCount int64) {
	rangeCount := 1 // A power of two, so that the boundaries coincide with those of other splits.
	for int64(rangeCount) < min(byteCount/bytesPerRange, maxRangeCount) {
		rangeCount *= 2
	}
	splitter := store.GetCapabilities().Splitter
	if splitter == nil || rangeCount == 1 {
		return
	}
	splitKeys := keys.SplitPoints(keys.ItemPrefix(table.ID), rangeCount)
	for _, index := range table.Indexes {
		splitKeys = append(splitKeys, keys.SplitPoints(keys.IndexBucketPrefix(index.ID, 0), max(1, rangeCount/4))...)
	}
	ctx, cancel := context.WithTimeout(ctx, splitTimeout)
	defer cancel()
	_ = splitter.SplitAt(ctx, splitKeys)
}
