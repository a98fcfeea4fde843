package metadata

import (
	"context"
	"slices"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// A store lists only its own clock resets, but a restored one has stream records with the
// times of its source. So the catalog, which is backed up, has a copy of each reset.

// WriteClockResets stores resets for the clusters that are restored from this one.
func WriteClockResets(transaction *kv.Transaction, resets ...kv.ClockReset) error {
	for _, reset := range resets {
		if err := WriteValue(transaction, keys.ClockReset(uint64(reset.Version)), reset); err != nil {
			return err
		}
	}
	return nil
}

// ListClockResets returns the resets of the store and of those that it was restored from, oldest first.
func ListClockResets(ctx context.Context, transaction *kv.Transaction) (resets []kv.ClockReset, err error) {
	own, err := transaction.Store.ListClockResets(ctx, transaction.At.Version)
	if err != nil {
		return nil, err
	}
	read := kv.RangeRead{Range: kv.PrefixRange(keys.ClockResetPrefix())}
	stored, err := ReadValues[kv.ClockReset](ctx, transaction, read)
	for _, reset := range stored {
		if !slices.Contains(own, *reset) {
			resets = append(resets, *reset)
		}
	}
	return append(resets, own...), err
}
