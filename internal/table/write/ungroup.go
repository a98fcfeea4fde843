package write

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/table/hotkey"
	"github.com/beacon-ledger/lamina/internal/table/outcome"
)

// This file moves an item from groups back to commit-time adds. A group aborts the adds
// in flight, which then join its queue, so a queue would never empty by itself.

// roundsPerHold is how long a queue keeps making groups after a call that needed one. A
// round is the time from a group's read to its commit.
const roundsPerHold = 16

// maxUngroupedFailures is how often a call of adds loses by itself before it needs a group. A
// group aborts the adds of all its items, whose calls would then need groups too. So if a few
// losses sufficed, one stall could move every hot item to groups, and keep it there.
const maxUngroupedFailures = 12

// ungrouper tracks whether a queue's recent calls would conflict outside it.
type ungrouper struct {
	heldRounds  float64
	lastShapeID uint64
}

// shouldUngroup reports whether the queue has lately had only adds of one shape.
func (d *dispatcher) shouldUngroup(a *attempt) bool {
	// After a conflict, the queue's own reservation would abort the adds.
	if !d.writer.capabilities.Adds || a.calls[0].groupConflictCount > 0 {
		return false
	}
	shapeID := computeCommonShapeID(a, d.queue.id)
	if shapeID == 0 || (d.lastShapeID != 0 && shapeID != d.lastShapeID) {
		d.heldRounds = roundsPerHold
	} else {
		d.heldRounds -= 1 / float64(1+len(d.inFlight))
	}
	d.lastShapeID = shapeID
	return d.heldRounds <= 0
}

// observeRefusedAdds follows an evaluation, which may have found that the stored item rules out adds.
func (d *dispatcher) observeRefusedAdds(a *attempt) {
	if d.writer.capabilities.Adds && len(a.calls) > 0 && computeCommonShapeID(a, d.queue.id) == 0 {
		d.heldRounds = roundsPerHold
	}
}

// ungroupCalls tells the calls of a to run by themselves. They do not count as contended,
// so their senders soon stop forwarding.
func (d *dispatcher) ungroupCalls(a *attempt) {
	for _, g := range d.inFlight {
		<-g.done // It would abort the adds.
	}
	for i := range a.calls {
		c := a.calls[i].call
		c.wasUngrouped, c.wasQueued = true, false
		c.applyEvent(outcome.Ungroup, nil)
	}
}

// computeCommonShapeID returns the shape id of all calls of a, or 0 if they differ.
func computeCommonShapeID(a *attempt, queueID uint64) uint64 {
	shapeID := a.calls[0].computeShapeID(queueID)
	for i := 1; i < len(a.calls) && shapeID != 0; i++ {
		if a.calls[i].computeShapeID(queueID) != shapeID {
			return 0
		}
	}
	return shapeID
}

// computeShapeID hashes the attribute names that a bound call changes in the queue's
// item. It returns 0 if the call would probably conflict outside the queue.
func (c *call) computeShapeID(queueID uint64) (shapeID uint64) {
	if c.wasUngrouped && c.failureCount >= maxUngroupedFailures {
		return 0
	}
	for i := range c.targets {
		action, target := &c.request.Actions[i], &c.targets[i]
		isAdd := c.allowsAdd(i) && !slices.Contains(c.refusedAddHashes, target.KeyHash)
		switch {
		case isAdd && target.KeyHash == queueID:
			for _, name := range action.Update.AttributeNames() {
				shapeID = xxh3.HashStringSeed(name, shapeID)
			}
		case !hotkey.IsSharedQueue(queueID):
		// In a shared queue, any item may be a hot one, except that a put is usually an insertion.
		case isAdd:
			shapeID = 1
		case action.Kind != ActionPut:
			return 0
		}
	}
	return shapeID
}
