package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// idCounterTimeout includes the time until a changed range serves reads.
const idCounterTimeout = time.Minute

// advanceIDCounter calls catalog.SkipLostIDs if one of lostRanges holds the id counter.
func advanceIDCounter(ctx context.Context, store kv.Store, lostRanges []wire.RangeStatus) error {
	counterKey := hex.EncodeToString(keys.LastID()) // It is shorter than wire.KeyPrefixLength, so the comparisons are exact.
	if !slices.ContainsFunc(lostRanges, func(lost wire.RangeStatus) bool {
		return lost.BeginPrefix <= counterKey && (lost.EndPrefix == "" || counterKey < lost.EndPrefix)
	}) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, idCounterTimeout)
	defer cancel()
	err := jobs.RunIdempotentTransaction(ctx, store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		return catalog.SkipLostIDs(ctx, transaction)
	})
	if err != nil {
		return fmt.Errorf("the ranges are changed, but the id counter was not advanced; create no table until the tokens of the lost tables have expired: %w", err)
	}
	return nil
}
