package maintenance

import (
	"context"
	"errors"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/index"
)

const reversionCheckInterval = time.Second

// recountBucketsAfterReversions works until ctx ends. Reads of an index skip entries while its descriptor
// is outdated, so every node does this, without waiting for the coordinator's lease.
func (r *Runner) recountBucketsAfterReversions(ctx context.Context) {
	var checkedVersion kv.Version
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, reversionCheckInterval) {
		var version kv.Version
		var tables []*catalog.Table
		err := r.runCleanup(ctx, func(transaction *kv.Transaction) error {
			version = transaction.At.Version
			err := kv.CheckNoReversion(ctx, transaction, checkedVersion)
			if errors.Is(err, kv.ErrRangesReverted) {
				tables, err = catalog.List(ctx, transaction, "", 0)
			}
			return err
		})
		if err != nil {
			continue // The other tasks report an unavailable store.
		}
		for _, table := range tables {
			err = errors.Join(err, ignoreDropped(index.RecountBuckets(ctx, r.Store, table)))
		}
		r.reportFailure(ctx, "recount_buckets", err)
		if err == nil {
			checkedVersion = version
		}
	}
}
