package write

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/hotkey"
	"github.com/beacon-ledger/lamina/internal/table/outcome"
)

const (
	// maxCommitsInFlight is a little above the ratio of a commit's duration to a read's.
	maxCommitsInFlight int = 4
	// maxGroupsInFlight applies instead to groups of overlappingGroupSize calls, whose reads overlap too.
	maxGroupsInFlight int = 12
	// maxSkipCount is how many groups may return a blocked call before the queue waits for it.
	maxSkipCount int = 2
	// From largeGroupSize calls, a group in flight is followed only by one of at least half its size.
	// A smaller one would often reach the sequencer first, and abort with all its successors.
	largeGroupSize int = 32
	// From overlappingGroupSize calls, the costs that a group has once are small beside those of its calls.
	overlappingGroupSize int = 64
)

// queueContext is the constant state of a queue, which its dispatcher and its groups share.
type queueContext struct {
	writer *Writer
	queue  *queue
	usage  *hotkey.Usage
}

// dispatcher divides the calls of one queue into groups, and starts those. Only its own goroutine uses it.
type dispatcher struct {
	queueContext
	// A member passes through reserver, waiting and inFlight, and after a failure through all again.
	reserver
	// waiting is in order of arrival, so the members of a failed group run first.
	waiting []*member
	// inFlight holds, oldest first, the groups that have not been collected.
	inFlight []*group
	// isDraining is true while a group in flight may follow one that has failed.
	isDraining bool
}

func (w *Writer) newDispatcher(q *queue) *dispatcher {
	d := &dispatcher{queueContext: queueContext{writer: w, queue: q, usage: w.usages.GetUsage(q.id)}}
	d.lastID = w.newReservationID(q.id)
	return d
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

// mergeMembers returns the members of two lists in order of arrival, which each of them has.
func mergeMembers(first, second []*member) []*member {
	isOrdered := len(first) == 0 || len(second) == 0 || first[len(first)-1].ordinal < second[0].ordinal
	merged := append(first, second...)
	if !isOrdered {
		slices.SortFunc(merged, func(a, b *member) int { return cmp.Compare(a.ordinal, b.ordinal) })
	}
	return merged
}

func (d *dispatcher) run() {
	for d.queue.ctx.Err() == nil {
		d.collectGroups()
		d.collectReservations()
		d.unreserved = mergeMembers(d.unreserved, d.writer.queues.takeArrivals(d.queue))
		for len(d.unreserved) > 0 && d.canReserve() {
			d.reserveKeys()
		}
		isEvaluated := len(d.inFlight) == 0 || isClosed(d.inFlight[len(d.inFlight)-1].evaluated)
		if len(d.waiting) > 0 && d.canStartGroup(isEvaluated) {
			d.startGroup()
		} else {
			d.waitForEvent(isEvaluated)
		}
	}
}

// waitForEvent returns when a group or a reservation request ends, enough calls arrive to go on,
// or the last group is evaluated, unless it already was.
func (d *dispatcher) waitForEvent(isEvaluated bool) {
	var arrival, groupEnd, evaluationEnd, requestEnd <-chan struct{}
	missingCount := d.getMinGroupSize(isEvaluated) - len(d.waiting)
	if d.usage.HasRecentConflict() {
		missingCount = 1
	}
	if d.canReserve() && missingCount > 0 {
		arrival = d.writer.queues.awaitArrivals(d.queue, missingCount)
	}
	if !isEvaluated {
		evaluationEnd = d.inFlight[len(d.inFlight)-1].evaluated
	}
	if len(d.inFlight) > 0 {
		groupEnd = d.inFlight[0].done
	}
	if len(d.requests) > 0 {
		requestEnd = d.requests[0].done
	}
	select {
	case <-arrival:
	case <-groupEnd:
	case <-evaluationEnd:
	case <-requestEnd:
	case <-d.queue.ctx.Done():
	}
}

// collectGroups takes back the members of the groups that have ended. Groups leave in
// order, so that a group never sees an older write of an item in place of a newer one.
func (d *dispatcher) collectGroups() {
	for len(d.inFlight) > 0 && isClosed(d.inFlight[0].done) {
		returned := d.inFlight[0].members
		d.mayHoldKeys = d.mayHoldKeys || d.inFlight[0].mayHoldKeys
		hasFailed := slices.ContainsFunc(returned, (*member).hasFailed)
		if hasFailed {
			d.isDraining, d.mayHoldKeys = true, true
		}
		if hasFailed || d.inFlight[0].isStarving { // The waiting members may have no reservation, or one that ends too early.
			returned, d.waiting = mergeMembers(returned, d.waiting), nil
		}
		for _, m := range returned {
			m.reservationID = 0
		}
		d.unreserved = mergeMembers(d.unreserved, returned)
		d.inFlight = slices.Delete(d.inFlight, 0, 1)
	}
	d.isDraining = d.isDraining && len(d.inFlight) > 0
}

// canStartGroup is given whether all groups in flight have been evaluated.
func (d *dispatcher) canStartGroup(isEvaluated bool) bool {
	// The commit of other members would end the reservation that a starving one is adding its keys to.
	if d.hasStarvingRequest() {
		return false
	}
	if len(d.inFlight) == 0 {
		return true
	}
	if len(d.waiting) < d.getMinGroupSize(isEvaluated) {
		return false
	}
	isSkippedTooOften := func(m *member) bool { return m.skipCount > maxSkipCount }
	hasReturnedMembers := func(g *group) bool { return isClosed(g.done) && len(g.members) > 0 }
	return d.writer.capabilities.Adds && !d.isDraining && len(d.inFlight) < maxGroupsInFlight &&
		!d.hasStarvingMember() && !slices.ContainsFunc(d.inFlight, hasReturnedMembers) &&
		!slices.ContainsFunc(d.waiting, isSkippedTooOften)
}

// getMinGroupSize returns the number of calls for which the next group waits.
func (d *dispatcher) getMinGroupSize(isEvaluated bool) int {
	if len(d.inFlight) == 0 {
		return 1
	}
	minSize, last := 1, d.inFlight[len(d.inFlight)-1]
	switch {
	case !isEvaluated && last.size < overlappingGroupSize:
		return math.MaxInt
	case !isEvaluated || len(d.inFlight) >= maxCommitsInFlight:
		minSize = overlappingGroupSize
	}
	if last.size >= largeGroupSize && !isClosed(last.done) {
		minSize = max(minSize, (last.size+1)/2)
	}
	return minSize
}

// startGroup starts an attempt for the first waiting members, except those that belong to another queue.
func (d *dispatcher) startGroup() {
	d.waiting = slices.DeleteFunc(d.waiting, func(m *member) bool { return m.status.Load() == memberGone })
	if len(d.waiting) == 0 {
		return
	}
	first := &d.waiting[0].call
	if d.waiting[0].hasFailed() {
		waitBeforeRetry(d.queue.ctx, first.failureCount)
	}
	d.waitForTurn(first)

	g := newGroup(d.queueContext, d.takeCandidates(), d.inFlight)
	d.inFlight = append(d.inFlight, g)
	ctx, cancel := context.WithTimeout(d.queue.ctx, kv.TransactionLifetime)
	a := d.beginGroup(ctx, g)
	go func() {
		defer g.finish()
		defer cancel()
		g.run(ctx, a)
	}()
}

// beginGroup binds the members of g, and gives it the reservation. It returns nil if no member can go on.
func (d *dispatcher) beginGroup(ctx context.Context, g *group) (a *attempt) {
	defer g.recoverPanic()
	calls := make([]*call, len(g.members))
	for i, m := range g.members {
		calls[i] = &m.call
	}
	begun := d.writer.beginAttempt(ctx, calls, g.dependencies)
	if len(begun.calls) == 0 {
		return nil
	}
	d.assignItems(g.members, begun.at.Version, time.Now())
	begun.calls = begun.calls[:0]
	for _, m := range g.members {
		if m.redirectQueueID != 0 {
			d.writer.metrics.redirects.Inc()
			m.call.redirect(m.redirectQueueID)
		}
		if m.call.state.Phase == outcome.Queued {
			begun.calls = append(begun.calls, attemptCall{call: &m.call, member: m})
		}
	}
	id, endsAll := d.getGroupReservationID(g.isStarving)
	begun.commit.ReservationID, begun.endsReservation = id, d.mayHoldKeys
	if endsAll {
		d.lastID, d.mayHoldKeys, g.mayHoldKeys = id, false, d.mayHoldKeys
	}
	return begun
}

// countGroupMembers returns how many of the first members have the weight of one group.
func (d *dispatcher) countGroupMembers(members []*member) (count int) {
	maxWeight := maxGroupWeight
	if d.writer.capabilities.Adds {
		maxWeight = maxOverlappingWeight
	}
	for weight := 0; count < len(members) && weight < maxWeight; count++ {
		weight += len(members[count].request.Actions)
	}
	return count
}

// takeCandidates removes the members that the next group may have from d.waiting.
func (d *dispatcher) takeCandidates() []*member {
	// The chance that some member's unreserved item conflicts grows with the group, so it is halved.
	count := max(1, min(d.countGroupMembers(d.waiting), d.waiting[0].maxGroupSize))
	candidates := slices.Clone(d.waiting[:count])
	d.waiting = slices.Delete(d.waiting, 0, count)
	return candidates
}
