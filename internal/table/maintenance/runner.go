// Package maintenance does the background work of the table layer.
//
// Work is a set of jobs (package jobs), which every API node polls with one range
// read. A job's lease only avoids duplicate work: each step is an idempotent
// transaction that stays correct if two nodes run it. When a node dies, another
// resumes its jobs from their stored cursors after the leases end.
//
// One permanent job, the coordinator, runs the periodic tasks. The work that
// grows with the data, backfills and time-to-live sweeps, is divided into jobs
// that spread over the nodes.
package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/internal/table/walk"
)

// The defaults of Config, which equal DynamoDB's fixed values.
const (
	DefaultStreamRetention = 24 * time.Hour
	DefaultShardMaxAge     = 4 * time.Hour
)

const (
	// maxJobsPerKind bounds the running jobs of each kind on one node.
	maxJobsPerKind = 2
	// leaseDuration is long because the coordinator's renewals are the only commits of an idle cluster.
	leaseDuration = 8 * time.Second
)

// Config holds a Runner's dependencies. Registerer and the durations are optional.
type Config struct {
	walk.Walker
	Logger          *slog.Logger
	Registerer      prometheus.Registerer
	ChunkSize       record.ChunkSize
	StreamRetention time.Duration
	ShardMaxAge     time.Duration
	// DeleteExpiredItems deletes, through the write path, those items that are still expired.
	DeleteExpiredItems func(ctx context.Context, table *catalog.Table, itemKeys [][]byte) error
}

// Runner claims and runs jobs on one API node.
type Runner struct {
	Config
	metrics *metrics
	pool    *jobs.Pool[job]
	tables  atomic.Pointer[tableList]
	// sweepCheckCount counts the tables that scheduleSweeps has checked, which it does in turn.
	sweepCheckCount atomic.Int64
	// taskPermits passes a value from runCoordinator to each run of a periodic task.
	taskPermits chan struct{}
	// readTimeouts has a value if a read has timed out since runCoordinator started.
	readTimeouts chan struct{}
	// coordinatorCount counts the running calls of runCoordinator.
	coordinatorCount atomic.Int32
}

// NewRunner returns a Runner. It starts no goroutine.
func NewRunner(config Config) *Runner {
	config.StreamRetention = cmp.Or(max(config.StreamRetention, 0), DefaultStreamRetention)
	config.ShardMaxAge = cmp.Or(max(config.ShardMaxAge, 0), DefaultShardMaxAge)
	r := &Runner{Config: config, metrics: newMetrics(config.Registerer), taskPermits: make(chan struct{}), readTimeouts: make(chan struct{}, 1)}
	r.Store = jobs.LimitReadDuration(config.Store, r.recordReadTimeout)
	r.pool = jobs.NewPool(jobs.Config[job]{
		Store: r.Store, Prefix: keys.JobPrefix(), Concurrency: maxJobsPerKind, Logger: config.Logger.With("job", "maintenance"), Work: r.runJob,
		LeaseDuration: leaseDuration,
		GetClass:      func(listed job) int { return int(listed.Kind) },
		// Keys are ordered by index id, so the newest backfill does not wait for a long queue of earlier ones.
		IsUrgent:     func(listed job) bool { return listed.Kind == kindNewBackfill },
		PermanentKey: job{Kind: kindCoordinator}.buildKey(),
	})
	return r
}

// Run works until ctx ends, and then releases its leases.
func (r *Runner) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { r.announceRetention(ctx) })
	running.Go(func() { r.runPeriodicTasks(ctx) })
	running.Go(func() { r.recountBucketsAfterReversions(ctx) })
	r.pool.Run(ctx)
}

func (r *Runner) reportFailure(ctx context.Context, task string, err error) {
	if err != nil && ctx.Err() == nil {
		r.metrics.failureCount.WithLabelValues(task).Inc()
		r.Logger.Warn("background task failed and will be retried", "task", task, "error", err)
	}
}

// runCleanup runs a transaction that admission control must not refuse.
func (r *Runner) runCleanup(ctx context.Context, body func(*kv.Transaction) error) error {
	return kv.RunTransaction(ctx, r.Store, kv.PriorityCleanup, body)
}

func (r *Runner) runJob(ctx context.Context, lease *jobs.Lease[job]) error {
	task, run := "backfill", r.runBackfill
	switch lease.State.Kind {
	case kindCoordinator:
		return r.runCoordinator(ctx)
	case kindSweep:
		task, run = "sweep", r.runSweep
	}
	err := ignoreDropped(run(ctx, lease))
	if err == nil || ctx.Err() != nil {
		return nil
	}
	r.metrics.failureCount.WithLabelValues(task).Inc()
	return fmt.Errorf("%s: %w", task, err)
}

// ignoreDropped hides the errors of work whose table or index was dropped.
// Dropping deleted its jobs too.
func ignoreDropped(err error) error {
	if errors.Is(err, catalog.ErrTableNotFound) || errors.Is(err, jobs.ErrLeaseLost) {
		return nil
	}
	return err
}
