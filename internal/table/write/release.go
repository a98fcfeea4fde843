package write

import (
	"context"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/table/hotkey"
)

// This file moves an item from groups back to commit-time adds. A group aborts
// the adds in flight, which then join its lane, so a lane would never empty by itself.

// maxReleasedAttempts lets a released call lose once to a duplicate or a descriptor change.
const maxReleasedAttempts = 2

// releaseCalls tells calls to run by themselves, if their lane has lately had only adds of one shape.
func (w *Writer) releaseCalls(ctx context.Context, laneID uint64, calls []*writeCall) (areReleased bool) {
	at, err := w.store.GetRecentReadVersion(ctx)
	for i := 0; i < len(calls) && err == nil; i++ {
		err = w.bindCall(ctx, at, calls[i])
	}
	if err != nil || w.lanes.ContinueGrouping(laneID, computeCommonShapeID(calls, laneID)) {
		return false
	}
	for _, call := range calls {
		call.isReleased = true
	}
	return true
}

// executeReleasedCall tries to commit call as adds. It then does not count as
// contended, so its sender soon stops forwarding.
func (w *Writer) executeReleasedCall(ctx context.Context, call *writeCall) {
	calls := []*writeCall{call}
	for i := 0; i < maxReleasedAttempts && !call.isDone; i++ {
		w.handleAttemptError(ctx, calls, w.runNextAttempt(ctx, calls, 0))
	}
	call.isReleased, call.wasQueued, call.needsGroup = false, false, true
}

// computeCommonShapeID returns the shape id of all of calls, or 0 if they differ.
func computeCommonShapeID(calls []*writeCall, laneID uint64) uint64 {
	shapeID := calls[0].computeShapeID(laneID)
	for i := 1; i < len(calls) && shapeID != 0; i++ {
		if calls[i].computeShapeID(laneID) != shapeID {
			return 0
		}
	}
	return shapeID
}

// computeShapeID hashes the attribute names that a bound call changes in the lane's
// item. It returns 0 if the call would probably conflict outside the lane.
func (c *writeCall) computeShapeID(laneID uint64) (shapeID uint64) {
	if c.needsGroup {
		return 0
	}
	for i := range c.targets {
		action, isLaneItem := &c.request.Actions[i], c.targets[i].KeyHash == laneID
		switch isAdd := c.allowsAdd(i) && !c.addRefusals[i]; {
		case isAdd && isLaneItem:
			for _, name := range action.Update.AttributeNames() {
				shapeID = xxh3.HashStringSeed(name, shapeID)
			}
		case laneID != hotkey.SharedLaneID:
		// In the shared lane, any item may be a hot one, except that a put is usually an insertion.
		case isAdd:
			shapeID = 1
		case action.Kind != ActionPut:
			return 0
		}
	}
	return shapeID
}
