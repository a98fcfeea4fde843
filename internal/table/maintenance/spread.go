package maintenance

import (
	"context"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// The store splits a range that is large or busy. A table that fills slowly is neither, and would be on a few
// nodes when its load arrives. So it gets one range for each bytesPerRange, while those are cheap to move.
const (
	bytesPerRange int64 = 32 << 20
	// All tables and indexes share maxSizedRanges equally, so that many tables do not multiply the ranges.
	maxSizedRanges int = 512

	splitHintTimeout time.Duration = 2 * time.Second
)

// countSizedRanges returns a power of two, so that the boundaries coincide with those of other splits.
func countSizedRanges(usage catalog.Usage, maxCount int) int {
	count := 1
	for 2*count <= maxCount && int64(count)*bytesPerRange < usage.SizeBytes {
		count *= 2
	}
	return count
}

// listGrowthSplitKeys returns the boundaries for the parts of table that need more ranges
// at the current usage than at the previous one. tables has all tables.
func listGrowthSplitKeys(table *catalog.Table, tables []*catalog.Table, previous, current usageTotals) [][]byte {
	prefixCount := 0
	for _, other := range tables {
		prefixCount += 1 + len(other.Indexes)
	}
	// A single table needs no more than a quarter to reach every node.
	maxCount := maxSizedRanges / max(prefixCount, 4)
	var splitKeys [][]byte
	addKeys := func(id uint32, prefix []byte) {
		if count := countSizedRanges(current[id], maxCount); count > countSizedRanges(previous[id], maxCount) {
			splitKeys = append(splitKeys, keys.SplitPoints(prefix, count)...)
		}
	}
	addKeys(table.ID, keys.ItemPrefix(table.ID))
	for _, index := range table.Indexes {
		addKeys(index.ID, keys.IndexBucketPrefix(index.ID, 0))
	}
	return splitKeys
}

// requestSplits only reports a failure, since the store also splits ranges when their load arrives.
func (r *Runner) requestSplits(ctx context.Context, splitKeys [][]byte) {
	splitter := r.Store.GetCapabilities().Splitter
	if splitter == nil || len(splitKeys) == 0 {
		return
	}
	hintContext, cancel := context.WithTimeout(ctx, splitHintTimeout)
	defer cancel()
	r.reportFailure(ctx, "split_ranges", splitter.SplitAt(hintContext, splitKeys))
}
