package jobs_test

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

// Each job counts to stepCount, and adds each step to a total in the same transaction.
func TestStepsCommitOnceWhileOwnersChange(t *testing.T) {
	const jobCount, stepCount = 5, 12
	synctest.Test(t, func(t *testing.T) {
		store, totalKey := kvtest.NewModel(), []byte("total")
		err := jobs.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) (err error) {
			for i := range byte(jobCount) {
				err = errors.Join(err, jobs.Add(transaction, []byte{'j', i}, 0))
			}
			return errors.Join(err, metadata.WriteValue(transaction, totalKey, 0))
		})
		if err != nil {
			t.Fatal(err)
		}
		work := func(ctx context.Context, lease *jobs.Lease[int]) error {
			addStep := func(transaction *kv.Transaction) error {
				total, err := metadata.ReadValue[int](ctx, transaction, totalKey)
				if err != nil {
					return err
				}
				return metadata.WriteValue(transaction, totalKey, *total+1)
			}
			for wait.Sleep(ctx, time.Second) && lease.State+1 < stepCount {
				if err := lease.Save(ctx, lease.State+1, addStep); err != nil || lease.State == stepCount/2 {
					return errors.Join(err, errors.New("injected failure"))
				}
			}
			return lease.Finish(ctx, addStep)
		}
		var nodes sync.WaitGroup
		for _, lifetime := range []time.Duration{2500 * time.Millisecond, 9 * time.Second, 2 * time.Minute} {
			nodes.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), lifetime)
				defer cancel()
				jobs.NewPool(jobs.Config[int]{Store: store, Prefix: []byte("j"), Concurrency: 2, Logger: slog.New(slog.DiscardHandler), Work: work}).Run(ctx)
			})
		}
		nodes.Wait()
		err = jobs.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			values, err := metadata.ReadValues[int](t.Context(), transaction, kv.RangeRead{Range: kv.Range{End: kv.MaxKey}})
			if err == nil && (len(values) != 1 || *values[0] != jobCount*stepCount) {
				t.Errorf("the store has %d rows and the total %d; expected only a total of %d", len(values), *values[0], jobCount*stepCount)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}

func TestFormerOwnerSavesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewModel()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		replaceJob := func() error {
			return jobs.RunTransaction(ctx, store, kv.PriorityDefault, func(transaction *kv.Transaction) error { return jobs.Add(transaction, []byte("j"), 0) })
		}
		err := replaceJob()
		work := func(ctx context.Context, lease *jobs.Lease[int]) error {
			defer cancel()
			err = errors.Join(err, replaceJob(), lease.Save(ctx, 1, nil))
			return nil
		}
		jobs.NewPool(jobs.Config[int]{Store: store, Prefix: []byte("j"), Concurrency: 1, Logger: slog.New(slog.DiscardHandler), Work: work}).Run(ctx)
		if !errors.Is(err, jobs.ErrLeaseLost) {
			t.Errorf("Save returned %v, expected ErrLeaseLost", err)
		}
	})
}

// limitFixture has one job, whose first cause of failure it keeps.
type limitFixture struct {
	model    *kvtest.Model
	runCount int
	cause    error
}

func newLimitFixture(t *testing.T) *limitFixture {
	f := &limitFixture{model: kvtest.NewModel()}
	err := jobs.RunTransaction(t.Context(), f.model, kv.PriorityDefault, func(transaction *kv.Transaction) error { return jobs.Add(transaction, []byte("j"), 0) })
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// runNode runs a node for duration. work may cut it off from the store.
func (f *limitFixture) runNode(t *testing.T, duration time.Duration, work func(context.Context, *jobs.Lease[int], *kvtest.FaultStore) error) {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	store := kvtest.NewFaultStore(f.model)
	jobs.NewPool(jobs.Config[int]{
		Store: store, Prefix: []byte("j"), Concurrency: 1, Logger: slog.New(slog.DiscardHandler),
		Work: func(ctx context.Context, lease *jobs.Lease[int]) error {
			f.runCount++
			return work(ctx, lease, store)
		},
		Fail: func(ctx context.Context, lease *jobs.Lease[int], cause error) error {
			f.cause = cause
			return lease.Finish(ctx, func(*kv.Transaction) error { return nil })
		},
	}).Run(ctx)
}

func TestJobFailsAfterFiveCrashesWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const progressCount = 7
		f := newLimitFixture(t)
		for range 20 {
			f.runNode(t, 10*time.Second, func(ctx context.Context, lease *jobs.Lease[int], store *kvtest.FaultStore) error {
				defer store.SetError(kv.ErrUnavailable)
				if lease.State < progressCount {
					return lease.Save(ctx, lease.State+1, nil)
				}
				return nil
			})
		}
		if expected := progressCount + 4; f.runCount != expected || !errors.Is(f.cause, jobs.ErrTooManyCrashes) {
			t.Errorf("the job ran %d times and failed with %v; expected %d runs and ErrTooManyCrashes", f.runCount, f.cause, expected)
		}
	})
}

func TestOnlyLongFailuresOutsideTheStoreFailAJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, denied := newLimitFixture(t), errors.New("access denied")
		f.runNode(t, 10*time.Minute, func(_ context.Context, _ *jobs.Lease[int], store *kvtest.FaultStore) error {
			store.SetError(kv.ErrUnavailable)
			time.AfterFunc(10*time.Second, func() { store.SetError(nil) })
			return kv.ErrUnavailable
		})
		deny := func(context.Context, *jobs.Lease[int], *kvtest.FaultStore) error { return denied }
		f.runNode(t, 4*time.Minute, deny)
		if f.cause != nil {
			t.Fatalf("the job failed with %v after outages of the store and 4 minutes of other errors", f.cause)
		}
		f.runNode(t, 2*time.Minute, deny)
		if !errors.Is(f.cause, denied) {
			t.Errorf("after 6 minutes the cause is %v, expected %v", f.cause, denied)
		}
	})
}
