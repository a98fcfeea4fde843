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
func RunDeferredClears(ctx context.Context, transaction *kv.Transaction, horizon kv.Version) error {
	queuePrefix, endStamp := keys.DeferredClearPrefix(), kv.NewVersionstamp(horizon+1, 0)
	due := kv.Range{Begin: queuePrefix, End: slices.Concat(queuePrefix, endStamp[:])}
	result, err := transaction.GetRange(ctx, kv.RangeRead{Range: due, RowLimit: maxClearsPerTransaction})
	for _, row := range result.Rows {
		prefix := row.Key[len(queuePrefix)+kv.VersionstampSize:]
		transaction.Write(kv.ClearRange(kv.PrefixRange(prefix)).WithoutConflict(), kv.Clear(row.Key))
	}
	return err
}
