package token

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// Layout knows whether lookups must also read the time buckets of format version 1.
// They must until Probe has found those empty, so no call waits for it.
type Layout struct{ isVersion1Absent atomic.Bool }

// GetKeys returns the keys for an attempt that reads at the given version.
func (l *Layout) GetKeys(callToken *Token, arena *keys.Arena, at kv.ReadVersion) Keys {
	return callToken.GetKeys(arena, at.StoreTime, !l.isVersion1Absent.Load())
}

// Probe reads the buckets of version 1, unless it has found them empty before.
func (l *Layout) Probe(ctx context.Context, store kv.Store) error {
	if l.isVersion1Absent.Load() {
		return nil
	}
	at, err := store.GetReadVersion(ctx)
	if err != nil {
		return err
	}
	// A call at a slightly older version may be in the previous time bucket.
	oldest := max(0, at.StoreTime-kv.TransactionLifetime)
	reads := make([]kv.RangeRead, keys.TokenShardCount)
	for shard := range reads {
		reads[shard] = kv.RangeRead{Range: GetVersion1Range(uint8(shard), oldest), RowLimit: 1}
		reads[shard].End = GetVersion1Range(uint8(shard), at.StoreTime).End
	}
	results, err := store.GetRanges(ctx, at.Version, reads)
	if err != nil {
		return err
	}
	l.isVersion1Absent.Store(!slices.ContainsFunc(results, func(result kv.RangeResult) bool { return len(result.Rows) > 0 }))
	return nil
}
