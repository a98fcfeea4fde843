package bulk

import (
	"context"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// A load starts with one range for each bytesPerRange, so that it spreads at once.
	bytesPerRange = 8 << 20
	maxRangeCount = 128
	splitTimeout  = 5 * time.Second
)

// SplitPrefixes prepares the store for about byteCount bytes under each of prefixes, which a
// hash follows. If it cannot, the store splits the ranges as they grow.
func SplitPrefixes(ctx context.Context, store kv.Store, byteCount int64, prefixes ...[]byte) {
	rangeCount := 1 // A power of two, so that the boundaries coincide with those of other splits.
	for int64(rangeCount) < min(byteCount/bytesPerRange, maxRangeCount) {
		rangeCount *= 2
	}
	splitter := store.GetCapabilities().Splitter
	if splitter == nil || rangeCount == 1 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, splitTimeout)
	defer cancel()
	for _, prefix := range prefixes {
		_ = splitter.SplitAt(ctx, keys.SplitPoints(prefix, rangeCount))
	}
}
