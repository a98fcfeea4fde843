package maintenance

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// periodicTask is work that the coordinator repeats, with a fresh version and
// the descriptors at that version. It keeps no state that a successor needs.
type periodicTask struct {
	name     string
	interval time.Duration
	run      func(ctx context.Context, at kv.ReadVersion, tables []*catalog.Table) error
}

// runCoordinator lets the periodic tasks start until ctx ends or a read times out,
// since another node may reach that read's range.
func (r *Runner) runCoordinator(ctx context.Context) error {
	r.coordinatorCount.Add(1)
	defer r.metrics.backfillProgress.Reset()
	defer r.coordinatorCount.Add(-1)
	select {
	case <-r.readTimeouts:
	default:
	}
	for {
		select {
		case r.taskPermits <- struct{}{}:
		case <-r.readTimeouts:
			return jobs.ErrReadTimeout
		case <-ctx.Done():
			return nil
		}
	}
}

func (r *Runner) recordReadTimeout() {
	select {
	case r.readTimeouts <- struct{}{}:
	default:
	}
}

// runPeriodicTasks works until ctx ends. A run outlives the coordinator's lease, so that
// long runs complete while a range that no node reaches keeps moving the lease.
func (r *Runner) runPeriodicTasks(ctx context.Context) {
	var running sync.WaitGroup
	for _, task := range []periodicTask{
		{"split_shards", shortLoadWindow, (&loadMonitor{runner: r}).splitShards},
		{"roll_over_shards", getCheckInterval(r.ShardMaxAge), r.rollOverShards},
		{"close_shards_at_incarnation", time.Second, r.newIncarnationTask()},
		{"reclaim_space", getCheckInterval(r.StreamRetention), r.reclaimSpace},
		{"update_token_retention", token.RetentionUpdateInterval, r.updateTokenRetention},
		{"expire_tokens", 30 * time.Second, r.expireTokens},
		{"schedule_sweeps", time.Second, r.scheduleSweeps},
		{"refresh_statistics", 10 * time.Second, r.refreshStatistics},
		{"report_backfill_progress", 5 * time.Second, r.reportBackfillProgress},
	} {
		running.Go(func() {
			for ctx.Err() == nil {
				select {
				case <-r.taskPermits:
					r.reportFailure(ctx, task.name, r.runTask(ctx, task))
					wait.Sleep(ctx, task.interval)
				case <-ctx.Done():
				}
			}
		})
	}
	running.Wait()
}

// getCheckInterval returns how often to look for things that have reached maxAge.
func getCheckInterval(maxAge time.Duration) time.Duration {
	return min(max(maxAge/10, time.Second), time.Minute)
}

// tableList holds all descriptors under one metadata version.
type tableList struct {
	metadataVersion kv.Version
	tables          []*catalog.Table
}

// runTask runs task once, or again at a newer version if it aborts.
func (r *Runner) runTask(ctx context.Context, task periodicTask) error {
	return r.runCleanup(ctx, func(transaction *kv.Transaction) error {
		list := r.tables.Load()
		if list == nil || list.metadataVersion != transaction.At.MetadataVersion {
			tables, err := catalog.List(ctx, transaction, "", 0)
			if err != nil {
				return err
			}
			tables = slices.DeleteFunc(tables, func(table *catalog.Table) bool { return table.IsCreating })
			list = &tableList{transaction.At.MetadataVersion, tables}
			r.tables.Store(list)
		}
		return task.run(ctx, transaction.At, list.tables)
	})
}

// commitCleanup commits mutations that depend on no read.
func (r *Runner) commitCleanup(ctx context.Context, mutations ...kv.Mutation) error {
	return r.runCleanup(ctx, func(transaction *kv.Transaction) error {
		transaction.Write(mutations...)
		return nil
	})
}

// findNonEmptyRanges returns the indexes of those of ranges that hold a row.
func (r *Runner) findNonEmptyRanges(ctx context.Context, at kv.ReadVersion, ranges []kv.Range) ([]int, error) {
	if len(ranges) == 0 {
		return nil, nil
	}
	reads := make([]kv.RangeRead, len(ranges))
	for i := range ranges {
		reads[i] = kv.RangeRead{Range: ranges[i], RowLimit: 1}
	}
	results, err := r.Store.GetRanges(ctx, at.Version, reads)
	if err != nil {
		return nil, err
	}
	var indexes []int
	for i := range results {
		if len(results[i].Rows) > 0 {
			indexes = append(indexes, i)
		}
	}
	return indexes, nil
}
