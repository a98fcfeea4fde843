package jobs_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const dataKey = "data"

// partitionedStore blocks a read of dataKey until its context ends.
type partitionedStore struct{ kv.Store }

func (s partitionedStore) Get(ctx context.Context, version kv.Version, keys [][]byte) ([][]byte, error) {
	if string(keys[0]) != dataKey {
		return s.Store.Get(ctx, version, keys)
	}
	<-ctx.Done()
	return nil, kv.ErrUnavailable
}

func TestJobOutlastsAnUnreadableRangeAndPassesToANodeThatReadsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLimitFixture(t)
		var nodes sync.WaitGroup
		defer nodes.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		startNode := func(store kv.Store) {
			pool := jobs.NewPool(jobs.Config[int]{
				Store: jobs.LimitReadDuration(store, nil), Prefix: []byte("j"), Concurrency: 2, Logger: slog.New(slog.DiscardHandler),
				Work: func(ctx context.Context, lease *jobs.Lease[int]) error {
					return lease.Finish(ctx, func(transaction *kv.Transaction) error {
						_, err := transaction.Get(ctx, []byte(dataKey))
						return err
					})
				},
				Fail: func(_ context.Context, _ *jobs.Lease[int], cause error) error {
					t.Errorf("the job failed with %v, expected retries", cause)
					return cause
				},
			})
			nodes.Go(func() { pool.Run(ctx) })
		}
		startNode(partitionedStore{f.model})
		time.Sleep(10 * time.Minute)
		startNode(f.model.NewClient())
		time.Sleep(time.Minute)
		if rows := f.model.ListRows(kv.PrefixRange([]byte("j"))); len(rows) != 0 {
			t.Errorf("%d jobs remain, expected 0", len(rows))
		}
	})
}
