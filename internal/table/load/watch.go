package load

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/bulk"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

const watchInterval = time.Second

// ErrNotStarted means that a CREATING table has no sort, so its load must Start again. An
// earlier release began it, or the cluster was restored from a backup, which has no sorts.
var ErrNotStarted = errors.New("load: the table's load has not started")

// RunWhileCreating calls work with the descriptor of a CREATING table. Once the table is
// deleted it cancels work, which may not be writing at that time, and returns catalog.ErrTableNotFound.
func RunWhileCreating(ctx context.Context, store kv.Store, tableName string, tableID uint32, work func(context.Context, *catalog.Table) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	readTable := func() (table *catalog.Table, err error) {
		err = jobs.RunTransaction(ctx, store, kv.PriorityCleanup, func(transaction *kv.Transaction) (err error) {
			table, err = ReadCreatingTable(ctx, transaction, tableName, tableID)
			if err != nil {
				return err
			}
			if isStarted, err := bulk.HasSort(ctx, transaction, tableID); !isStarted {
				return cmp.Or(err, ErrNotStarted)
			}
			return nil
		})
		return table, err
	}
	table, err := readTable()
	if err != nil {
		return err
	}
	watcher.Go(func() {
		for wait.Sleep(ctx, watchInterval) {
			if _, err := readTable(); errors.Is(err, catalog.ErrTableNotFound) || errors.Is(err, kv.ErrRangesReverted) {
				cancel(err)
			}
		}
	})
	err = work(ctx, table)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
