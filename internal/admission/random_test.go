package admission

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// runRandomStep ignores a refusal, as a call does that must settle an unknown commit.
func runRandomStep(ticket *Ticket, random *rand.Rand) {
	cost, delay := random.IntN(1<<(10+random.IntN(13))), time.Duration(random.IntN(50))*time.Millisecond
	switch random.IntN(6) {
	case 0:
		_ = Spend(ticket, cost)
	case 1:
		_ = ReserveOrWait(ticket, cost, 0)
	case 2:
		_ = MarkBatch(ticket)
	case 3:
		LimitDelay(ticket, delay)
	case 4:
		if leave, err := EnterBulkhead(ticket); err == nil {
			defer leave()
		}
		eventloop.Sleep(ticket, 10*delay)
	default:
		eventloop.Sleep(ticket, delay)
	}
}

func (s *simulatedLoop) runRandomCall(task *eventloop.Task, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(random.IntN(2000))*time.Millisecond)
	defer cancel()
	ticket, kind := new(Ticket), Kind(random.IntN(int(kindCount)))
	ticket.Open(s.gate, Caller{Priority: Priority(random.IntN(int(priorityJob)))}, task)
	defer ticket.Release()
	ticket.SetOperation(int(kind), kind)
	ticket.SetLoopQueue(s.queue, time.Duration(random.IntN(2))*maxLoopDelay)
	if ticket.Start(ctx, time.Now(), random.IntN(20) == 0) == nil {
		for range random.IntN(6) {
			runRandomStep(ticket, random)
		}
	}
	ticket.Finish(true, OutcomeSuccess, random.IntN(2*SmallCallCost), time.Now())
}

func TestRandomCallsEndAndReleaseEverything(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			node := startSimulatedLoop(t, Config{MaxSmallCalls: 1 << (2 * seed), MaxBulkBytes: 8 * mebibyte})
			var running sync.WaitGroup
			for index := range uint64(1000) {
				running.Add(1)
				node.loop.StartTask(eventloop.PriorityNormal, func(task *eventloop.Task) {
					defer running.Done()
					node.runRandomCall(task, rand.New(rand.NewPCG(seed, index)))
				})
				time.Sleep(2 * time.Millisecond)
			}
			running.Wait()
			synctest.Wait()
			gate := node.gate
			gate.mutex.Lock()
			defer gate.mutex.Unlock()
			laminatest.RequireEqual(t, "state at the end", []int64{
				gate.heldBytes, gate.waitingBytes, int64(gate.runningCount), gate.slots.takenCount.Load(),
				gate.slots.waitingCount.Load(), gate.bulkhead.takenCount.Load(), gate.bulkhead.waitingCount.Load(),
				gate.bulkhead.waitingBytes.Load(),
			}, make([]int64, 8))
			laminatest.RequireEqual(t, "isActive of the loop's queue", node.queue.isActive.Load(), false)
		})
	}
}
