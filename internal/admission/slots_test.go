package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestSmallCallsWaitInOrderAndAreRefusedOnlyAfterThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, results := startGate(t, Config{MaxSmallCalls: 1}), make([]error, 6)
		var running sync.WaitGroup
		for index := range results {
			running.Go(func() { results[index] = runCall(gate, Caller{}, spendFor(1, 220*time.Millisecond)) })
			synctest.Wait()
		}
		running.Wait()
		laminatest.RequireEqual(t, "results", results, []error{nil, nil, nil, nil, ErrRefused, ErrRefused})
	})
}

func TestCallThatEndsInTheQueueLeavesNoSlotTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := &NewGate(Config{MaxSmallCalls: 1}).slots
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		laminatest.RequireEqual(t, "results", []bool{slots.tryAcquireSlot(), slots.waitForSlot(ctx, new(Ticket)) != nil}, []bool{true, false})
		slots.addSlots(-1)
		laminatest.RequireEqual(t, "counts", []int64{slots.takenCount.Load(), slots.waitingCount.Load()}, []int64{0, 0})
	})
}

func TestOverloadedStoreLowersTheConcurrencyAndFullStoreDoesNot(t *testing.T) {
	for share, expected := range map[float64]int64{1: 400, 0.5: 100, 0.05: minSlotCount, 0: 400} {
		synctest.Test(t, func(t *testing.T) {
			gate := startGate(t, Config{MaxSmallCalls: 400, GetStoreShare: func() float64 { return share }})
			time.Sleep(2 * controlInterval)
			var running sync.WaitGroup
			for range 500 {
				running.Go(func() { laminatest.RequireNoError(t, runCall(gate, Caller{}, spendFor(1, time.Millisecond))) })
			}
			synctest.Wait()
			laminatest.RequireEqual(t, "running calls", gate.slots.takenCount.Load(), expected)
			running.Wait()
		})
	}
}

func TestModerateCallsTakeSlotsByTheirCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{MaxSmallCalls: 40})
		var running sync.WaitGroup
		for range 10 {
			running.Go(func() { laminatest.RequireNoError(t, runCall(gate, Caller{}, spendFor(10*slotCost, time.Second))) })
			synctest.Wait()
		}
		laminatest.RequireEqual(t, "waiting calls", gate.slots.waitingCount.Load(), 6)
		running.Wait()
		laminatest.RequireEqual(t, "slots in use", gate.slots.takenCount.Load(), 0)
	})
}

// The store serves 4,000 calls a second. The reads alone are twice that.
func TestPaymentsGetSlotsBesideAFloodOfReadsWithTheirAccessKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration, storeLatency = 3 * time.Second, 10 * time.Millisecond
		gate := startGate(t, Config{MaxSmallCalls: 40})
		var running sync.WaitGroup
		var reads, payments callSeries
		reads.startCalls(&running, 8000, duration, func() error {
			return runOperation(gate, Caller{}, KindRead, spendFor(KeyReadCost, storeLatency))
		})
		payments.startCalls(&running, 1000, duration, func() error {
			return runOperation(gate, Caller{}, KindWrite, spendFor(slotCost, storeLatency))
		})
		running.Wait()
		payments.requireServed(t, 5*storeLatency)
		if reads.successCount < 9000 {
			t.Errorf("%d reads succeeded, expected the remaining capacity of 9000", reads.successCount)
		}
	})
}

func TestHandshakesStayWithinTheirShareOfTheCPU(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handshakeCost, duration = 2 * time.Millisecond, 2 * time.Second
		var load atomic.Pointer[CPULoad]
		gate := startGate(t, Config{MeasureCPULoad: func() CPULoad { return *load.Load() }})
		for next, expected := range map[CPULoad]float64{
			{}: maxConnectionShare, {IsSaturated: true}: minConnectionShare, {LoopThreadCount: 0.5 * float64(gate.threadCount)}: maxConnectionShare / 2,
		} {
			load.Store(&next)
			time.Sleep(10 * time.Second)
			var used time.Duration
			for start := time.Now(); time.Since(start) < duration && gate.WaitToAccept(t.Context()); used += handshakeCost {
				gate.RecordHandshake(handshakeCost)
			}
			if share := used.Seconds() / duration.Seconds() / float64(gate.threadCount); share < 0.9*expected || share > 1.1*expected {
				t.Errorf("handshakes took %.3f of the CPU, expected %.3f", share, expected)
			}
		}
	})
}

func TestHandshakesThatCostMoreThanTheEstimateStayWithinTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handshakeCost, handshakeCount = 4 * initialHandshakeCost, 20
		gate := NewGate(Config{UsesTLS: true})
		gate.threadCount, gate.connections.share = 1, minConnectionShare
		start := time.Now()
		for count := 0; gate.WaitToAccept(t.Context()) && count < handshakeCount; count++ {
			gate.RecordHandshake(handshakeCost)
		}
		budget := time.Duration(minConnectionShare * float64(time.Since(start)+acceptBurst))
		laminatest.RequireEqual(t, "budget", budget.Round(time.Microsecond), handshakeCount*(acceptCost+handshakeCost))
	})
}

func TestShortQueuesLowerTheHandshakeBudgetOnlyWithoutSpareCPU(t *testing.T) {
	const threadCount = 4
	for usedThreadCount, expected := range map[float64]float64{2: maxConnectionShare, threadCount: minConnectionShare} {
		budget := connectionBudget{share: maxConnectionShare}
		for index := range 40 {
			budget.adjustShare(CPULoad{ProcessThreadCount: usedThreadCount, IsSaturated: index%4 > 0}, threadCount)
		}
		laminatest.RequireEqual(t, "share", budget.share, expected)
	}
}

// Each handshake takes ten times its estimate, as it does if other processes use the cores.
func TestConcurrentHandshakesAreBoundedAndDelayAccepts(t *testing.T) {
	for threadCount, expectedCount := range map[int]int64{1: 1, 2: 1, 10: 8} {
		synctest.Test(t, func(t *testing.T) {
			gate := NewGate(Config{})
			gate.threadCount = threadCount
			gate.connections.initialize(threadCount, true)
			var running sync.WaitGroup
			var openCount, computingCount atomic.Int64
			for range 100 {
				gate.WaitToAccept(t.Context())
				openCount.Add(1)
				running.Go(func() {
					gate.AcquireHandshakePermit()
					computingCount.Add(1)
					time.Sleep(10 * initialHandshakeCost)
					computingCount.Add(-1)
					openCount.Add(-1)
					gate.ReleaseHandshakePermit()
				})
				synctest.Wait()
				if computingCount.Load() > expectedCount || openCount.Load() > expectedCount+1 {
					t.Errorf("%d of %d handshakes compute with threadCount %d, expected at most %d of %d",
						computingCount.Load(), openCount.Load(), threadCount, expectedCount, expectedCount+1)
				}
			}
			running.Wait()
		})
	}
}
