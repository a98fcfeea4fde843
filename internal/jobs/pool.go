package jobs

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/wait"
)

const (
	pollInterval      = time.Second
	phasePollInterval = 150 * time.Millisecond
	// A poll reads the first maxListedJobs rows, so those are done first.
	maxListedJobs = 1024
	// A job that has failed is available again after retryDelay.
	retryDelay     = time.Second
	releaseTimeout = 500 * time.Millisecond
)

// Config describes the jobs of one kind.
type Config[State any] struct {
	Store  kv.Store
	Prefix []byte
	// Concurrency bounds the jobs that this node runs at one time.
	Concurrency int
	// HasPhases means that jobs queue further jobs, so the node polls more often while there are any.
	HasPhases bool
	// Logger reports failures. It should name the kind of job.
	Logger *slog.Logger
	// Work runs a job. Unless it calls Claim.Finish, some node runs the job again.
	// Its context ends when the lease is lost.
	Work func(context.Context, *Claim[State]) error
}

// Pool claims and runs jobs on one node.
type Pool[State any] struct {
	config       Config[State]
	pollRequests chan struct{}
	runningCount atomic.Int32
	// hasSeenJobs means that the last poll found a job. It belongs to Run.
	hasSeenJobs bool
}

// NewPool returns a Pool. It starts no goroutine.
func NewPool[State any](config Config[State]) *Pool[State] {
	return &Pool[State]{config: config, pollRequests: make(chan struct{}, 1)}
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
		p.reportFailure(ctx, p.claimJobs(ctx, func(claim *Claim[State]) {
			running.Go(func() { p.runJob(ctx, claim) })
		}))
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

func (p *Pool[State]) hasRoom() bool { return int(p.runningCount.Load()) < p.config.Concurrency }

// claimJobs takes as many unleased jobs as the node has room for, in random order.
func (p *Pool[State]) claimJobs(ctx context.Context, start func(*Claim[State])) error {
	if !p.hasRoom() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, leaseDuration)
	defer cancel()
	var listed kv.RangeResult
	var now time.Duration
	err := RunTransaction(ctx, p.config.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) (err error) {
		now = transaction.At.StoreTime
		listed, err = transaction.GetRange(ctx, kv.RangeRead{Range: kv.PrefixRange(p.config.Prefix), RowLimit: maxListedJobs})
		return err
	})
	if p.hasSeenJobs = len(listed.Rows) > 0; err != nil {
		return err
	}
	for _, i := range rand.Perm(len(listed.Rows)) {
		lease, err := catalog.DecodeValue[struct{ LeaseEnd time.Duration }](listed.Rows[i].Value)
		if err != nil || !p.hasRoom() {
			return err
		}
		if lease.LeaseEnd > now {
			continue
		}
		if claim, err := p.claimJob(ctx, listed.Rows[i].Key); err == nil {
			p.runningCount.Add(1)
			start(claim)
		} else if !errors.Is(err, ErrLeaseLost) {
			return err
		}
	}
	return nil
}

func (p *Pool[State]) claimJob(ctx context.Context, key []byte) (*Claim[State], error) {
	claim := &Claim[State]{Key: key, store: p.config.Store, owner: rand.Uint64()}
	return claim, RunTransaction(ctx, p.config.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		stored, err := catalog.ReadValue[row[State]](ctx, transaction, key)
		if err != nil {
			return err
		}
		if stored == nil || stored.LeaseEnd > transaction.At.StoreTime {
			return ErrLeaseLost
		}
		claim.State, stored.Owner, stored.LeaseEnd = stored.State, claim.owner, transaction.At.StoreTime+leaseDuration
		return catalog.WriteValue(transaction, key, stored)
	})
}

func (p *Pool[State]) runJob(ctx context.Context, claim *Claim[State]) {
	workContext, cancel := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		defer cancel()
		for wait.Sleep(workContext, renewalInterval) {
			if err := claim.setLease(workContext, leaseDuration); errors.Is(err, ErrLeaseLost) {
				return
			}
		}
	})
	err := p.config.Work(workContext, claim)
	p.reportFailure(workContext, err)
	cancel()
	renewal.Wait()

	delay := retryDelay
	if err == nil || ctx.Err() != nil {
		delay = 0
	}
	releaseContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	_ = claim.setLease(releaseContext, delay) // Otherwise the job is finished, or its lease expires.
	p.runningCount.Add(-1)
	if err == nil {
		p.RequestPoll()
	}
}
