package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/calltrace"
)

// waiterOverhead is the memory of a waiting call besides its cost so far: its stack and buffers.
const waiterOverhead = 16 << 10

// bulkQueue starts bulk calls when there is memory, and batch work only within its flow's share.
//
// New calls may fill half of maxBytes. The other half lets running calls grow, and a call
// that runs alone may take all. Waiting calls hold at most a further quarter, and
// with waiting groups a half.
type bulkQueue struct {
	maxBytes int64

	mutex                   sync.Mutex
	heldBytes, waitingBytes int64
	// groupBytes is the part of heldBytes that groups hold.
	groupBytes int64
	// lentCount is the part of runningCount that waits for groups.
	runningCount, lentCount int
	classes                 [classCount]classQueue
	batch                   batchShare
	isShortOfMemory         bool
	refusalCount            atomic.Int64
}

type classQueue struct {
	fairQueue
	// While batch work is limited, a call of a batch class starts only if its startTag is at most maxStartTag.
	maxStartTag float64
}

// admitBulk waits until ticket, whose mutex the caller holds, may run with a total cost.
// Meanwhile it holds usedBytes, and no slot.
func (q *bulkQueue) admitBulk(ticket *Ticket, total, usedBytes int64, timeout time.Duration) (hasStarted bool) {
	ticket.class = ticket.chooseClass(total)
	queue, waiterBytes := &q.classes[ticket.class], usedBytes+waiterOverhead
	queued := &waiter{ticket: ticket, total: total}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if ticket.class.isBatch() {
		q.noteBatchUse()
	}
	queue.pushWaiter(queued)
	q.dispatch()
	maxWaitingBytes := q.maxBytes / 4
	if ticket.class == classGroup {
		maxWaitingBytes *= 2
	}
	if !queued.isAdmitted && q.waitingBytes+waiterBytes <= maxWaitingBytes {
		q.waitingBytes += waiterBytes
		q.mutex.Unlock()
		ticket.setSlotCount(0)
		ctx, cancel := context.WithTimeout(ticket, timeout)
		timer := ticket.Trace.StartTimer()
		queued.dequeued.Wait(ctx)
		timer.EndPhase(calltrace.Admission, "")
		cancel()
		q.mutex.Lock()
		q.waitingBytes -= waiterBytes
	}
	if !queued.isAdmitted {
		queue.removeWaiter(queued)
		q.dispatch()
	}
	return queued.isAdmitted
}

// dispatch starts the waiting calls that may run. The caller holds q.mutex.
func (q *bulkQueue) dispatch() { q.dispatchClasses(q.getClassOrder()) }

// dispatchClasses is dispatch for the classes in order.
func (q *bulkQueue) dispatchClasses(order *classOrder) {
	q.isShortOfMemory = false
	for _, index := range order {
		for queue := &q.classes[index]; queue.waiterCount > 0; {
			first := queue.peekWaiter()
			startTag := first.flow.startTag
			if index.isBatch() && q.batch.isLimited() && startTag > queue.maxStartTag {
				break
			}
			if index == classJob { // A job bounds its own memory, so calls that wait for memory do not delay it.
				first.ticket.reserved = first.total
			} else if q.isShortOfMemory || !q.tryReserve(first.ticket, first.total, q.getStartLimit(index)) {
				q.isShortOfMemory = true
				break
			}
			// A call may still grow, so until it ends it counts as at least a mean one.
			q.setCharge(first.ticket, max(first.total, first.flow.meanCost.Load()))
			q.runningCount++
			first.ticket.isBulk = true
			queue.admitWaiter(first, startTag)
		}
	}
}

// getStartLimit returns the memory that may be held once a call of a class has started.
func (q *bulkQueue) getStartLimit(starting class) int64 {
	switch {
	case starting == classGroup && q.runningCount <= q.lentCount:
		return q.heldBytes + q.maxBytes
	case q.runningCount == 0:
		return q.maxBytes
	case starting <= classHigh:
		return q.maxBytes * 3 / 4
	}
	return q.maxBytes / 2
}

// tryReserve raises ticket's reservation to total, if the memory held then stays within limit.
func (q *bulkQueue) tryReserve(ticket *Ticket, total, limit int64) bool {
	addedBytes := min(total, q.maxBytes) - ticket.heldBytes
	if addedBytes > 0 && q.heldBytes+addedBytes > limit {
		return false
	}
	q.addHeldBytes(ticket, addedBytes)
	ticket.reserved = total
	if callOverheadCost+total > ticket.chargedCost {
		q.setCharge(ticket, total)
	}
	return true
}

func (q *bulkQueue) addHeldBytes(ticket *Ticket, addedBytes int64) {
	q.heldBytes += addedBytes
	ticket.heldBytes += addedBytes
	if ticket.caller.Priority == priorityGroup {
		q.groupBytes += addedBytes
	}
}

// setCharge makes the charge of ticket's flow for it equal to cost, which may be a refund. It returns that flow.
func (q *bulkQueue) setCharge(ticket *Ticket, cost int64) *flow {
	queue, addedCost := &q.classes[ticket.class], float64(callOverheadCost+cost-ticket.chargedCost)
	if ticket.class.isBatch() {
		q.batch.startedCost += addedCost
	}
	charged := queue.getFlow(ticket.flowID)
	queue.chargeFlow(charged, addedCost)
	ticket.chargedCost = callOverheadCost + cost
	return charged
}

func (q *bulkQueue) growReservation(ticket *Ticket, total int64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.tryReserve(ticket, total, q.maxBytes)
}

func (q *bulkQueue) refuseUnless(isAdmitted bool) error {
	if isAdmitted {
		return nil
	}
	q.refusalCount.Add(1)
	return ErrRefused
}

// settleReservation ends ticket's execution, and leaves it retainedBytes, even above the limit.
func (q *bulkQueue) settleReservation(ticket *Ticket, retainedBytes int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if ticket.isBulk {
		ticket.isBulk = false
		q.runningCount--
		ticket.reserved = ticket.spent.Load()
		q.setCharge(ticket, ticket.reserved).recordCost(ticket.reserved)
		ticket.chargedCost = 0
	}
	// Memory that groups held above their share goes to the calls first.
	previousOrder := q.getClassOrder()
	q.addHeldBytes(ticket, retainedBytes-ticket.heldBytes)
	if previousOrder != q.getClassOrder() {
		q.dispatchClasses(previousOrder)
	}
	q.dispatch()
}

// removeIdleFlows bounds the memory of the flows. Only limited batch work has debts to remember.
func (q *bulkQueue) removeIdleFlows() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index := range classCount {
		if !index.isBatch() || !q.batch.isLimited() {
			q.classes[index].removeIdleFlows(q.classes[index].waiterCount == 0)
		}
	}
}

// IsShortOfMemory reports whether a bulk call is waiting for memory that others hold.
func (q *bulkQueue) IsShortOfMemory() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.isShortOfMemory
}
