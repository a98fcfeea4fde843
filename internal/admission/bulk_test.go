package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

const mebibyte = 1 << 20

func TestBulkCallsStayWithinTheirMemoryAndSmallCallsNeverWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{MaxBulkBytes: 64 * mebibyte, MaxSmallCalls: 1})
		var usedBytes, completedCount atomic.Int64
		var running sync.WaitGroup
		for range 500 {
			running.Go(func() {
				err := runCall(gate, Caller{}, func(ctx context.Context) error {
					for step := 1; step <= 3; step++ {
						if err := Prepay(ctx, mebibyte); err != nil {
							return err
						}
						if used := usedBytes.Add(mebibyte); used > 64*mebibyte {
							t.Errorf("%d bytes are in use", used)
						}
						defer usedBytes.Add(-mebibyte)
						time.Sleep(100 * time.Millisecond)
					}
					completedCount.Add(1)
					return nil
				})
				if err != nil && !errors.Is(err, kv.ErrOverloaded) {
					t.Error(err)
				}
			})
			synctest.Wait() // The call has left the only small slot.
		}
		start := time.Now()
		laminatest.RequireNoError(t, runCall(gate, Caller{}, spendFor(SmallCallCost, 0)))
		laminatest.RequireEqual(t, "wait of the small call", time.Since(start), 0)
		running.Wait()
		if count := completedCount.Load(); count < 100 || count == 500 {
			t.Errorf("%d of 500 calls completed, expected progress and refusals", count)
		}
		laminatest.RequireEqual(t, "state at the end", []int64{gate.heldBytes, gate.waitingBytes, int64(gate.runningCount), gate.slots.takenCount.Load()}, make([]int64, 4))
	})
}

func TestMemoryGoesToHighPriorityAndThenToTheCheapest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, order := NewGate(Config{MaxBulkBytes: mebibyte}), make(chan string, 5)
		var running sync.WaitGroup
		for _, call := range []struct {
			name     string
			priority Priority
			cost     int
		}{
			{"larger than the budget", PriorityNormal, 9 * mebibyte}, {"low", PriorityLow, 1}, {"large", PriorityNormal, mebibyte},
			{"moderate", PriorityNormal, maxModerateCost}, {"high", PriorityHigh, mebibyte},
		} {
			running.Go(func() {
				laminatest.RequireNoError(t, runCall(gate, Caller{Priority: call.priority}, spendFor(call.cost, 100*time.Millisecond)))
				order <- call.name
			})
			synctest.Wait()
		}
		running.Wait()
		laminatest.RequireEqual(t, "order", []string{<-order, <-order, <-order, <-order, <-order}, []string{"larger than the budget", "high", "moderate", "large", "low"})
	})
}

func TestUnsentResponseHoldsMemoryUntilItsRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{MaxBulkBytes: mebibyte})
		unsent := new(Ticket)
		unsent.Open(gate, Caller{}, nil)
		unsent.Finish(true, OutcomeSuccess, mebibyte, time.Now())
		laminatest.RequireEqual(t, "error", runCall(gate, Caller{}, spendFor(mebibyte, 0)), ErrRefused)
		unsent.Release()
		laminatest.RequireNoError(t, runCall(gate, Caller{}, spendFor(mebibyte, 0)))
	})
}

func TestMemoryIsSharedFairlyAmongAccessKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workTime = 10 * time.Millisecond
		gate := startGate(t, Config{MaxBulkBytes: 16 * mebibyte})
		var running sync.WaitGroup
		var exports callSeries
		repeatUntil(&running, time.Now().Add(2*time.Second), 100, func() {
			_ = runCall(gate, Caller{AccessKeyID: "flood"}, spendFor(8*mebibyte, workTime))
		})
		exports.startCalls(&running, 20, 2*time.Second, func() error {
			return runCall(gate, Caller{AccessKeyID: "export"}, spendFor(8*mebibyte, workTime))
		})
		running.Wait()
		exports.requireServed(t, 3*workTime)
	})
}

func TestJobsRunWhileCallsWaitForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 5 * time.Second
		gate, start := startGate(t, Config{MaxBulkBytes: 16 * mebibyte}), time.Now()
		var running sync.WaitGroup
		repeatUntil(&running, start.Add(duration), 20, func() {
			laminatest.RequireNoError(t, runCall(gate, Caller{}, spendFor(mebibyte, 10*time.Millisecond)))
		})
		synctest.Wait()
		laminatest.RequireNoError(t, Pace(WithGate(t.Context(), gate), mebibyte))
		laminatest.RequireEqual(t, "wait of the job", time.Since(start), 0)
		laminatest.RequireEqual(t, "IsShortOfMemory", gate.IsShortOfMemory(), true)
		running.Wait()
		laminatest.RequireEqual(t, "heldBytes at the end", gate.heldBytes, 0)
	})
}
