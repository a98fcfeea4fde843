// Package maintenance does the background work of the table layer.
//
// Work is a set of jobs in the store, which every API node polls with one range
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
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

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
	pollInterval = time.Second
	// maxJobsPerKind bounds the running jobs of each kind on one node.
	maxJobsPerKind = 2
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
	// pollRequests makes Run poll before its interval has passed.
	pollRequests  chan struct{}
	runningCounts [jobKindCount]atomic.Int32
	tables        atomic.Pointer[tableList]
	// sweepCheckCount counts the tables that scheduleSweeps has checked, which it does in turn.
	sweepCheckCount atomic.Int64
}

// NewRunner returns a Runner. It starts no goroutine.
func NewRunner(config Config) *Runner {
	config.StreamRetention = cmp.Or(max(config.StreamRetention, 0), DefaultStreamRetention)
	config.ShardMaxAge = cmp.Or(max(config.ShardMaxAge, 0), DefaultShardMaxAge)
	return &Runner{Config: config, metrics: newMetrics(config.Registerer), pollRequests: make(chan struct{}, 1)}
}

// Run works until ctx ends, and then releases its leases.
func (r *Runner) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { r.announceRetention(ctx) })
	for ctx.Err() == nil {
		r.reportFailure(ctx, "poll", r.claimJobs(ctx, func(claimed *claim) {
			running.Go(func() { r.runJob(ctx, claimed) })
		}))
		select {
		case <-ctx.Done():
		case <-r.pollRequests:
		case <-time.After(pollInterval/2 + rand.N(pollInterval)):
		}
	}
}

func (r *Runner) requestPoll() {
	select {
	case r.pollRequests <- struct{}{}:
	default:
	}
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

func listJobs(ctx context.Context, transaction *kv.Transaction, prefix []byte) ([]*job, error) {
	return catalog.ReadValues[job](ctx, transaction, kv.RangeRead{Range: kv.PrefixRange(prefix)})
}

// claimJobs takes as many unleased jobs as the node has room for.
func (r *Runner) claimJobs(ctx context.Context, start func(*claim)) error {
	ctx, cancel := context.WithTimeout(ctx, leaseDuration)
	defer cancel()
	var available []*job
	err := r.runCleanup(ctx, func(transaction *kv.Transaction) error {
		jobs, err := listJobs(ctx, transaction, keys.JobPrefix())
		if len(jobs) == 0 || jobs[0].Kind != kindCoordinator {
			jobs = append(jobs, &job{Kind: kindCoordinator})
		}
		available = slices.DeleteFunc(jobs, func(listed *job) bool { return listed.LeaseEnd > transaction.At.StoreTime })
		return err
	})
	if err != nil {
		return err
	}
	for _, next := range orderJobs(available) {
		if kind := next.Kind; kind >= jobKindCount || r.runningCounts[kind].Load() >= maxJobsPerKind {
			continue
		}
		claimed, err := r.claimJob(ctx, next)
		if err == nil {
			r.runningCounts[claimed.Kind].Add(1)
			start(claimed)
		} else if !errors.Is(err, errLeaseLost) {
			return err
		}
	}
	return nil
}

// orderJobs puts jobs in random order, so that nodes seldom claim the same one. The newest
// backfill comes first, so that its caller does not wait for a long queue of earlier ones.
func orderJobs(jobs []*job) []*job {
	var ordered []*job
	for _, listed := range slices.Backward(jobs) { // Keys are ordered by index id.
		if listed.Kind == kindNewBackfill {
			ordered = append(ordered, listed)
			break
		}
	}
	rand.Shuffle(len(jobs), func(i, j int) { jobs[i], jobs[j] = jobs[j], jobs[i] })
	return append(ordered, jobs...)
}

// runJob works on a claimed job until it is done, fails, or loses its lease.
func (r *Runner) runJob(ctx context.Context, claimed *claim) {
	workContext, cancel := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		r.renewLease(workContext, claimed)
		cancel()
	})
	var isDone bool
	var err error
	switch claimed.Kind {
	case kindBackfill, kindNewBackfill:
		isDone, err = r.runBackfill(workContext, claimed)
		r.reportFailure(workContext, "backfill", err)
	case kindSweep:
		isDone, err = r.runSweep(workContext, claimed)
		r.reportFailure(workContext, "sweep", err)
	default:
		r.runCoordinator(workContext)
	}
	cancel()
	renewal.Wait()
	if !isDone {
		r.releaseLease(ctx, claimed)
	}
	r.runningCounts[claimed.Kind].Add(-1)
	if isDone {
		r.requestPoll()
	}
}
