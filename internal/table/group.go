package table

import (
	"context"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/table/hotkey"
)

// maxForwardsPerCall bounds the owners that a call tries before it runs here.
const maxForwardsPerCall = 2

// routeCall returns the lane of a call that touches a contended item.
func (s *Service) routeCall(call *writeCall) (route hotkey.Route, isContended bool) {
	if call.bindErr != nil {
		return route, false
	}
	keyHashes := make([]uint64, 0, 8)
	for i := range call.targets {
		keyHashes = append(keyHashes, call.targets[i].keyHash)
	}
	return s.contention.ChooseRoute(keyHashes, call.conflictHashes)
}

// recordContention tells the tracker which of a finished call's items met
// another write: by a conflict, or in the lane that queuedHashes selected.
func (s *Service) recordContention(call *writeCall, queuedHashes []uint64) {
	for i := range call.targets {
		keyHash := call.targets[i].keyHash
		s.contention.RecordWrite(keyHash, slices.Contains(call.conflictHashes, keyHash) || slices.Contains(queuedHashes, keyHash))
	}
}

// executeContendedCall finishes call in a group, on the lane's owner if that
// answers. Ownership is only a hint: the store's conflict check and the token
// keep a call correct wherever, and however often, it runs.
func (s *Service) executeContendedCall(ctx context.Context, call *writeCall, route hotkey.Route) {
	// Later calls must learn of these conflicts now, not after this call's group.
	for _, keyHash := range call.conflictHashes {
		s.contention.RecordWrite(keyHash, true)
	}
	call.conflictHashes = nil
	for i := 0; i < maxForwardsPerCall && call.request.Body != nil && ctx.Err() == nil; i++ {
		if owner := s.peers.FindOwner(route.LaneID); owner == nil || s.forwardCall(ctx, call, route.LaneID, owner) {
			break
		}
	}
	if !call.isDone {
		s.executeInLane(ctx, call, route.LaneID)
	}
	if !call.wasQueued {
		route.KeyHashes = nil
	}
	s.recordContention(call, route.KeyHashes)
}

// executeInLane finishes call in one of this node's groups.
func (s *Service) executeInLane(ctx context.Context, call *writeCall, laneID uint64) {
	var err error
	if call.wasQueued, err = s.lanes.Execute(ctx, laneID, call); err != nil {
		call.abandon(err)
	}
}

// runGroup makes one attempt for the calls at the front of a lane.
func (s *Service) runGroup(ctx context.Context, laneID uint64, calls []*writeCall) {
	start := time.Now()
	at, err := s.getWriteVersion(ctx, calls[0].lastFailure)
	if err == nil {
		// The id is constant, so whichever group is next uses the lane's reservation.
		err = s.runAttempt(ctx, at, calls, (s.reservationSalt^laneID)|1)
	}
	s.writeMetrics.groupSize.Observe(float64(len(calls)))
	s.writeMetrics.groupSeconds.Observe(time.Since(start).Seconds())
	s.handleAttemptError(ctx, calls, err)
}
