package maintenance

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/wait"
)

const (
	// leaseDuration is in store time, so it does not depend on the nodes' clocks.
	leaseDuration   = 8 * time.Second
	renewalInterval = 2 * time.Second
	releaseTimeout  = 500 * time.Millisecond
	// maxClaimDuration makes a node release a long job and choose again, so that
	// one large table cannot starve the others.
	maxClaimDuration = 30 * time.Second
)

// errLeaseLost means that another node holds the job, or that it no longer exists.
var errLeaseLost = errors.New("maintenance: lease lost")

// claim is a job whose lease this node took.
type claim struct {
	job
	startTime time.Time
	// progress is the job's cursor. All work before it has committed, and each
	// renewal stores it.
	progress atomic.Pointer[[]byte]
}

func (r *Runner) claimJob(ctx context.Context, listed *job) (*claim, error) {
	claimed := &claim{startTime: time.Now()}
	err := r.runCleanup(ctx, func(transaction *kv.Transaction) error {
		stored, err := catalog.ReadValue[job](ctx, transaction, listed.buildKey())
		if stored == nil && listed.Kind == kindCoordinator {
			stored = listed
		}
		if err != nil {
			return err
		}
		if stored == nil || stored.LeaseEnd > transaction.At.StoreTime {
			return errLeaseLost
		}
		claimed.job = *stored
		claimed.Owner, claimed.LeaseEnd = rand.Uint64(), transaction.At.StoreTime+leaseDuration
		return claimed.write(transaction)
	})
	claimed.progress.Store(&claimed.Cursor)
	return claimed, err
}

// saveClaim stores the cursor, and ends the lease after duration.
func (r *Runner) saveClaim(ctx context.Context, claimed *claim, duration time.Duration) error {
	return r.runCleanup(ctx, func(transaction *kv.Transaction) error {
		stored, err := catalog.ReadValue[job](ctx, transaction, claimed.buildKey())
		if err != nil {
			return err
		}
		if stored == nil || stored.Owner != claimed.Owner {
			return errLeaseLost
		}
		stored.Cursor, stored.LeaseEnd = *claimed.progress.Load(), transaction.At.StoreTime+duration
		return stored.write(transaction)
	})
}

// renewLease returns when ctx ends or the lease is lost. It retries other failures.
func (r *Runner) renewLease(ctx context.Context, claimed *claim) {
	for wait.Sleep(ctx, renewalInterval) {
		renewalContext, cancel := context.WithTimeout(ctx, renewalInterval)
		err := r.saveClaim(renewalContext, claimed, leaseDuration)
		cancel()
		if errors.Is(err, errLeaseLost) {
			return
		}
	}
}

func (r *Runner) releaseLease(ctx context.Context, claimed *claim) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	_ = r.saveClaim(ctx, claimed, 0) // Otherwise the lease expires.
}

// processRange calls processBatch, which returns the rest of its range, on the
// part of keyRange after the job's cursor, for up to maxClaimDuration.
func (c *claim) processRange(keyRange kv.Range, processBatch func(kv.Range) (kv.Range, error)) (isComplete bool, err error) {
	remaining := keyRange.Intersect(kv.Range{Begin: c.Cursor, End: kv.MaxKey})
	for !remaining.IsEmpty() && time.Since(c.startTime) < maxClaimDuration {
		if remaining, err = processBatch(remaining); err != nil {
			return false, err
		}
		c.progress.Store(new(remaining.Begin))
	}
	return remaining.IsEmpty(), nil
}

// readJobTable returns the descriptor of the job's table at a fresh version.
func (r *Runner) readJobTable(ctx context.Context, claimed *claim) (table *catalog.Table, at kv.ReadVersion, err error) {
	if at, err = r.Store.GetReadVersion(ctx); err == nil {
		table, err = r.Catalog.Get(ctx, at, claimed.TableName)
	}
	return table, at, err
}

// ignoreDropped hides the errors of a job whose table or index was dropped.
// Dropping deleted the job too.
func ignoreDropped(err error) error {
	if errors.Is(err, catalog.ErrTableNotFound) || errors.Is(err, errLeaseLost) {
		return nil
	}
	return err
}
