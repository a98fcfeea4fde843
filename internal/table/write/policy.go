package write

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/bind"
	"github.com/beacon-ledger/lamina/internal/table/hotkey"
	"github.com/beacon-ledger/lamina/internal/wait"
)

// fairnessPolicy keeps a queue from starving when its groups conflict with other writers.
type fairnessPolicy interface {
	// waitForTurn precedes a group whose oldest call is first.
	waitForTurn(q *queue, first *call)
	// chooseGroupSize returns how many of a queue's first members the next group takes.
	chooseGroupSize(members []*member) int
	// observeGroup precedes the commit of a group.
	observeGroup(q *queue, a *attempt)
	// handleConflict follows the abort of a group that took duration.
	handleConflict(ctx context.Context, queueID uint64, a *attempt, conflict *kv.ConflictError, duration time.Duration)
}

// reservationPolicy is for a store with reservations, where groups that share items
// commit in the order of their first aborts.
type reservationPolicy struct{}

// maxOpenGroupConflicts is the conflict count from which a group takes no new call.
const maxOpenGroupConflicts = 2 * kv.ReservationThreshold

func (reservationPolicy) waitForTurn(*queue, *call) {}

// A smaller group would wait as long and commit fewer calls. But new members add keys
// that are not reserved yet, so a group that keeps conflicting takes none.
func (reservationPolicy) chooseGroupSize(members []*member) int {
	if members[0].call.groupConflictCount >= maxOpenGroupConflicts {
		if i := slices.IndexFunc(members, func(m *member) bool { return m.call.groupConflictCount == 0 }); i > 0 {
			return i
		}
	}
	return len(members)
}

func (reservationPolicy) observeGroup(*queue, *attempt) {}

func (reservationPolicy) handleConflict(context.Context, uint64, *attempt, *kv.ConflictError, time.Duration) {
}

// pausePolicy is for a store without reservations, where of two busy queues that share
// an item, the faster would always commit first. The slower asks it to pause.
type pausePolicy struct{ writer *Writer }

const (
	maxPausedQueues = 8
	maxQueuePause   = 100 * time.Millisecond
)

// A queue that is starving itself ignores a pause, or two could yield to each other.
func (p pausePolicy) waitForTurn(q *queue, first *call) {
	if remaining := time.Until(p.writer.queues.getPauseEnd(q)); remaining > 0 && first.failureCount < kv.ReservationThreshold {
		wait.Sleep(q.ctx, remaining)
	}
}

// The chance that some member's other item conflicts grows with the group, so it is halved.
func (pausePolicy) chooseGroupSize(members []*member) int {
	return max(1, len(members)>>max(0, members[0].call.memberConflictCount-1))
}

func (p pausePolicy) observeGroup(q *queue, a *attempt) {
	if hotkey.IsSharedQueue(q.id) {
		p.writer.queues.setAliasIDs(q, a.listSharedQueueIDs())
	}
}

// listSharedQueueIDs returns the id of the shared queue of each of the attempt's tables.
func (a *attempt) listSharedQueueIDs() (queueIDs []uint64) {
	for i := range a.states {
		if queueID := hotkey.GetSharedQueueID(a.states[i].Table.ID); !slices.Contains(queueIDs, queueID) {
			queueIDs = append(queueIDs, queueID)
		}
	}
	return queueIDs
}

func (p pausePolicy) handleConflict(ctx context.Context, queueID uint64, a *attempt, conflict *kv.ConflictError, duration time.Duration) {
	if first := a.calls[0].call; first.state.IsFinal() || first.failureCount < kv.ReservationThreshold {
		return
	}
	// One attempt may still lose to a group in flight, so the pause covers two.
	pause := min(2*duration, maxQueuePause)
	competitorIDs := a.listSharedQueueIDs()
	for _, key := range conflict.Keys[:min(len(conflict.Keys), maxPausedQueues)] {
		competitorIDs = append(competitorIDs, bind.HashItemKey(key))
	}
	var messages sync.WaitGroup
	for _, competitorID := range competitorIDs {
		if owner := p.writer.config.Peers.FindOwner(competitorID); owner != nil {
			messages.Go(func() { p.writer.forwardPause(ctx, competitorID, pause, owner) })
		} else {
			p.writer.queues.pauseQueue(competitorID, queueID, pause)
		}
	}
	messages.Wait()
}
