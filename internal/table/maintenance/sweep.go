package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/expiry"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/internal/table/walk"
)

// A sweep job deletes a whole batch at once, in transactions of itemsPerDeletion
// items, unless they might read more than maxSweepBytes of chunks.
const (
	itemsPerDeletion = 25
	maxSweepBytes    = 40 << 20
)

// maxTablesPerCheck bounds the scans of one scheduleSweeps, which would otherwise delay calls.
const maxTablesPerCheck = 16

// scheduleSweeps creates a job for each time-to-live bucket, of the next few tables, that has an expired item.
func (r *Runner) scheduleSweeps(ctx context.Context, at kv.ReadVersion, tables []*catalog.Table) error {
	var sweeps []job
	var dueRanges []kv.Range
	tables = slices.DeleteFunc(slices.Clone(tables), func(table *catalog.Table) bool { return table.TimeToLive == nil })
	for range min(len(tables), maxTablesPerCheck) {
		table := tables[r.sweepCheckCount.Add(1)%int64(len(tables))]
		for bucket := range uint8(expiry.BucketCount) {
			sweeps = append(sweeps, job{Kind: kindSweep, TableName: table.Name, IndexID: table.TimeToLive.IndexID, Segment: bucket})
			dueRanges = append(dueRanges, expiry.GetDueRange(table.TimeToLive, bucket, at))
		}
	}
	dueIndexes, err := r.findNonEmptyRanges(ctx, at, dueRanges)
	if len(dueIndexes) == 0 {
		return err
	}
	// The descriptors are in the read set, so no job is created for a dropped index.
	transaction := kv.NewTransaction(r.Store, at)
	transaction.Request.Priority = kv.PriorityCleanup
	var jobKeys [][]byte
	for _, i := range dueIndexes {
		jobKeys = append(jobKeys, sweeps[i].buildKey())
	}
	existing, err := r.Store.Get(ctx, at.Version, jobKeys)
	for position := 0; err == nil && position < len(existing); position++ {
		if sweep := sweeps[dueIndexes[position]]; existing[position] == nil {
			transaction.Request.ReadKeys = append(transaction.Request.ReadKeys, jobKeys[position], keys.TableDescriptor(sweep.TableName))
			err = sweep.write(transaction)
		}
	}
	if err != nil || len(transaction.Request.Mutations) == 0 {
		return err
	}
	_, err = r.Store.Commit(ctx, &transaction.Request)
	r.pool.RequestPoll()
	return err
}

// runSweep deletes the items of one bucket that had expired when it started.
func (r *Runner) runSweep(ctx context.Context, lease *jobs.Lease[job]) error {
	table, at, err := r.readJobTable(ctx, lease.State)
	if err != nil || table.TimeToLive == nil || table.TimeToLive.IndexID != lease.State.IndexID {
		return err
	}
	isComplete, err := processRange(ctx, lease, expiry.GetDueRange(table.TimeToLive, lease.State.Segment, at), func(remaining kv.Range) (kv.Range, error) {
		return r.VisitBatch(ctx, table, remaining, r.deleteBatchItems)
	})
	if !isComplete {
		return err
	}
	return lease.Finish(ctx, func(*kv.Transaction) error { return nil })
}

func (r *Runner) deleteBatchItems(ctx context.Context, batch *walk.Batch) error {
	batchKeys := make([][]byte, len(batch.Rows))
	for i, entry := range batch.Rows {
		batchKeys[i] = keys.GetExpiryItemKey(entry.Key)
	}
	chunkCount, err := countChunks(ctx, batch, batchKeys)
	if err != nil {
		return err
	}
	var deletions errgroup.Group
	if chunkCount*int(r.ChunkSize) > maxSweepBytes {
		deletions.SetLimit(maxSweepBytes / (itemsPerDeletion * item.MaxSize))
	}
	for itemKeys := range slices.Chunk(batchKeys, itemsPerDeletion) {
		deletions.Go(func() error { return r.deleteItems(ctx, batch.Table, itemKeys) })
	}
	return deletions.Wait()
}

// deleteItems deletes the expired ones of itemKeys. It reports and skips an item that cannot be
// deleted, which must not keep the others. The next sweep tries that item again.
func (r *Runner) deleteItems(ctx context.Context, table *catalog.Table, itemKeys [][]byte) error {
	err := r.DeleteExpiredItems(ctx, table, itemKeys)
	switch {
	case err == nil:
		r.metrics.expiredCount.WithLabelValues(table.Name).Add(float64(len(itemKeys)))
	case ctx.Err() != nil || jobs.IsStoreFailure(err) || errors.Is(err, catalog.ErrTableNotFound):
		return err
	case len(itemKeys) == 1:
		r.reportFailure(ctx, "sweep", fmt.Errorf("delete an expired item of table %s: %w", table.Name, err))
	default:
		for itemKey := range slices.Chunk(itemKeys, 1) {
			if err := r.deleteItems(ctx, table, itemKey); err != nil {
				return err
			}
		}
	}
	return nil
}

func countChunks(ctx context.Context, batch *walk.Batch, itemKeys [][]byte) (chunkCount int, err error) {
	heads, err := batch.Get(ctx, itemKeys)
	for i, head := range heads {
		stored, _ := record.Decode(batch.Table, itemKeys[i], head) // The deletion reports a corrupt head.
		chunkCount += stored.GetChunkCount()
	}
	return chunkCount, err
}
