package restore

import (
	"context"
	"time"

	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// ExternalStore is a store that its own tools back up and restore. After a restore, its
// versions exceed any that the backup's source used.
type ExternalStore interface {
	kv.Store
	// GetPendingRestore returns the version of a restore that follows the last metadata change, or 0.
	GetPendingRestore(ctx context.Context) (restoreVersion kv.Version, err error)
}

// CompleteExternalRestore closes the shards of restored data, and replaces the group id. An API node must
// not serve until it has succeeded. It may be repeated, and several nodes may call it at once.
func CompleteExternalRestore(ctx context.Context, store ExternalStore) error {
	restoreVersion, err := store.GetPendingRestore(ctx)
	if err != nil || restoreVersion == 0 {
		return err
	}
	change := func(body func(*kv.Transaction) error) error {
		return jobs.RunTransaction(ctx, store, kv.PriorityCleanup, body)
	}
	if _, err := closeRestoredShards(ctx, store, time.Duration(restoreVersion), nil, change); err != nil {
		return err
	}
	return change(func(transaction *kv.Transaction) error {
		writeGroupID(transaction, uint64(restoreVersion)) // Concurrent calls write the same id.
		transaction.Request.ChangesMetadata = true
		return nil
	})
}
