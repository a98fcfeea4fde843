package jobs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

const (
	pollInterval      = time.Second
	phasePollInterval = 150 * time.Millisecond
	// A poll reads the first maxListedJobs rows, so those are done first.
	maxListedJobs = 1024
	// A job that has failed is available again after retryDelay.
	retryDelay     = time.Second
	releaseTimeout = 500 * time.Millisecond

	// The limits of a job that saves no progress; see Config.Fail.
	maxCrashCount      = 5
	maxFailureDuration = 5 * time.Minute
)

// ErrTooManyCrashes is the cause of a job that may be what stops its nodes.
var ErrTooManyCrashes = fmt.Errorf("%d nodes in a row stopped while they ran the same step", maxCrashCount)

// Config describes the jobs of one kind.
type Config[State any] struct {
	// Store, and every store that Work uses, should come from LimitReadDuration.
	Store  kv.Store
	Prefix []byte
	// Concurrency bounds the jobs that this node runs at one time.
	Concurrency int
	// HasPhases means that jobs queue further jobs, so the node polls more often while there are any.
	HasPhases bool
	// Logger reports failures. It should name the kind of job.
	Logger *slog.Logger
	// Work runs a job. Unless it calls Lease.Finish, some node runs the job again.
	// Its context ends when the lease is lost.
	Work func(context.Context, *Lease[State]) error

	// The remaining fields are optional.

	// LeaseDuration is in store time, so it does not depend on the nodes' clocks.
	LeaseDuration time.Duration
	// Fail ends a job with Lease.Finish. It is called if, since the last progress, maxCrashCount
	// owners have crashed, or Work has failed for maxFailureDuration with errors that are not
	// the store's. Without it a job is retried for ever.
	Fail func(ctx context.Context, lease *Lease[State], cause error) error
	// ReadProgressTime lets the progress of related jobs count against maxFailureDuration, since a job may be queued behind them.
	ReadProgressTime ProgressReader[State]
	// GetClass divides the jobs into classes, each with its own Concurrency. A poll then reads all jobs.
	GetClass func(State) int
	// IsUrgent selects the jobs of which a poll tries the one with the highest key first.
	IsUrgent func(State) bool
	// YieldsAfterFailure reports whether this node, after a failure, lets every other one poll first.
	// It always does after a store call has timed out.
	YieldsAfterFailure func() bool
	// PermanentKey is that of a job with the zero State, which is created whenever it is absent.
	PermanentKey []byte
}

// Pool claims and runs jobs on one node.
type Pool[State any] struct {
	config       Config[State]
	pollRequests chan struct{}
	// hasSeenJobs means that the last poll found a job. It belongs to Run.
	hasSeenJobs bool

	mutex         sync.Mutex
	runningCounts map[int]int // by class
	// yieldedKeys holds the keys of the jobs that this node leaves to the others for now.
	yieldedKeys sync.Map
}

// NewPool returns a Pool. It starts no goroutine.
func NewPool[State any](config Config[State]) *Pool[State] {
	config.LeaseDuration = cmp.Or(config.LeaseDuration, defaultLeaseDuration)
	return &Pool[State]{config: config, pollRequests: make(chan struct{}, 1), runningCounts: map[int]int{}}
}

// RequestPoll makes Run look for jobs now, as after this node has added one.
func (p *Pool[State]) RequestPoll() {
	select {
	case p.pollRequests <- struct{}{}:
	default:
	}
}

// Run works until ctx ends, and then releases its leases.
func (p *Pool[State]) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for ctx.Err() == nil {
		p.reportFailure(ctx, p.claimJobs(ctx, &running))
		interval := pollInterval
		if p.config.HasPhases && p.hasSeenJobs {
			interval = phasePollInterval
		}
		select {
		case <-ctx.Done():
		case <-p.pollRequests:
		case <-time.After(interval/2 + rand.N(interval)):
		}
	}
}

func (p *Pool[State]) reportFailure(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil && !errors.Is(err, ErrLeaseLost) {
		p.config.Logger.Warn("a background job failed and will be retried", "error", err)
	}
}

func (p *Pool[State]) getClass(state State) int {
	if p.config.GetClass == nil {
		return 0
	}
	return p.config.GetClass(state)
}

func (p *Pool[State]) hasRoom(class int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.runningCounts[class] < p.config.Concurrency
}

func (p *Pool[State]) addRunningCount(class, delta int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.runningCounts[class] += delta
}

// availableJob is a job that had no lease when it was listed.
type availableJob struct {
	key   []byte
	class int
}

// listAvailableJobs returns them in random order, so that nodes seldom claim the same one, but for Config.IsUrgent.
func (p *Pool[State]) listAvailableJobs(ctx context.Context, transaction *kv.Transaction) ([]availableJob, error) {
	read := kv.RangeRead{Range: kv.PrefixRange(p.config.Prefix)}
	if p.config.GetClass == nil {
		read.RowLimit = maxListedJobs
	}
	listed, err := transaction.GetRange(ctx, read)
	if err != nil {
		return nil, err
	}
	p.hasSeenJobs = len(listed.Rows) > 0
	var urgent, others []availableJob
	isPermanent := func(stored kv.Row) bool { return bytes.Equal(stored.Key, p.config.PermanentKey) }
	if p.config.PermanentKey != nil && !slices.ContainsFunc(listed.Rows, isPermanent) {
		others = append(others, availableJob{p.config.PermanentKey, p.getClass(*new(State))})
	}
	for _, encoded := range slices.Backward(listed.Rows) {
		switch stored, err := metadata.DecodeValue[row[State]](encoded.Value); {
		case err != nil:
			return nil, keys.LocateError(err, encoded.Key)
		case stored.LeaseEnd > transaction.At.StoreTime:
		case urgent == nil && p.config.IsUrgent != nil && p.config.IsUrgent(stored.State):
			urgent = append(urgent, availableJob{encoded.Key, p.getClass(stored.State)})
		default:
			others = append(others, availableJob{encoded.Key, p.getClass(stored.State)})
		}
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return append(urgent, others...), nil
}

// claimJobs starts, in running, as many unleased jobs as the node has room for.
func (p *Pool[State]) claimJobs(ctx context.Context, running *sync.WaitGroup) error {
	if p.config.GetClass == nil && !p.hasRoom(0) {
		return nil
	}
	pollContext, cancel := context.WithTimeout(ctx, p.config.LeaseDuration)
	defer cancel()
	var available []availableJob
	err := RunTransaction(pollContext, p.config.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) (err error) {
		available, err = p.listAvailableJobs(pollContext, transaction)
		return err
	})
	for _, next := range available {
		if _, isYielded := p.yieldedKeys.Load(string(next.key)); isYielded || !p.hasRoom(next.class) {
			continue
		}
		switch lease, crashCount, err := p.claimJob(pollContext, next.key); {
		case err == nil:
			p.addRunningCount(next.class, 1)
			running.Go(func() {
				err := p.runJob(ctx, lease, crashCount)
				if isStoreTimeout(err) || (err != nil && p.config.YieldsAfterFailure != nil && p.config.YieldsAfterFailure()) {
					p.yieldedKeys.Store(string(lease.Key), true)
					wait.Sleep(ctx, retryDelay+2*pollInterval)
					p.yieldedKeys.Delete(string(lease.Key))
				}
				p.addRunningCount(next.class, -1)
				if err == nil {
					p.RequestPoll()
				}
			})
		case errors.Is(err, kv.ErrUnknownOutcome):
			releaseLease(ctx, lease, 0)
			return err
		case !errors.Is(err, ErrLeaseLost):
			return err
		}
	}
	return err
}

func (p *Pool[State]) claimJob(ctx context.Context, key []byte) (lease *Lease[State], crashCount int, err error) {
	lease = &Lease[State]{Key: key, store: p.config.Store, owner: rand.Uint64(), leaseDuration: p.config.LeaseDuration}
	err = RunTransaction(ctx, p.config.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		stored, err := metadata.ReadValue[row[State]](ctx, transaction, key)
		if err != nil {
			return err
		}
		if stored == nil && bytes.Equal(key, p.config.PermanentKey) {
			stored = new(row[State])
		}
		if stored == nil || stored.LeaseEnd > transaction.At.StoreTime {
			return ErrLeaseLost
		}
		if stored.Owner != 0 && p.config.Fail != nil {
			stored.UnreleasedOwners = append(stored.UnreleasedOwners, stored.Owner)
		}
		lease.State, lease.IsFailing, crashCount = stored.State, stored.FailingSince != 0, len(stored.UnreleasedOwners)
		stored.Owner, stored.LeaseEnd = lease.owner, transaction.At.StoreTime+p.config.LeaseDuration
		return metadata.WriteValue(transaction, key, stored)
	})
	return lease, crashCount, err
}

func (p *Pool[State]) runJob(ctx context.Context, lease *Lease[State], crashCount int) error {
	workContext, cancel := context.WithCancelCause(ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		defer cancel(ErrLeaseLost) // This has no effect if workContext has ended.
		lease.renewLease(workContext)
	})
	err := p.workWithinLimits(workContext, lease, crashCount)
	p.reportFailure(workContext, err)
	cancel(nil)
	renewal.Wait()

	delay := retryDelay
	if err == nil || ctx.Err() != nil {
		delay = 0
	}
	releaseLease(ctx, lease, delay)
	return err
}

// workWithinLimits calls Config.Work, or Config.Fail once the job has reached a limit.
func (p *Pool[State]) workWithinLimits(ctx context.Context, lease *Lease[State], crashCount int) error {
	if crashCount >= maxCrashCount {
		return p.config.Fail(ctx, lease, ErrTooManyCrashes)
	}
	cause := p.config.Work(ctx, lease)
	if cause == nil || p.config.Fail == nil || ctx.Err() != nil || IsStoreFailure(cause) {
		return cause
	}
	duration, err := lease.recordFailure(ctx, p.config.ReadProgressTime)
	if err != nil || duration < maxFailureDuration {
		return errors.Join(cause, err)
	}
	return p.config.Fail(ctx, lease, cause)
}

// IsStoreFailure reports whether err ends when the store has recovered.
func IsStoreFailure(err error) bool {
	return kv.IsAborted(err) || errors.Is(err, kv.ErrUnavailable) || errors.Is(err, kv.ErrOverloaded) || errors.Is(err, kv.ErrUnknownOutcome)
}

// releaseLease retries until ctx ends, since an unreleased lease counts as a crash. It tries once even then.
func releaseLease[State any](ctx context.Context, lease *Lease[State], delay time.Duration) {
	for ctx.Err() == nil {
		if err := lease.release(ctx, delay); ctx.Err() == nil && !IsStoreFailure(err) {
			return
		}
		wait.Sleep(ctx, overloadDelay)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	_ = lease.release(ctx, delay) // Otherwise the lease expires.
}
