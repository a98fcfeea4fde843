package catalog

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// maxIDsPerTransaction exceeds the ids of a table with all its indexes and its stream.
	maxIDsPerTransaction = 32
	// A counter that was lost continues at a random id from minRandomID to maxRandomID.
	minRandomID, maxRandomID = 1 << 28, 1 << 31
)

// skipUsedIDs returns lastID, unless rows exist under the ids that follow it. That happens
// after an operator has discarded the counter's range, or accepted an outdated replica of it.
func skipUsedIDs(ctx context.Context, transaction *kv.Transaction, lastID uint32) (uint32, error) {
	for ; ; lastID = minRandomID + rand.Uint32N(maxRandomID-minRandomID) {
		var reads []kv.RangeRead
		for offset := range uint32(maxIDsPerTransaction) {
			for _, prefix := range keys.ListOwnedPrefixes(lastID + 1 + offset) {
				reads = append(reads, kv.RangeRead{Range: kv.PrefixRange(prefix), RowLimit: 1})
			}
		}
		if lastID == 0 { // descriptors and recovery settings hold ids, and may be in another range than the counter
			for _, prefix := range [][]byte{keys.TableDescriptor(""), keys.RecoverySettingPrefix("")} {
				reads = append(reads, kv.RangeRead{Range: kv.PrefixRange(prefix), RowLimit: 1})
			}
		}
		// These reads need no conflict check, since every allocation writes the counter.
		results, err := transaction.Store.GetRanges(ctx, transaction.At.Version, reads)
		if err != nil || !slices.ContainsFunc(results, func(result kv.RangeResult) bool { return len(result.Rows) > 0 }) {
			return lastID, err
		}
	}
}
