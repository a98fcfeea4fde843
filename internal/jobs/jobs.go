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

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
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
	// Owner is a random id of the lease, which lasts until the store time LeaseEnd.
	Owner    uint64        `json:",omitempty"`
	LeaseEnd time.Duration `json:",omitempty"`
	// UnreleasedOwners has the former owners, since the last progress, that have not released
	// their leases. A node that lives releases even a lease that it has lost, so theirs crashed.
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
	return metadata.WriteValue(transaction, key, row[State]{State: state})
}

// AddDelayed is Add for a job that no node claims before delay has passed in store time.
func AddDelayed[State any](transaction *kv.Transaction, key []byte, state State, delay time.Duration) error {
	return metadata.WriteValue(transaction, key, row[State]{State: state, LeaseEnd: transaction.At.StoreTime + delay})
}

// Read returns the state of the job under key, or nil, and the store time at which its last lease ends.
func Read[State any](ctx context.Context, transaction *kv.Transaction, key []byte) (state *State, leaseEnd time.Duration, err error) {
	stored, err := metadata.ReadValue[row[State]](ctx, transaction, key)
	if stored == nil {
		return nil, 0, err
	}
	return &stored.State, stored.LeaseEnd, nil
}

// List returns the states of the jobs whose keys start with prefix, in key order.
func List[State any](ctx context.Context, transaction *kv.Transaction, prefix []byte) ([]State, error) {
	rows, err := metadata.ReadValues[row[State]](ctx, transaction, kv.RangeRead{Range: kv.PrefixRange(prefix)})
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

// Lease is this node's ownership of a job. One goroutine uses it.
type Lease[State any] struct {
	Key []byte
	// State is the last one saved.
	State State
	// IsFailing means that a run has failed since State was saved.
	IsFailing     bool
	store         kv.Store
	owner         uint64
	leaseDuration time.Duration
}

// update lets change modify the stored row, if l still owns it.
func (l *Lease[State]) update(ctx context.Context, change func(*kv.Transaction, *row[State]) error) error {
	return RunTransaction(ctx, l.store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		stored, err := metadata.ReadValue[row[State]](ctx, transaction, l.Key)
		if err != nil {
			return err
		}
		if stored == nil || stored.Owner != l.owner {
			return ErrLeaseLost
		}
		return change(transaction, stored)
	})
}

// Save stores state, atomically with the writes of body, which may be nil or run
// several times. After an error the job must return, since the outcome may be unknown.
func (l *Lease[State]) Save(ctx context.Context, state State, body func(*kv.Transaction) error) error {
	return l.Change(ctx, func(transaction *kv.Transaction, stored *State) error {
		*stored = state
		if body == nil {
			return nil
		}
		return body(transaction)
	})
}

// Change is Save for a body that derives the new state from a private copy of the stored one.
func (l *Lease[State]) Change(ctx context.Context, body func(*kv.Transaction, *State) error) error {
	var changed State
	err := l.update(ctx, func(transaction *kv.Transaction, stored *row[State]) error {
		if err := body(transaction, &stored.State); err != nil {
			return err
		}
		changed, stored.UnreleasedOwners, stored.FailingSince = stored.State, nil, 0
		return metadata.WriteValue(transaction, l.Key, stored)
	})
	if err == nil {
		l.State, l.IsFailing = changed, false
	}
	return err
}

// CheckExists adds the job to transaction's read set, and fails if it is finished or
// cancelled. It is safe for concurrent use.
func (l *Lease[State]) CheckExists(ctx context.Context, transaction *kv.Transaction) error {
	values, err := transaction.Get(ctx, l.Key)
	if err == nil && values[0] == nil {
		return ErrLeaseLost
	}
	return err
}

// Commit runs body, whose writes commit only if l still owns the job. It saves no progress.
func (l *Lease[State]) Commit(ctx context.Context, body func(*kv.Transaction) error) error {
	return l.update(ctx, func(transaction *kv.Transaction, _ *row[State]) error { return body(transaction) })
}

// Confirm fails unless l still owns the job. The rows that only an owner deletes were then intact until now.
func (l *Lease[State]) Confirm(ctx context.Context) error {
	return l.Commit(ctx, func(*kv.Transaction) error { return nil })
}

// Finish deletes the job, atomically with the writes of body, which may run several times.
func (l *Lease[State]) Finish(ctx context.Context, body func(*kv.Transaction) error) error {
	return l.update(ctx, func(transaction *kv.Transaction, _ *row[State]) error {
		transaction.Write(kv.Clear(l.Key))
		return body(transaction)
	})
}

// renewLease returns when ctx ends or the lease is lost. It retries other failures.
func (l *Lease[State]) renewLease(ctx context.Context) {
	for wait.Sleep(ctx, l.leaseDuration/renewalsPerLease) {
		err := l.update(ctx, func(transaction *kv.Transaction, stored *row[State]) error {
			stored.LeaseEnd = transaction.At.StoreTime + l.leaseDuration
			return metadata.WriteValue(transaction, l.Key, stored)
		})
		if errors.Is(err, ErrLeaseLost) {
			return
		}
	}
}

// ProgressReader returns the store time of the last progress of the work that a job is part of.
type ProgressReader[State any] func(context.Context, *kv.Transaction, State) (time.Duration, error)

// recordFailure returns the store time for which the job has failed without progress.
func (l *Lease[State]) recordFailure(ctx context.Context, readProgressTime ProgressReader[State]) (duration time.Duration, err error) {
	err = l.update(ctx, func(transaction *kv.Transaction, stored *row[State]) error {
		if readProgressTime != nil {
			if progressTime, err := readProgressTime(ctx, transaction, stored.State); err != nil {
				return err
			} else if progressTime > stored.FailingSince {
				stored.FailingSince = 0
			}
		}
		stored.FailingSince = cmp.Or(stored.FailingSince, transaction.At.StoreTime)
		duration = transaction.At.StoreTime - stored.FailingSince
		return metadata.WriteValue(transaction, l.Key, stored)
	})
	return duration, err
}

// release records that the node has outlived l. If l still owns the job, any node may claim it after delay.
func (l *Lease[State]) release(ctx context.Context, delay time.Duration) error {
	return RunTransaction(ctx, l.store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		stored, err := metadata.ReadValue[row[State]](ctx, transaction, l.Key)
		if stored == nil {
			return err
		}
		switch index := slices.Index(stored.UnreleasedOwners, l.owner); {
		case stored.Owner == l.owner:
			stored.Owner, stored.LeaseEnd = 0, transaction.At.StoreTime+delay
		case index >= 0:
			stored.UnreleasedOwners = slices.Delete(stored.UnreleasedOwners, index, index+1)
		default:
			return nil
		}
		return metadata.WriteValue(transaction, l.Key, stored)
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
