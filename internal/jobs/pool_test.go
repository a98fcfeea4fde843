package jobs_test

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/wait"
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
			return errors.Join(err, catalog.WriteValue(transaction, totalKey, 0))
		})
		if err != nil {
			t.Fatal(err)
		}
		work := func(ctx context.Context, claim *jobs.Claim[int]) error {
			addStep := func(transaction *kv.Transaction) error {
				total, err := catalog.ReadValue[int](ctx, transaction, totalKey)
				if err != nil {
					return err
				}
				return catalog.WriteValue(transaction, totalKey, *total+1)
			}
			for wait.Sleep(ctx, time.Second) && claim.State+1 < stepCount {
				if err := claim.Save(ctx, claim.State+1, addStep); err != nil || claim.State == stepCount/2 {
					return errors.Join(err, errors.New("injected failure"))
				}
			}
			return claim.Finish(ctx, addStep)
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
			values, err := catalog.ReadValues[int](t.Context(), transaction, kv.RangeRead{Range: kv.Range{End: kv.MaxKey}})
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
