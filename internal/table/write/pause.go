package write

import (
	"context"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// This file keeps a queue from starving on a store without reservations. There, of two queues that
// share an item too rarely to become one, the faster would always commit first. The slower asks it to pause.

const (
	maxPausedQueues = 8
	maxQueuePause   = 100 * time.Millisecond
)

// waitForTurn precedes a group whose oldest call is first. A queue that is starving itself
// ignores a pause, or two could yield to each other.
func (d *dispatcher) waitForTurn(first *call) {
	if remaining := time.Until(d.usage.GetPauseEnd()); remaining > 0 && first.failureCount < kv.ReservationThreshold {
		wait.Sleep(d.queue.ctx, remaining)
	}
}

// pauseCompetitors follows the abort, by keyHashes, of a group that took duration.
func (w *Writer) pauseCompetitors(
	ctx context.Context, queueID uint64, first *call, keyHashes []uint64, duration time.Duration,
) {
	if first.state.IsFinal() || first.failureCount < kv.ReservationThreshold {
		return
	}
	var messages sync.WaitGroup
	for _, keyHash := range keyHashes[:min(len(keyHashes), maxPausedQueues)] {
		// One attempt may still lose to a group in flight, so the pause covers two.
		request := pauseRequest{keyHash, queueID, min(2*duration, maxQueuePause), maxPauseHopCount}
		messages.Go(func() { w.pauseItemQueue(ctx, request) })
	}
	messages.Wait()
}

// maxPauseHopCount covers the owner of an item's own queue, and then that of the queue that it is assigned to.
const maxPauseHopCount uint8 = 2

// pauseRequest asks the queue of the item with keyHash, unless that is requesterID, to start no group for duration.
type pauseRequest struct {
	keyHash, requesterID uint64
	duration             time.Duration
	// hopCount is how many more nodes may receive the request.
	hopCount uint8
}

func (w *Writer) pauseItemQueue(ctx context.Context, request pauseRequest) {
	queueID := request.keyHash
	if known := w.directory.ListAssignments(queueID); len(known) > 0 && known[0].QueueID != request.requesterID {
		queueID = known[0].QueueID
	}
	switch owner := w.config.Peers.FindOwner(queueID); {
	case queueID == request.requesterID:
	case owner == nil:
		w.usages.GetUsage(queueID).Pause(request.duration)
	case request.hopCount > 0:
		request.hopCount--
		w.forwardPause(ctx, owner, request)
	}
}
