package write

import (
	"context"
	"errors"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/bind"
	"github.com/beacon-ledger/lamina/internal/table/hotkey"
)

const (
	// maxUnansweredForwards bounds the owners that a call tries before it runs here.
	maxUnansweredForwards = 2
	maxPausedLanes        = 8
	maxLanePause          = 100 * time.Millisecond
	// maxOpenGroupConflicts is the conflict count from which a group takes no new call.
	maxOpenGroupConflicts = 2 * kv.ReservationThreshold
)

// routeCall returns the lane of a call that touches a contended item.
func (w *Writer) routeCall(call *writeCall) (route hotkey.Route, isContended bool) {
	if call.bindErr != nil {
		return route, false
	}
	keyHashes := make([]uint64, 0, 8)
	for i := range call.targets {
		keyHashes = append(keyHashes, call.targets[i].KeyHash)
	}
	return w.config.Router.ChooseRoute(keyHashes, call.conflictHashes)
}

// recordContention tells the tracker which of a finished call's items met
// another write: by a conflict, or in the lane that queuedHashes selected.
func (w *Writer) recordContention(call *writeCall, queuedHashes []uint64) {
	for i := range call.targets {
		keyHash := call.targets[i].KeyHash
		w.config.Router.RecordWrite(keyHash, slices.Contains(call.conflictHashes, keyHash) || slices.Contains(queuedHashes, keyHash))
	}
}

// executeContendedCall finishes call in a group, on the lane's owner if that
// answers. Ownership is only a hint: the store's conflict check and the token
// keep a call correct wherever, and however often, it runs.
func (w *Writer) executeContendedCall(ctx context.Context, call *writeCall, route hotkey.Route) {
	// Later calls must learn of these conflicts now, not after this call's group.
	for _, keyHash := range call.conflictHashes {
		w.config.Router.RecordWrite(keyHash, true)
	}
	call.conflictHashes = nil
	// While the owner answers, a timeout there must not move the call here: the
	// senders' groups would abort each other and the owner's, and cause more timeouts.
	for unansweredCount := 0; unansweredCount < maxUnansweredForwards && call.request.Body != nil && ctx.Err() == nil; {
		owner := w.config.Peers.FindOwner(route.LaneID)
		if owner == nil {
			break
		}
		if err := w.forwardCall(ctx, call, route.LaneID, owner); err == nil {
			break
		} else if !errors.Is(err, errOwnerTimeout) {
			unansweredCount++
		}
	}
	if !call.isDone {
		w.executeInLane(ctx, call, route.LaneID)
	}
	if !call.wasQueued {
		route.KeyHashes = nil
	}
	w.recordContention(call, route.KeyHashes)
}

// executeInLane finishes call in one of this node's groups, or by itself if the lane releases it.
func (w *Writer) executeInLane(ctx context.Context, call *writeCall, laneID uint64) {
	for !call.isDone {
		var err error
		if call.wasQueued, err = w.lanes.Execute(ctx, laneID, call); err != nil {
			call.abandon(err)
		} else if call.isReleased {
			w.executeReleasedCall(ctx, call)
		}
	}
}

func (w *Writer) runNextAttempt(ctx context.Context, calls []*writeCall, reservationID uint64) error {
	at, err := w.getWriteVersion(ctx, calls[0].lastFailure)
	if err != nil {
		return err
	}
	return w.runAttempt(ctx, at, calls, reservationID)
}

// runGroup makes one attempt for the calls at the front of a lane.
func (w *Writer) runGroup(ctx context.Context, laneID uint64, calls []*writeCall) {
	defer w.recoverGroup(calls)
	// After a conflict, the lane's own reservation would abort released calls.
	if w.capabilities.Adds && calls[0].groupConflictCount == 0 && w.releaseCalls(ctx, laneID, calls) {
		return
	}
	calls = calls[:w.chooseGroupSize(calls)]
	// A lane that is starving itself ignores a pause, or two could yield to each other.
	if calls[0].failureCount < kv.ReservationThreshold {
		time.Sleep(w.lanes.GetRemainingPause(laneID))
	}
	start := time.Now()
	// The id is constant, so whichever group is next uses the lane's reservation.
	err := w.runNextAttempt(ctx, calls, (w.reservationSalt^laneID)|1)
	if w.capabilities.Adds && computeCommonShapeID(calls, laneID) == 0 { // The stored item may have refused adds.
		w.lanes.ContinueGrouping(laneID, 0)
	}
	w.metrics.groupSize.Observe(float64(len(calls)))
	elapsed := time.Since(start)
	w.metrics.groupSeconds.Observe(elapsed.Seconds())
	if err != nil && ctx.Err() != nil {
		w.metrics.observeAttemptError(err)
		return // The lane removes the expired member, and the others run again.
	}
	w.handleAttemptError(ctx, calls, err)
	conflict, ok := errors.AsType[*kv.ConflictError](err)
	if !ok {
		return
	}
	isMemberConflict := laneID != hotkey.SharedLaneID && !slices.ContainsFunc(conflict.Keys, func(key []byte) bool { return bind.HashItemKey(key) == laneID })
	for _, call := range calls {
		if call.groupConflictCount++; isMemberConflict {
			call.memberConflictCount++
		}
	}
	if !w.capabilities.Reservations && !calls[0].isDone && calls[0].failureCount >= kv.ReservationThreshold {
		// One attempt may still lose to a group in flight, so the pause covers two.
		w.pauseCompetingLanes(ctx, laneID, conflict.Keys, min(2*elapsed, maxLanePause))
	}
}

// chooseGroupSize returns how many of a lane's first calls the next attempt takes.
func (w *Writer) chooseGroupSize(calls []*writeCall) int {
	if !w.capabilities.Reservations {
		// The chance that some member's other item conflicts grows with the group.
		return max(1, len(calls)>>max(0, calls[0].memberConflictCount-1))
	}
	// Lanes that share items commit in the order of their reservations, so a smaller
	// group would wait as long and commit fewer calls. New members add keys that are
	// not reserved yet, so a group that keeps conflicting takes none.
	if calls[0].groupConflictCount >= maxOpenGroupConflicts {
		if i := slices.IndexFunc(calls, func(call *writeCall) bool { return call.groupConflictCount == 0 }); i > 0 {
			return i
		}
	}
	return len(calls)
}

// recoverGroup ends calls after a panic, which would otherwise leave their lane without a leader.
func (w *Writer) recoverGroup(calls []*writeCall) {
	if cause := recover(); cause != nil {
		w.config.Logger.Error("a group of writes panicked", "panic", cause, "stack", string(debug.Stack()))
		for _, call := range calls {
			call.finish(kv.ErrUnknownOutcome)
		}
	}
}

// pauseCompetingLanes keeps a lane from starving on a store with no reservations,
// where of two busy lanes that share an item, the faster would always commit first.
func (w *Writer) pauseCompetingLanes(ctx context.Context, ownLaneID uint64, conflictKeys [][]byte, duration time.Duration) {
	laneIDs := []uint64{hotkey.SharedLaneID}
	for _, key := range conflictKeys[:min(len(conflictKeys), maxPausedLanes)] {
		laneIDs = append(laneIDs, bind.HashItemKey(key))
	}
	var messages sync.WaitGroup
	for _, laneID := range laneIDs {
		if owner := w.config.Peers.FindOwner(laneID); owner != nil {
			messages.Go(func() { w.forwardPause(ctx, laneID, duration, owner) })
		} else if laneID != ownLaneID {
			w.lanes.Pause(laneID, duration)
		}
	}
	messages.Wait()
}
