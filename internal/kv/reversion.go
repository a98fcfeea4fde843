package kv

import (
	"context"
	"errors"
	"slices"
)

// ErrRangesReverted means that some ranges have gone back to older rows, or to none, while the others kept theirs.
var ErrRangesReverted = errors.New("`lamina accept-outdated`, `discard-ranges` or `recover --accept-diverged-storage` ran after the operation had begun")

// CheckNoReversion returns ErrRangesReverted if that has happened after startVersion. The stored state of
// work that began at startVersion may then lack rows, or show it in progress although it has ended.
func CheckNoReversion(ctx context.Context, transaction *Transaction, startVersion Version) error {
	incarnations, err := transaction.Store.ListIncarnations(ctx, transaction.At.Version)
	if slices.ContainsFunc(incarnations, func(listed Incarnation) bool { return listed.RevertsRanges && listed.Version > startVersion }) {
		return ErrRangesReverted
	}
	return err
}
