package write

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/outcome"
)

// This file is the callers' side of the queues. dispatcher.go is the other side.

const (
	// maxGroupWeight bounds the serial work, and so the duration, of one group. A call's
	// weight is its number of actions.
	maxGroupWeight = 4096
	// maxOverlappingWeight applies instead where groups overlap. Smaller ones keep every step busy.
	maxOverlappingWeight = maxQueueWeight / maxGroupsInFlight
	// maxQueueWeight bounds a call's wait to a few groups.
	maxQueueWeight = 3 * maxGroupWeight
	// maxInDoubtQueueWeight applies instead to a call in doubt. It has room for the full queue of an owner that has failed.
	maxInDoubtQueueWeight int = 2*maxQueueWeight + maxGroupWeight
)

var errQueueFull = fmt.Errorf("%w: the write queue of a contended item is full", kv.ErrOverloaded)

// queueSet holds a node's queues. A queue exists, with one goroutine that starts its
// groups, while any call is in it.
type queueSet struct {
	writer *Writer
	// mutex guards queues, and the fields of each queue that say so.
	mutex  sync.Mutex
	queues map[uint64]*queue
}

// queue holds the calls of the contended item whose KeyHash is id, and of the items assigned to it.
type queue struct {
	id uint64
	// gate, unless it is nil, has the memory account of the node.
	gate *admission.Gate
	// ctx ends when the last call has left. Groups run under it, not under the deadline of
	// a member: after an outage, the oldest member has almost no time left.
	ctx    context.Context
	cancel context.CancelFunc
	// wakeup receives a value when arrivals reaches the length awaitedCount.
	wakeup chan struct{}

	// queueSet.mutex guards these. weight and memberCount include the running calls.
	arrivals            []*member
	weight, memberCount int
	arrivalCount        uint64
	awaitedCount        int
}

// member is a call's stay in a queue. The queue works on its own copy of the call, so
// that the caller can leave at its deadline, whatever the call's group is waiting for.
type member struct {
	call    call
	request Request
	// ordinal is the order of arrival.
	ordinal uint64
	// skipCount is the number of groups that could not take the call.
	skipCount int
	// conflictCount counts the call's groups that conflicted, and memberConflictCount those of
	// them that only unreserved items aborted, which are not busy.
	conflictCount, memberConflictCount int
	// addConflictCount counts the call's adds that conflicted, over all its groups.
	addConflictCount int
	// maxGroupSize bounds a group whose first member this is.
	maxGroupSize int
	// blockedCount is the number of reservations that another writer's kept from one of the call's keys.
	blockedCount int
	// reservationID, unless 0, is that of the request that has reserved the keys of a waiting call.
	reservationID uint64
	// firstLossTime is when the call was first blocked, or its group first conflicted.
	firstLossTime time.Time
	// isRecorded is true once the queue's Usage has counted the call.
	isRecorded bool
	// redirectQueueID, unless 0, is the queue to whose owner the call must move.
	redirectQueueID uint64
	// initialFailureCount is call.failureCount on arrival.
	initialFailureCount int
	status              atomic.Uint32
	// isAudited is call.wasAudited, for a caller that leaves early.
	isAudited atomic.Bool
	// done is set when the queue no longer uses call.
	done eventloop.Event
}

// The values of member.status.
const (
	// memberWaiting means that the queue has committed nothing for the call.
	memberWaiting = iota
	// memberExposed means that it may have, or may be about to.
	memberExposed
	// memberGone means that the caller has left.
	memberGone
)

func newMember(c *call) *member {
	m := &member{call: *c, request: *c.request, initialFailureCount: c.failureCount}
	m.call.request, m.maxGroupSize = &m.request, maxGroupWeight
	m.call.conflictHashes = slices.Clone(c.conflictHashes)
	m.call.refusedAddHashes = slices.Clone(c.refusedAddHashes)
	// Body and the table names refer to the caller's buffer.
	m.request.Body = nil
	m.request.Actions = slices.Clone(m.request.Actions)
	for i := range m.request.Actions {
		m.request.Actions[i].TableName = strings.Clone(m.request.Actions[i].TableName)
	}
	return m
}

func (m *member) hasFailed() bool { return m.call.failureCount > m.initialFailureCount }

// expose must precede any commit for m. It returns false if the caller has left.
func (m *member) expose() bool {
	m.status.CompareAndSwap(memberWaiting, memberExposed)
	return m.status.Load() == memberExposed
}

func (c *call) refuseForFullQueue() {
	c.wasQueued = true
	c.applyEvent(outcome.Stop, errQueueFull)
}

// executeCall keeps c in the queue of its route until it leaves the phase Queued.
func (s *queueSet) executeCall(ctx context.Context, c *call) {
	m := newMember(c)
	q := s.addMember(c.route.QueueID, m, admission.FindGate(ctx))
	if q == nil {
		c.refuseForFullQueue()
		return
	}
	defer s.removeMember(q, m)
	endLoan := admission.LendTicket(ctx)
	defer endLoan()
	if m.done.Wait(ctx) {
		m.call.request = c.request
		*c = m.call
		return
	}
	if m.status.Swap(memberGone) == memberExposed {
		c.applyEvent(outcome.NoReply, nil)
	}
	c.wasQueued, c.wasAudited = true, c.wasAudited || m.isAudited.Load()
	c.applyEvent(outcome.Stop, ctx.Err())
}

// addMember returns the queue that m has joined, or nil if it is full.
func (s *queueSet) addMember(queueID uint64, m *member, gate *admission.Gate) *queue {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q := s.queues[queueID]
	if q == nil {
		q = &queue{id: queueID, gate: gate, wakeup: make(chan struct{}, 1)}
		q.ctx, q.cancel = context.WithCancel(context.Background())
		s.queues[queueID] = q
		go s.writer.newDispatcher(q).run()
	}
	if q.isFull(m.call.isInDoubt()) {
		return nil
	}
	m.call.wasQueued = q.memberCount > 0
	m.ordinal = q.arrivalCount
	q.arrivalCount++
	q.arrivals = append(q.arrivals, m)
	q.weight += len(m.request.Actions)
	q.memberCount++
	q.wakeIfArrived()
	return q
}

func (q *queue) isFull(isInDoubt bool) bool {
	return q.weight >= maxInDoubtQueueWeight || (q.weight >= maxQueueWeight && !isInDoubt)
}

// isFull reports whether addMember would refuse a call for the queue queueID.
func (s *queueSet) isFull(queueID uint64, isInDoubt bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q := s.queues[queueID]
	return q != nil && q.isFull(isInDoubt)
}

func (s *queueSet) removeMember(q *queue, m *member) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q.weight -= len(m.request.Actions)
	q.memberCount--
	if q.memberCount == 0 {
		delete(s.queues, q.id)
		q.cancel()
	}
}

func (q *queue) wakeIfArrived() {
	if len(q.arrivals) < q.awaitedCount {
		return
	}
	select {
	case q.wakeup <- struct{}{}:
	default:
	}
}

// awaitArrivals returns a channel that receives a value once takeArrivals would return arrivalCount members, or earlier.
func (s *queueSet) awaitArrivals(q *queue, arrivalCount int) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q.awaitedCount = arrivalCount
	q.wakeIfArrived()
	return q.wakeup
}

// takeArrivals returns the new members of q.
func (s *queueSet) takeArrivals(q *queue) []*member {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	arrivals := q.arrivals
	q.arrivals = nil
	return arrivals
}

func (s *queueSet) countMembers(q *queue) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return q.memberCount
}

func (s *queueSet) countCalls() (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, q := range s.queues {
		count += q.memberCount
	}
	return count
}
