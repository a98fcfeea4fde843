package maintenance

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/walk"
)

// maxUndividedRows is the size of the largest table whose backfill is one job.
const maxUndividedRows = 100

// runBackfill writes the entries of one segment of a table, or of all of a small one.
func (r *Runner) runBackfill(ctx context.Context, lease *jobs.Lease[job]) error {
	claimed := lease.State
	table, at, err := r.readJobTable(ctx, claimed)
	if err != nil {
		return err
	}
	segment := keys.SegmentRange(keys.ItemPrefix(table.ID), int(claimed.Segment), backfillSegmentCount)
	if claimed.Kind == kindNewBackfill {
		segment = kv.PrefixRange(keys.ItemPrefix(table.ID))
		results, err := r.Store.GetRanges(ctx, at.Version, []kv.RangeRead{{Range: segment, RowLimit: maxUndividedRows}})
		if err != nil {
			return err
		}
		if results[0].More {
			return lease.Finish(ctx, func(transaction *kv.Transaction) error { return divideBackfill(transaction, claimed) })
		}
	}
	isComplete, err := processRange(ctx, lease, segment, func(remaining kv.Range) (kv.Range, error) {
		step := backfillStep{runner: r, indexID: claimed.IndexID, firstHeads: map[string][]byte{}}
		startTime := time.Now()
		remaining, err := r.VisitBatch(ctx, table, remaining, step.writeEntries)
		if err != nil {
			return remaining, err
		}
		r.metrics.backfilledCount.Add(float64(step.itemCount))
		// Idling as long as the batch took slows the backfill when the store is slow.
		wait.Sleep(ctx, time.Since(startTime))
		return remaining, ctx.Err()
	})
	if !isComplete {
		return err
	}
	return lease.Finish(ctx, func(transaction *kv.Transaction) error { return finishSegment(ctx, transaction, claimed) })
}

// divideBackfill queues one job for each segment of a kindNewBackfill job.
func divideBackfill(transaction *kv.Transaction, claimed job) error {
	for segment := range uint8(backfillSegmentCount) {
		backfill := job{Kind: kindBackfill, TableName: claimed.TableName, IndexID: claimed.IndexID, Segment: segment}
		if err := backfill.write(transaction); err != nil {
			return err
		}
	}
	return nil
}

// backfillStep is the state of one batch across its attempts.
type backfillStep struct {
	runner    *Runner
	indexID   uint32
	itemCount int
	// firstHeads holds each item's head when it was first read, or nil once it has differed.
	firstHeads map[string][]byte
}

// writeEntries conflicts on each item that it indexes. An item that changed
// between two attempts was indexed by its writer, so it is left out, and a hot
// item cannot stall the backfill. The heads are compared because a reported
// conflict does not prove that a write committed.
func (s *backfillStep) writeEntries(ctx context.Context, batch *walk.Batch) error {
	target, exists := walk.FindIndex(batch.Table, s.indexID)
	if !exists {
		return jobs.ErrLeaseLost
	}
	items, err := batch.LoadIndexedAttributes(ctx, s.runner.ChunkSize)
	if err != nil {
		return err
	}
	s.itemCount = len(items)
	request := &batch.Transaction.Request
	request.ReadKeys = append(request.ReadKeys, batch.Table.ConflictKey)
	for i, row := range batch.Rows {
		if items[i].Err != nil {
			return fmt.Errorf("table %s has a damaged item: %w", batch.Table.Name, items[i].Err)
		}
		if firstHead, wasRead := s.firstHeads[string(row.Key)]; wasRead && !bytes.Equal(firstHead, row.Value) {
			s.firstHeads[string(row.Key)] = nil
			continue
		}
		s.firstHeads[string(row.Key)] = row.Value
		if entry, ok := target.BuildEntry(row.Key, &items[i].Record, s.runner.ChunkSize); ok {
			request.ReadKeys = append(request.ReadKeys, row.Key)
			batch.Transaction.Write(kv.Set(entry.Key, entry.Value).WithoutConflict())
		}
	}
	return nil
}

// finishSegment makes the index active if claimed is its last job.
func finishSegment(ctx context.Context, transaction *kv.Transaction, claimed job) error {
	queued, err := jobs.List[job](ctx, transaction, keys.IndexJobPrefix(claimed.IndexID))
	if err != nil {
		return err
	}
	if slices.ContainsFunc(queued, func(other job) bool { return other.Kind == kindBackfill && other.Segment != claimed.Segment }) {
		return nil
	}
	table, err := catalog.Read(ctx, transaction, claimed.TableName)
	if err != nil {
		return err
	}
	target, exists := walk.FindIndex(table, claimed.IndexID)
	if !exists || *target.State == catalog.IndexActive {
		return nil
	}
	*target.State = catalog.IndexActive
	return catalog.Write(transaction, table)
}

// reportBackfillProgress publishes the fraction of the hash space that each
// backfill has passed.
func (r *Runner) reportBackfillProgress(ctx context.Context, at kv.ReadVersion, tables []*catalog.Table) error {
	queued, err := jobs.List[job](ctx, kv.NewTransaction(r.Store, at), keys.JobPrefix())
	if err != nil {
		return err
	}
	jobsByIndex := map[uint32][]job{}
	for _, pending := range queued {
		jobsByIndex[pending.IndexID] = append(jobsByIndex[pending.IndexID], pending)
	}
	progress := map[[2]string]float64{}
	for _, table := range tables {
		for _, target := range walk.ListIndexes(table) {
			if *target.State == catalog.IndexBackfilling {
				progress[[2]string{table.Name, target.Name}] = getCompletedFraction(table, jobsByIndex[target.ID])
			}
		}
	}
	r.metrics.backfillProgress.Reset()
	for labels, fraction := range progress {
		r.metrics.backfillProgress.WithLabelValues(labels[:]...).Set(fraction)
	}
	if r.coordinatorCount.Load() == 0 { // The lease ended during this run.
		r.metrics.backfillProgress.Reset()
	}
	return nil
}

func getCompletedFraction(table *catalog.Table, queued []job) float64 {
	fraction := 1.0
	for _, pending := range queued {
		switch begin := float64(pending.Segment) / backfillSegmentCount; pending.Kind {
		case kindNewBackfill:
			return 0
		case kindBackfill:
			fraction -= begin + 1.0/backfillSegmentCount - max(begin, keys.GetItemHashFraction(table.ID, pending.Cursor))
		}
	}
	return fraction
}
