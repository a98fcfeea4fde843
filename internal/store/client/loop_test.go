package client_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

func TestTasksStayOnTheLoopThroughAFailover(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 6}, func(t *testing.T, f *fixture) {
		loop := f.client.(*store.Connection).Transport.GetLoop()
		var calls sync.WaitGroup
		for i := range 40 {
			calls.Add(1)
			loop.Go(f.newContext(10*time.Second), eventloop.PriorityNormal, func(ctx context.Context) {
				defer calls.Done()
				for j := range 10 {
					key := fmt.Append(nil, i, j)
					writeErr := kv.RunTransaction(ctx, f.client, kv.PriorityDefault, func(transaction *kv.Transaction) error {
						transaction.Write(kv.Set(key, key))
						return nil
					})
					var values [][]byte
					readErr := kv.ReadSnapshot(ctx, f.client, func(snapshot *kv.Snapshot) (err error) {
						values, err = snapshot.Get(ctx, [][]byte{key})
						return err
					})
					if writeErr != nil || readErr != nil || string(values[0]) != string(key) {
						t.Errorf("key %q has values %q; errors %v and %v", key, values, writeErr, readErr)
					}
				}
			})
		}
		time.Sleep(20 * time.Millisecond)
		f.leader.Crash()
		calls.Wait()
		if statistics := loop.GetStatistics(); statistics.DetachCount != 0 || statistics.StallCount != 0 {
			t.Errorf("statistics = %+v, expected no detachment and no stall", statistics)
		}
	})
}
