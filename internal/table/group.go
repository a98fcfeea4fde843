package table

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/hotkey"
)

const (
	// maxForwardsPerCall bounds the owners that a call tries before it runs here.
	maxForwardsPerCall = 2
	maxPausedLanes     = 8
	maxLanePause       = 100 * time.Millisecond
)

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
	// A lane that is starving itself ignores a pause, or two could yield to each other.
	if calls[0].failureCount < kv.ReservationThreshold {
		time.Sleep(s.lanes.GetRemainingPause(laneID))
	}
	start := time.Now()
	at, err := s.getWriteVersion(ctx, calls[0].lastFailure)
	if err == nil {
		// The id is constant, so whichever group is next uses the lane's reservation.
		err = s.runAttempt(ctx, at, calls, (s.reservationSalt^laneID)|1)
	}
	s.writeMetrics.groupSize.Observe(float64(len(calls)))
	elapsed := time.Since(start)
	s.writeMetrics.groupSeconds.Observe(elapsed.Seconds())
	s.handleAttemptError(ctx, calls, err)
	if conflict, ok := errors.AsType[*kv.ConflictError](err); ok && !calls[0].isDone && calls[0].failureCount >= kv.ReservationThreshold {
		// One attempt may still lose to a group in flight, so the pause covers two.
		s.pauseCompetingLanes(ctx, laneID, conflict.Keys, min(2*elapsed, maxLanePause))
	}
}

// pauseCompetingLanes keeps a lane from starving on a store with no reservations,
// where of two busy lanes that share an item, the faster would always commit first.
func (s *Service) pauseCompetingLanes(ctx context.Context, ownLaneID uint64, conflictKeys [][]byte, duration time.Duration) {
	laneIDs := []uint64{hotkey.SharedLaneID}
	for _, key := range conflictKeys[:min(len(conflictKeys), maxPausedLanes)] {
		laneIDs = append(laneIDs, hashItemKey(key))
	}
	var messages sync.WaitGroup
	for _, laneID := range laneIDs {
		if owner := s.peers.FindOwner(laneID); owner != nil {
			messages.Go(func() { s.forwardPause(ctx, laneID, duration, owner) })
		} else if laneID != ownLaneID {
			s.lanes.Pause(laneID, duration)
		}
	}
	messages.Wait()
}
