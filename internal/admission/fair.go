package admission

import (
	"container/heap"
	"container/list"
	"maps"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/eventloop"
)

// flowID identifies the calls that share one FIFO queue and one fair share.
type flowID struct {
	accessKeyID string
	operation   int
}

type flow struct {
	// startTag is the virtual time at which the flow's next call is due.
	startTag float64
	waiters  list.List // of *waiter
	// heapIndex is valid while waiters is not empty.
	heapIndex int
	// meanCost is a moving average over the flow's finished calls, or 0. It needs no lock.
	meanCost atomic.Int64
}

// waiter is a call in a fairQueue.
type waiter struct {
	ticket *Ticket
	flow   *flow
	// element is nil once the waiter has left the queue.
	element     *list.Element
	enqueueTime time.Time
	// total is the cost that a bulk call waits to reserve.
	total      int64
	isAdmitted bool
	// If task is nil, the call waits for dequeued. Otherwise it parks until isDone.
	dequeued eventloop.Event
	task     *eventloop.Task
	isDone   atomic.Bool
	// nextQueue, unless it is nil, takes over the waiter once that has a slot. The call then wakes only once.
	nextQueue *LoopQueue
}

func (w *waiter) wakeCall() {
	switch nextQueue := w.nextQueue; {
	case nextQueue != nil && w.isAdmitted:
		w.ticket.slotFlow, w.ticket.slotCount, w.nextQueue, w.isAdmitted = w.flow, 1, nil, false
		nextQueue.pushWaiter(w)
	case w.task != nil:
		w.isDone.Store(true)
		w.task.Wake()
	default:
		w.dequeued.Set()
	}
}

// fairQueue is start-time fair queueing (Goyal, Vin and Cheng, 1996): flows that have waiters
// get equal charges, and an idle flow saves up no credit. Its user locks it.
type fairQueue struct {
	// virtualTime is at least the startTag of every call that has started, and never decreases.
	virtualTime float64
	flows       map[flowID]*flow
	backlogged  flowHeap
	waiterCount int
}

func (q *fairQueue) getFlow(id flowID) *flow {
	found := q.flows[id]
	if found == nil {
		if q.flows == nil {
			q.flows = map[flowID]*flow{}
		}
		found = new(flow)
		q.flows[id] = found
	}
	if found.waiters.Len() == 0 {
		found.startTag = max(found.startTag, q.virtualTime)
	}
	return found
}

func (q *fairQueue) pushWaiter(queued *waiter) {
	queued.flow = q.getFlow(queued.ticket.flowID)
	queued.element = queued.flow.waiters.PushBack(queued)
	q.waiterCount++
	if queued.flow.waiters.Len() == 1 {
		heap.Push(&q.backlogged, queued.flow)
	}
}

// peekWaiter returns the waiter that is due first. The queue must not be empty.
func (q *fairQueue) peekWaiter() *waiter { return q.backlogged[0].waiters.Front().Value.(*waiter) }

// admitWaiter wakes the result of peekWaiter, which the caller has charged or will charge.
func (q *fairQueue) admitWaiter(first *waiter, startTag float64) {
	q.virtualTime = max(q.virtualTime, startTag)
	first.isAdmitted = true
	q.removeWaiter(first)
}

// removeWaiter wakes queued. It does nothing if queued has already left.
func (q *fairQueue) removeWaiter(queued *waiter) {
	if queued.element == nil {
		return
	}
	queued.flow.waiters.Remove(queued.element)
	queued.element = nil
	q.waiterCount--
	if queued.flow.waiters.Len() == 0 {
		heap.Remove(&q.backlogged, queued.flow.heapIndex)
	}
	queued.wakeCall()
}

// chargeFlow delays the later calls of charged. A negative amount is a refund.
func (q *fairQueue) chargeFlow(charged *flow, amount float64) {
	charged.startTag += amount
	if charged.waiters.Len() > 0 {
		heap.Fix(&q.backlogged, charged.heapIndex)
	}
}

// admitFirstCall admits the call that is due first, before its cost is known. It charges
// the mean cost of the call's flow, by the weight of its kind, and returns the waiter and that cost.
// A cost above maxModerateCost is the concern of bulkQueue.
func (q *fairQueue) admitFirstCall() (first *waiter, cost int64) {
	first = q.peekWaiter()
	startTag := first.flow.startTag
	cost = callOverheadCost + min(max(first.flow.meanCost.Load(), first.ticket.spent.Load()), maxModerateCost)
	q.chargeFlow(first.flow, float64(cost)/kindWeights[first.ticket.kind])
	q.admitWaiter(first, startTag)
	return first, cost
}

// recordCost updates meanCost. Concurrent updates may lose a sample. f may be nil.
func (f *flow) recordCost(cost int64) {
	if f != nil {
		mean := f.meanCost.Load()
		f.meanCost.Store(mean + (cost-mean)/8)
	}
}

// expireWaiters removes the waiters that were enqueued at or before cutoff, and the idle flows.
func (q *fairQueue) expireWaiters(cutoff time.Time) {
	for _, checked := range q.flows {
		for checked.waiters.Len() > 0 && !checked.waiters.Front().Value.(*waiter).enqueueTime.After(cutoff) {
			q.removeWaiter(checked.waiters.Front().Value.(*waiter))
		}
	}
	q.removeIdleFlows(q.waiterCount == 0)
}

// removeIdleFlows keeps the flows that are ahead of virtualTime, unless it forgivesDebts.
func (q *fairQueue) removeIdleFlows(forgivesDebts bool) {
	maps.DeleteFunc(q.flows, func(_ flowID, checked *flow) bool {
		return checked.waiters.Len() == 0 && (forgivesDebts || checked.startTag <= q.virtualTime)
	})
}

// flowHeap orders the flows that have waiters by startTag.
type flowHeap []*flow

func (h *flowHeap) Len() int           { return len(*h) }
func (h *flowHeap) Less(i, j int) bool { return (*h)[i].startTag < (*h)[j].startTag }

func (h *flowHeap) Swap(i, j int) {
	flows := *h
	flows[i], flows[j] = flows[j], flows[i]
	flows[i].heapIndex, flows[j].heapIndex = i, j
}

func (h *flowHeap) Push(element any) {
	element.(*flow).heapIndex = len(*h)
	*h = append(*h, element.(*flow))
}

func (h *flowHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
