package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func readOverloadedRange(ctx context.Context) error {
	leave, err := EnterBulkhead(ctx)
	if err == nil {
		time.Sleep(time.Second)
		leave()
	}
	return err
}

func TestCallThatWaitsInTheBulkheadHasNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount = 2 * minBulkheadLimit
		gate := startGate(t, Config{MaxSmallCalls: slotCount})
		var running sync.WaitGroup
		var reads callSeries
		for range 3 * slotCount {
			running.Go(func() { reads.recordCall(time.Now(), runCall(gate, Caller{}, readOverloadedRange)) })
			synctest.Wait()
		}
		laminatest.RequireEqual(t, "slots in use", gate.slots.takenCount.Load(), minBulkheadLimit)
		laminatest.RequireNoError(t, runCall(gate, Caller{}, func(ctx context.Context) error {
			MarkCommitted(ctx) // Its reads must not be refused.
			return readOverloadedRange(ctx)
		}))
		running.Wait()
		laminatest.RequireEqual(t, "successful reads", reads.successCount, minBulkheadLimit)
		takenCounts := []int64{gate.slots.takenCount.Load(), gate.bulkhead.takenCount.Load()}
		laminatest.RequireEqual(t, "slots at the end", takenCounts, []int64{0, 0})
	})
}

func TestBriefStallOfStorageLeavesMostOfTheBulkhead(t *testing.T) {
	const slotCount = 4000
	queue := &NewGate(Config{MaxSmallCalls: slotCount}).bulkhead
	queue.addSlots(1)
	var limits []int64
	for _, overloadCount := range []int64{100, 100, 100, 100, 100} {
		queue.adjustLimit(overloadCount, slotCount)
		limits = append(limits, queue.limit.Load()/100)
	}
	laminatest.RequireEqual(t, "limits in hundreds", limits, []int64{14, 15, 16, 18, 20})
}

func TestCallsWithoutASlotHoldBoundedMemoryInTheBulkhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount, maxWaiterCount = 2 * minBulkheadLimit, 10
		gate := startGate(t, Config{MaxSmallCalls: slotCount, MaxBulkBytes: 8 * maxWaiterCount * SmallCallCost})
		var running sync.WaitGroup
		var startedCount atomic.Int64
		for range 10 * slotCount {
			running.Go(func() {
				_ = runCall(gate, Caller{}, func(ctx context.Context) error {
					startedCount.Add(1)
					return errors.Join(Spend(ctx, SmallCallCost), readOverloadedRange(ctx))
				})
			})
			synctest.Wait()
		}
		laminatest.RequireEqual(t, "calls that hold memory", startedCount.Load(), slotCount+maxWaiterCount)
		running.Wait()
		laminatest.RequireEqual(t, "slots at the end", gate.slots.takenCount.Load(), 0)
	})
}

// The bulk calls cost more than maxWaitingBytes, and the small ones outnumber the slots.
func TestBulkCallsInTheBulkheadDoNotMakeSmallCallsKeepTheirSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount, bulkCallCount, bulkCost = 2 * minBulkheadLimit, 9, 8 * mebibyte
		gate := startGate(t, Config{MaxSmallCalls: slotCount})
		var running sync.WaitGroup
		startCalls := func(callCount, cost int) {
			for range callCount {
				running.Go(func() {
					_ = runCall(gate, Caller{}, func(ctx context.Context) error {
						return errors.Join(Spend(ctx, cost), readOverloadedRange(ctx))
					})
				})
				synctest.Wait()
			}
		}
		startCalls(minBulkheadLimit, KeyReadCost)
		startCalls(bulkCallCount, bulkCost)
		startCalls(2*slotCount, KeyReadCost)
		start := time.Now()
		err := runCall(gate, Caller{}, spendFor(KeyReadCost, 0))
		waitDuration := time.Since(start)
		running.Wait()
		laminatest.RequireNoError(t, err)
		laminatest.RequireEqual(t, "wait of a call that reads no overloaded range", waitDuration, 0)
		laminatest.RequireEqual(t, "waitingBytes at the end", gate.bulkhead.waitingBytes.Load(), 0)
	})
}
