package admission

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

// runGroup runs work as one group of a write queue.
func runGroup(gate *Gate, work func(context.Context) error) error {
	ticket, release := StartGroup(context.Background(), gate)
	defer release()
	return work(ticket)
}

func TestGroupWaitsForMemoryWhileFurtherCallsAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{MaxBulkBytes: 32 * mebibyte})
		var running sync.WaitGroup
		for range 600 {
			running.Go(func() { _ = runCall(gate, Caller{}, spendFor(4*mebibyte, 100*time.Millisecond)) })
			synctest.Wait()
		}
		laminatest.RequireEqual(t, "error of a further call", runCall(gate, Caller{}, spendFor(4*mebibyte, 0)), ErrRefused)
		if err := runGroup(gate, spendFor(16*mebibyte, 0)); err != nil {
			t.Errorf("the group returned %v, expected it to wait for the running calls", err)
		}
		running.Wait()
	})
}

// The groups of all queues together always need more than the node's memory.
func TestGroupsAndCallsDoNotStarveEachOther(t *testing.T) {
	for _, test := range []struct{ queueCount, groupCost int }{{2, 136 * mebibyte}, {2, 300 * mebibyte}, {20, 16 * mebibyte}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const duration, groupTime = 5 * time.Second, 100 * time.Millisecond
				gate := NewGate(Config{})
				var running sync.WaitGroup
				var groups, pages callSeries
				for i := range test.queueCount {
					repeatUntil(&running, time.Now().Add(duration), 1, func() {
						start := time.Now()
						groups.recordCall(start, runGroup(gate, spendFor(test.groupCost, groupTime+time.Duration(i)*time.Millisecond)))
					})
				}
				pages.startCalls(&running, 100, duration, func() error {
					return runCall(gate, Caller{}, spendFor(4*mebibyte, 10*time.Millisecond))
				})
				running.Wait()
				pages.requireServed(t, 3*groupTime)
				groups.requireServed(t, 4*groupTime)
				laminatest.RequireEqual(t, "bytes at the end", []int64{gate.heldBytes, gate.groupBytes}, make([]int64, 2))
			})
		})
	}
}
