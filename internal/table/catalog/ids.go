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
	// minSkippedIDCount exceeds the ids that an outdated replica of the counter can have missed.
	minSkippedIDCount = 1 << 20
)

// SkipLostIDs advances the counter after its range was discarded or set back. skipUsedIDs cannot
// find the ids that only tokens name. The margin is random, since an earlier call may be lost too.
func SkipLostIDs(ctx context.Context, transaction *kv.Transaction) error {
	lastID, err := ReadValue[uint32](ctx, transaction, keys.LastID())
	if err != nil {
		return err
	}
	if lastID == nil {
		lastID = new(minRandomID + rand.Uint32N(maxRandomID-minRandomID))
	}
	return WriteValue(transaction, keys.LastID(), *lastID+minSkippedIDCount+rand.Uint32N(minSkippedIDCount))
}

// skipUsedIDs returns lastID, unless rows or recovery settings exist under the ids that follow it. That happens
// after an operator has discarded the counter's range, or accepted an outdated replica of it.
func skipUsedIDs(ctx context.Context, transaction *kv.Transaction, lastID uint32) (uint32, error) {
	// The reads need no conflict check, since every allocation writes the counter.
	settings, err := ReadRows(ctx, kv.NewTransaction(transaction.Store, transaction.At), kv.RangeRead{Range: kv.PrefixRange(keys.RecoverySettingPrefix(""))})
	if err != nil {
		return lastID, err
	}
	for ; ; lastID = minRandomID + rand.Uint32N(maxRandomID-minRandomID) {
		if slices.ContainsFunc(settings, func(row kv.Row) bool {
			id := keys.ParseRecoverySettingID(row.Key)
			return lastID == 0 || (lastID < id && id <= lastID+maxIDsPerTransaction)
		}) {
			continue
		}
		var reads []kv.RangeRead
		for offset := range uint32(maxIDsPerTransaction) {
			for _, prefix := range keys.ListOwnedPrefixes(lastID + 1 + offset) {
				reads = append(reads, kv.RangeRead{Range: kv.PrefixRange(prefix), RowLimit: 1})
			}
		}
		if lastID == 0 { // the descriptors may be in another range than the counter
			reads = append(reads, kv.RangeRead{Range: kv.PrefixRange(keys.TableDescriptor("")), RowLimit: 1})
		}
		results, err := transaction.Store.GetRanges(ctx, transaction.At.Version, reads)
		if err != nil || !slices.ContainsFunc(results, func(result kv.RangeResult) bool { return len(result.Rows) > 0 }) {
			return lastID, err
		}
	}
}
