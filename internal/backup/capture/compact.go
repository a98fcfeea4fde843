package capture

import (
	"context"
	"errors"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// maxPendingMergeCount is eight times what the peak load needs in an auditInterval.
	maxPendingMergeCount = 64
	// A merge's inputs stay for replacedFileDelay, so that a reader or a copying tool that has listed them finds them.
	replacedFileDelay = 10 * time.Minute
)

// compactor queues the merges of log files as jobs, and later deletes their inputs.
type compactor struct {
	*Runner
	lease *jobs.Lease[State]
	// pending has the jobs that existed at the start of the audit, and those queued since.
	pending []archive.Merge
	// replacementTimes has the time at which each input, by name, was first seen beside its output.
	replacementTimes map[string]time.Time
}

func (c *compactor) compactLog(ctx context.Context, log archive.Log, allowsMerges bool) error {
	if allowsMerges {
		if err := c.queueMerges(ctx, log.PlanMerges(c.pending)); err != nil {
			return err
		}
	}
	var dueNames []string
	for _, name := range log.ListReplacedFiles() {
		if replacementTime, isKnown := c.replacementTimes[name]; !isKnown {
			c.replacementTimes[name] = time.Now()
		} else if time.Since(replacementTime) >= replacedFileDelay {
			dueNames = append(dueNames, name)
			delete(c.replacementTimes, name)
		}
	}
	// A location that refuses deletions must still be audited.
	if err := archive.DeleteFiles(ctx, c.config.Location, dueNames); err != nil && ctx.Err() == nil {
		c.config.Logger.Warn("deleting merged log files failed and will be retried", "error", err)
	}
	return nil
}

func (c *compactor) queueMerges(ctx context.Context, merges []archive.Merge) error {
	merges = merges[:min(len(merges), max(0, maxPendingMergeCount-len(c.pending)))]
	if len(merges) == 0 {
		return nil
	}
	c.pending = append(c.pending, merges...)
	return c.lease.Commit(ctx, func(transaction *kv.Transaction) (err error) {
		for _, merge := range merges {
			err = errors.Join(err, jobs.Add(transaction, append(keys.LogMergeJobPrefix(), merge.GetOutput().FormatName()...), merge))
		}
		return err
	})
}

func (r *Runner) mergeFiles(ctx context.Context, lease *jobs.Lease[archive.Merge]) error {
	chainID := lease.State.GetOutput().ChainID
	if err := r.CheckSharedLocation(ctx, chainID); err != nil {
		return err
	}
	size, err := lease.State.Write(ctx, archive.RequireChain(r.config.Location, chainID), admission.Pace)
	if err != nil && !errors.Is(err, archive.ErrDamaged) {
		return err
	}
	r.metrics.writtenBytes.WithLabelValues("merge").Add(float64(size))
	return lease.Finish(ctx, func(transaction *kv.Transaction) error { return ReportDamage(ctx, transaction, err) })
}
