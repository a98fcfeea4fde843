package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/eventloop"
)

// simulatedLoop is an event loop whose calls take simulated CPU time.
type simulatedLoop struct {
	gate  *Gate
	loop  *eventloop.Loop
	queue *LoopQueue
}

const parseTime, readTime, paymentTime = 20 * time.Microsecond, 80 * time.Microsecond, 380 * time.Microsecond

func startSimulatedLoop(t *testing.T, config Config) *simulatedLoop {
	s := &simulatedLoop{gate: NewGate(config), loop: eventloop.NewPortable()}
	s.queue = s.gate.NewLoopQueue(s.loop)
	go s.gate.Run(t.Context())
	t.Cleanup(s.loop.Close)
	return s
}

func (s *simulatedLoop) sendCall(kind Kind, cost int, cpuTime time.Duration) error {
	result := make(chan error, 1)
	s.loop.StartTask(eventloop.PriorityLow, func(task *eventloop.Task) {
		time.Sleep(parseTime)
		ticket := new(Ticket)
		ticket.Open(s.gate, Caller{}, task)
		ticket.SetOperation(int(kind), kind)
		delay := task.GetQueueDelay()
		// A connection's task resumes at PriorityNormal once it has its request.
		s.loop.StartTask(eventloop.PriorityNormal, func(task *eventloop.Task) {
			ticket.Task = task
			ticket.SetLoopQueue(s.queue, delay)
			err := ticket.Start(context.Background(), time.Now(), false)
			if err == nil {
				err = spendFor(cost, cpuTime)(ticket)
			}
			ticket.Finish(true, OutcomeSuccess, 0, time.Now())
			ticket.Release()
			result <- err
		})
	})
	return <-result
}

// In FIFO order, each payment would wait 200 ms behind the 2,000 reads.
func TestPaymentsPassAFloodOfReadsAndTheLoopStaysBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 2 * time.Second
		node, start := startSimulatedLoop(t, Config{MaxSmallCalls: slotsPerThread}), time.Now()
		var running sync.WaitGroup
		var reads, payments callSeries
		repeatUntil(&running, start.Add(duration), 2000, func() {
			reads.recordCall(time.Now(), node.sendCall(KindRead, KeyReadCost, readTime))
		})
		time.Sleep(100 * time.Millisecond)
		payments.startCalls(&running, 1000, duration/2, func() error {
			return node.sendCall(KindWrite, slotCost, paymentTime)
		})
		running.Wait()
		payments.requireServed(t, 70*time.Millisecond)
		reads.requireServed(t, time.Second)
		usedTime := time.Duration(reads.successCount)*(parseTime+readTime) +
			time.Duration(payments.successCount)*(parseTime+paymentTime)
		if elapsed := time.Since(start); usedTime != elapsed {
			t.Errorf("the calls used %v of %v, expected no idle time", usedTime, elapsed)
		}
	})
}

func TestCallThatGetsNoTurnIsRefusedBeforeItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = time.Second
		node := startSimulatedLoop(t, Config{RequestTimeout: timeout, MaxSmallCalls: 2000})
		var running sync.WaitGroup
		var reads callSeries
		for range 2000 {
			running.Go(func() { reads.recordCall(time.Now(), node.sendCall(KindRead, KeyReadCost, time.Millisecond)) })
		}
		running.Wait()
		last := reads.latencies[len(reads.latencies)-1]
		if reads.successCount < 500 || reads.successCount == 2000 || last > timeout {
			t.Errorf("%d of 2000 calls succeeded, and the last ended after %v, expected refusals within %v",
				reads.successCount, last, timeout)
		}
		if err := node.sendCall(KindRead, KeyReadCost, readTime); err != nil || node.queue.isActive.Load() {
			t.Errorf("the next call has the error %v, and isActive is %t", err, node.queue.isActive.Load())
		}
	})
}
