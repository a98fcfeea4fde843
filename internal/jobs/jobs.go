// Package jobs spreads long work over nodes, and resumes it after a crash.
//
// A job is one row under a Pool's prefix, with a typed state and a lease. A node
// that claims it works from the stored state, and saves progress in transactions
// that commit only while it is the owner. A former owner may still be running, so
// every other effect of a job must be safe to repeat.
//
// A job that saves no progress is not retried for ever; see Config.Fail.
package jobs

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/wait"
)

const (
	defaultLeaseDuration = 4 * time.Second
	renewalsPerLease     = 4
	overloadDelay        = 100 * time.Millisecond
)

// ErrLeaseLost means that another node has the job, or that it was deleted.
var ErrLeaseLost = errors.New("jobs: the lease is lost")

// row is the stored form of a job.
type row[State any] struct {
	State State
	// Owner is a random id of the claim, which lasts until the store time LeaseEnd.
	Owner    uint64        `json:",omitempty"`
	LeaseEnd time.Duration `json:",omitempty"`
	// UnreleasedOwners has the former owners, since the last progress, that have not released
	// their claims. A node that lives releases even a lease that it has lost, so theirs crashed.
	UnreleasedOwners []uint64 `json:",omitempty"`
	// FailingSince is the store time of the first failure since the last progress, or 0.
	FailingSince time.Duration `json:",omitempty"`
}

// plainRow is a row without its UnmarshalJSON.
type plainRow[State any] row[State]

// UnmarshalJSON also reads the maintenance jobs of releases 0.1.0 and 0.2.0, which have
// the members of the state beside those of the lease.
func (r *row[State]) UnmarshalJSON(encoded []byte) error {
	var members struct{ State json.RawMessage }
	err := errors.Join(json.Unmarshal(encoded, &members), json.Unmarshal(encoded, (*plainRow[State])(r)))
	if err != nil || members.State != nil {
		return err
	}
	return json.Unmarshal(encoded, &r.State)
}

// Add queues a job under key, which must start with the prefix of a Pool[State].
// Clearing the key cancels the job.
func Add[State any](transaction *kv.Transaction, key []byte, state State) error {
	return catalog.WriteValue(transaction, key, row[State]{State: state})
}

// AddDelayed is Add for a job that no node claims before delay has passed in store time.
func AddDelayed[State any](transaction *kv.Transaction, key []byte, state State, delay time.Duration) error {
	return catalog.WriteValue(transaction, key, row[State]{State: state, LeaseEnd: transaction.At.StoreTime + delay})
}

// Read returns the state of the job under key, or nil, and the store time at which its last lease ends.
func Read[State any](ctx context.Context, transaction *kv.Transaction, key []byte) (state *State, leaseEnd time.Duration, err error) {
	stored, err := catalog.ReadValue[row[State]](ctx, transaction, key)
	if stored == nil {
		return nil, 0, err
	}
	return &stored.State, stored.LeaseEnd, nil
}

// List returns the states of the jobs whose keys start with prefix, in key order.
func List[State any](ctx context.Context, transaction *kv.Transaction, prefix []byte) ([]State, error) {
	rows, err := catalog.ReadValues[row[State]](ctx, transaction, kv.RangeRead{Range: kv.PrefixRange(prefix)})
	states := make([]State, len(rows))
	for i, stored := range rows {
		states[i] = stored.State
	}
	return states, err
}

// IsAnyQueued reports whether a job has a key that starts with prefix.
func IsAnyQueued(ctx context.Context, transaction *kv.Transaction, prefix []byte) (bool, error) {
	result, err := transaction.GetRange(ctx, kv.RangeRead{Range: kv.PrefixRange(prefix), RowLimit: 1})
	return len(result.Rows) > 0, err
}

// Claim is a job whose lease this node took. One goroutine uses it.
type Claim[State any] struct {
	Key []byte
	// State is the last one saved.
	State State
	// IsFailing means that a run has failed since State was saved.
	IsFailing     bool
	store         kv.Store
	owner         uint64
	leaseDuration time.Duration
}

// update lets change modify the stored row, if c still owns it.
func (c *Claim[State]) update(ctx context.Context, change func(*kv.Transaction, *row[State]) error) error {
	return RunTransaction(ctx, c.store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		stored, err := catalog.ReadValue[row[State]](ctx, transaction, c.Key)
		if err != nil {
			return err
		}
		if stored == nil || stored.Owner != c.owner {
			return ErrLeaseLost
		}
		return change(transaction, stored)
	})
}

// Save stores state, atomically with the writes of body, which may be nil or run
// several times. After an error the job must return, since the outcome may be unknown.
func (c *Claim[State]) Save(ctx context.Context, state State, body func(*kv.Transaction) error) error {
	return c.Change(ctx, func(transaction *kv.Transaction, stored *State) error {
		*stored = state
		if body == nil {
			return nil
		}
		return body(transaction)
	})
}

// Change is Save for a body that derives the new state from a private copy of the stored one.
func (c *Claim[State]) Change(ctx context.Context, body func(*kv.Transaction, *State) error) error {
	var changed State
	err := c.update(ctx, func(transaction *kv.Transaction, stored *row[State]) error {
		if err := body(transaction, &stored.State); err != nil {
			return err
		}
		changed, stored.UnreleasedOwners, stored.FailingSince = stored.State, nil, 0
		return catalog.WriteValue(transaction, c.Key, stored)
	})
	if err == nil {
		c.State, c.IsFailing = changed, false
	}
	return err
}

// CheckExists adds the job to transaction's read set, and fails if it is finished or
// cancelled. It is safe for concurrent use.
func (c *Claim[State]) CheckExists(ctx context.Context, transaction *kv.Transaction) error {
	values, err := transaction.Get(ctx, c.Key)
	if err == nil && values[0] == nil {
		return ErrLeaseLost
	}
	return err
}

// Commit runs body, whose writes commit only if c still owns the job. It saves no progress.
func (c *Claim[State]) Commit(ctx context.Context, body func(*kv.Transaction) error) error {
	return c.update(ctx, func(transaction *kv.Transaction, _ *row[State]) error { return body(transaction) })
}

// Confirm fails unless c still owns the job. The rows that only an owner deletes were then intact until now.
func (c *Claim[State]) Confirm(ctx context.Context) error {
	return c.Commit(ctx, func(*kv.Transaction) error { return nil })
}

// Finish deletes the job, atomically with the writes of body, which may run several times.
func (c *Claim[State]) Finish(ctx context.Context, body func(*kv.Transaction) error) error {
	return c.update(ctx, func(transaction *kv.Transaction, _ *row[State]) error {
		transaction.Write(kv.Clear(c.Key))
		return body(transaction)
	})
}

// renewLease returns when ctx ends or the lease is lost. It retries other failures.
func (c *Claim[State]) renewLease(ctx context.Context) {
	for wait.Sleep(ctx, c.leaseDuration/renewalsPerLease) {
		err := c.update(ctx, func(transaction *kv.Transaction, stored *row[State]) error {
			stored.LeaseEnd = transaction.At.StoreTime + c.leaseDuration
			return catalog.WriteValue(transaction, c.Key, stored)
		})
		if errors.Is(err, ErrLeaseLost) {
			return
		}
	}
}

// ProgressReader returns the store time of the last progress of the work that a job is part of.
type ProgressReader[State any] func(context.Context, *kv.Transaction, State) (time.Duration, error)

// recordFailure returns the store time for which the job has failed without progress.
func (c *Claim[State]) recordFailure(ctx context.Context, readProgressTime ProgressReader[State]) (duration time.Duration, err error) {
	err = c.update(ctx, func(transaction *kv.Transaction, stored *row[State]) error {
		if readProgressTime != nil {
			if progressTime, err := readProgressTime(ctx, transaction, stored.State); err != nil {
				return err
			} else if progressTime > stored.FailingSince {
				stored.FailingSince = 0
			}
		}
		stored.FailingSince = cmp.Or(stored.FailingSince, transaction.At.StoreTime)
		duration = transaction.At.StoreTime - stored.FailingSince
		return catalog.WriteValue(transaction, c.Key, stored)
	})
	return duration, err
}

// release records that the node has outlived c. If c still owns the job, any node may claim it after delay.
func (c *Claim[State]) release(ctx context.Context, delay time.Duration) error {
	return RunTransaction(ctx, c.store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		stored, err := catalog.ReadValue[row[State]](ctx, transaction, c.Key)
		if stored == nil {
			return err
		}
		switch index := slices.Index(stored.UnreleasedOwners, c.owner); {
		case stored.Owner == c.owner:
			stored.Owner, stored.LeaseEnd = 0, transaction.At.StoreTime+delay
		case index >= 0:
			stored.UnreleasedOwners = slices.Delete(stored.UnreleasedOwners, index, index+1)
		default:
			return nil
		}
		return catalog.WriteValue(transaction, c.Key, stored)
	})
}

// RunTransaction is kv.RunTransaction for background work, which waits while the store is overloaded.
func RunTransaction(ctx context.Context, store kv.Store, priority kv.Priority, body func(*kv.Transaction) error) error {
	for {
		err := kv.RunTransaction(ctx, store, priority, body)
		if !errors.Is(err, kv.ErrOverloaded) || !wait.Sleep(ctx, overloadDelay+rand.N(overloadDelay)) {
			return err
		}
	}
}

// RunIdempotentTransaction is RunTransaction for a body that may also run again after an unknown outcome.
func RunIdempotentTransaction(ctx context.Context, store kv.Store, priority kv.Priority, body func(*kv.Transaction) error) error {
	for {
		err := RunTransaction(ctx, store, priority, body)
		if !errors.Is(err, kv.ErrUnknownOutcome) || ctx.Err() != nil {
			return err
		}
	}
}
