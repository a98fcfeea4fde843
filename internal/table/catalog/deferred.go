package catalog

import (
	"context"
	"slices"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// maxClearsPerTransaction bounds the size of a RunDeferredClears transaction.
const maxClearsPerTransaction = 1000

// DeferClear returns the write that queues every key under prefix for deletion
// once no stream record, stored result or iterator that exists now can refer to it.
func DeferClear(prefix []byte) kv.Mutation {
	queuePrefix := keys.DeferredClearPrefix()
	key := slices.Concat(queuePrefix, make([]byte, kv.VersionstampSize), prefix)
	return kv.SetVersionstampedKey(key, len(queuePrefix), []byte{}).WithoutConflict()
}

// RunDeferredClears deletes the oldest of the prefixes queued at or before horizon.
// It spares those of a table that `lamina accept-outdated` has brought back, which may have new rows.
func RunDeferredClears(ctx context.Context, transaction *kv.Transaction, horizon kv.Version) error {
	queuePrefix, endStamp := keys.DeferredClearPrefix(), kv.NewVersionstamp(horizon+1, 0)
	due := kv.Range{Begin: queuePrefix, End: slices.Concat(queuePrefix, endStamp[:])}
	result, err := transaction.GetRange(ctx, kv.RangeRead{Range: due, RowLimit: maxClearsPerTransaction})
	if len(result.Rows) == 0 {
		return err
	}
	// No commit brings an id back, so this read needs no conflict check.
	tables, err := List(ctx, kv.NewTransaction(transaction.Store, transaction.At), "", 0)
	isInUse := map[string]bool{}
	for _, table := range tables {
		isInUse[string(keys.ChunkPrefix(table.ID))] = true
		if table.Stream != nil {
			isInUse[string(keys.StreamPrefix(table.Stream.ID))] = true
		}
	}
	for _, row := range result.Rows {
		transaction.Write(kv.Clear(row.Key))
		if prefix := row.Key[len(queuePrefix)+kv.VersionstampSize:]; !isInUse[string(prefix)] {
			transaction.Write(kv.ClearRange(kv.PrefixRange(prefix)).WithoutConflict())
		}
	}
	return err
}
