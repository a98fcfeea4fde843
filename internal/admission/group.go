package admission

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/eventloop"
)

// This file puts work that runs for several calls, a group, in the same memory account as those calls.
//
// A call that waits for a group holds its memory, and cannot end before the group has had its own. So it
// lends its ticket: it no longer counts as running for a group, which then starts as if it ran alone.
//
// Invariant: at most one group is above the Gate's limit, and by at most that limit.

// classOrder is an order in which the classes get memory.
type classOrder [classCount]class

var (
	groupsFirst classOrder = classOrder{classGroup, classHigh, classModerate, classBatch, classLow, classJob}
	callsFirst  classOrder = classOrder{classHigh, classModerate, classBatch, classGroup, classLow, classJob}
)

// getClassOrder gives groups the first claim while they hold at most a quarter of the memory. With
// an unlimited claim, two busy queues would keep every bulk call from starting. The caller holds q.mutex.
func (q *bulkQueue) getClassOrder() *classOrder {
	if q.groupBytes > q.maxBytes/4 {
		return &callsFirst
	}
	return &groupsFirst
}

// FindGate returns the Gate of the call or the background work of ctx, or nil.
func FindGate(ctx context.Context) *Gate {
	if ticket := findTicket(ctx); ticket != nil {
		return ticket.gate
	}
	gate, _ := ctx.Value(gateKey{}).(*Gate)
	return gate
}

// StartGroup returns a context whose costs take the memory of gate, in the order of getClassOrder, until
// release. They are free if gate is nil. A group is never batch work, since its calls have had their turn.
func StartGroup(ctx context.Context, gate *Gate) (groupContext context.Context, release func()) {
	if gate == nil {
		return ctx, func() {}
	}
	ticket := &Ticket{Context: eventloop.Context{Context: ctx}, gate: gate, maxSmallCost: SmallCallCost}
	ticket.caller.Priority = priorityGroup
	return ticket, ticket.Release
}

// LendTicket notes that the call of ctx waits for a group, on any node, until endLoan.
func LendTicket(ctx context.Context) (endLoan func()) {
	ticket := findTicket(ctx)
	if ticket == nil || ticket.spent.Load() <= ticket.maxSmallCost {
		return func() {}
	}
	ticket.gate.addLoans(ticket, 1)
	return func() { ticket.gate.addLoans(ticket, -1) }
}

// addLoans counts a ticket once, although the goroutines of a batch may each lend it.
func (q *bulkQueue) addLoans(ticket *Ticket, loanCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.lentCount -= min(ticket.loanCount, 1)
	ticket.loanCount += loanCount
	q.lentCount += min(ticket.loanCount, 1)
	q.dispatch()
}
