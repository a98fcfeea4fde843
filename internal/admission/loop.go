package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/calltrace"
	"github.com/beacon-ledger/lamina/internal/eventloop"
)

const (
	// A loop has a backlog if a request has waited maxLoopDelay to be read.
	maxLoopDelay = 5 * time.Millisecond
	// roundCost is what a loop with a backlog starts at once. It takes a few milliseconds.
	roundCost = 1 << 20
	// A loop can be 90% busy well below its capacity, because its batches grow.
	saturatedBusyShare = 0.97
)

// LoopQueue replaces the FIFO order of an event loop's backlog by a fair one. Parsing a request
// is cheap, so the backlog moves here, and calls start in rounds. The next round starts when the
// loop has run the previous one and the jobs that were queued meanwhile, so it never idles.
type LoopQueue struct {
	loop     *eventloop.Loop
	roundJob *eventloop.Job
	// isActive means that a round is running or scheduled. It is true while any call waits.
	isActive atomic.Bool

	mutex sync.Mutex
	calls fairQueue
	// unresumedCount counts the calls of the current round that have not run yet.
	unresumedCount int
	// delay is the longest wait of a call of the current round, for its slot and its turn.
	delay time.Duration
}

// NewLoopQueue returns the queue for the calls of loop. It must precede Run.
func (g *Gate) NewLoopQueue(loop *eventloop.Loop) *LoopQueue {
	q := &LoopQueue{loop: loop}
	q.roundJob = loop.NewJob(eventloop.PriorityLow, q.startRound)
	g.loopQueues = append(g.loopQueues, q)
	return q
}

// SetLoopQueue makes Start wait in queue if its loop has a backlog. The call's request has waited loopDelay to be read.
func (t *Ticket) SetLoopQueue(queue *LoopQueue, loopDelay time.Duration) {
	if !t.Task.IsDetached() {
		t.loopQueue, t.wasReadLate = queue, loopDelay >= maxLoopDelay
	}
}

func (q *LoopQueue) pushWaiter(queued *waiter) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.calls.pushWaiter(queued)
	if !q.isActive.Swap(true) {
		q.roundJob.Schedule()
	}
}

// waitForTurn first waits for a slot, unless t has one. Gate.Run ends a wait that is too long.
//
// A call that has waited for a slot always takes a turn. Otherwise the calls that end would
// start those, and keep the loop from reading the new requests that should pass them.
func (q *LoopQueue) waitForTurn(t *Ticket, startTime time.Time) (isAdmitted bool) {
	if t.slotCount > 0 && !t.wasReadLate && !q.isActive.Load() {
		return true
	}
	timer := t.Trace.StartTimer()
	defer timer.EndPhase(calltrace.Admission, "")
	queued := &waiter{ticket: t, task: t.Task, enqueueTime: startTime}
	if t.slotCount > 0 {
		q.pushWaiter(queued)
	} else {
		queued.nextQueue = q
		t.gate.slots.pushWaiter(queued)
	}
	for !queued.isDone.Load() {
		t.Task.Park()
	}
	if !queued.isAdmitted {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	t.loopFlow = queued.flow
	q.unresumedCount--
	if q.unresumedCount == 0 {
		q.roundJob.Schedule()
	}
	return true
}

func (q *LoopQueue) startRound() {
	now := time.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.delay = 0
	q.isActive.Store(q.calls.waiterCount > 0)
	for startedCost := int64(0); startedCost < roundCost && q.calls.waiterCount > 0; q.unresumedCount++ {
		first, cost := q.calls.admitFirstCall()
		startedCost, q.delay = startedCost+cost, max(q.delay, now.Sub(first.enqueueTime))
	}
}

// GetDelay returns how long the calls wait for the loop's CPU time.
// They wait for the store instead if the loop has idle time.
func (q *LoopQueue) GetDelay() time.Duration {
	if q.loop.GetBusyShare() < saturatedBusyShare {
		return 0
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.delay
}

func (q *LoopQueue) expireWaiters(cutoff time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.calls.expireWaiters(cutoff)
}
