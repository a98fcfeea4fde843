package commitlog

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/pacing"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	maxQueuedAppends = 4096
	maxQueuedBytes   = 64 << 20
	maxSyncBytes     = 4 << 20
)

type pendingAppend struct {
	// batch has no mutations.
	batch   wire.Batch
	encoded []byte
	routing wire.Routing
	// delivery, if not nil, ends when the batch's slices have reached storage.
	delivery context.Context
	reply    rpc.Reply
	// notifiesLeader means that the batch's submission or order record is already waiting on a voter.
	notifiesLeader bool
}

// groupWriter syncs one group of appends at a time. Those that arrive meanwhile form the next.
type groupWriter struct {
	loop        *eventloop.Loop
	job         *eventloop.Job
	queuedBytes atomic.Int64

	// semaphore is held from the start of a write to its end. It guards the active segment, group and startTime.
	semaphore chan struct{}
	group     []pendingAppend
	startTime time.Time

	mu    sync.Mutex
	queue []pendingAppend
	burst burstTracker
}

func (w *groupWriter) queueAppend(pending pendingAppend) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queue) >= maxQueuedAppends {
		return fmt.Errorf("%d batches are waiting for the log's disk", maxQueuedAppends)
	}
	w.queue = append(w.queue, pending)
	loadDuration := pacing.ScaleStoreWait(w.loop, maxBurstDuration)
	w.burst.recordAppend(time.Now(), max(loadDuration, scaleBurstBySize(len(pending.encoded))))
	w.queuedBytes.Add(int64(len(pending.encoded)))
	w.job.Schedule()
	return nil
}

// takeGroup acquires the semaphore and sets w.group, or returns false.
func (w *groupWriter) takeGroup() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queue) == 0 {
		return false
	}
	if len(w.queue) <= w.burst.count && w.burst.expectsAppend(time.Now()) { // no append of an earlier burst waits again
		w.job.ScheduleAt(w.burst.endTime)
		return false
	}
	w.job.StopTimer()
	select {
	case w.semaphore <- struct{}{}:
	default:
		return false
	}
	count := 0
	for size := 0; count < len(w.queue) && size < maxSyncBytes; count++ {
		size += len(w.queue[count].encoded)
	}
	w.group, w.startTime = append(w.group[:0], w.queue[:count]...), time.Now()
	w.queue = slices.Delete(w.queue, 0, count)
	return true
}

func (w *groupWriter) releaseSemaphore() {
	<-w.semaphore
	w.job.Schedule()
}

// startGroup runs on the loop.
func (l *Log) startGroup() {
	if l.writer.takeGroup() {
		l.segments.startWrite(l.writer.group, l.finishGroup)
	}
}

// finishGroup answers the appends of the write that has ended with err.
func (l *Log) finishGroup(err error) {
	defer l.writer.releaseSemaphore()
	group := l.writer.group
	l.syncSeconds.Observe(time.Since(l.writer.startTime).Seconds())
	l.logError("writing the commit log failed", err)
	if err == nil {
		l.notifyVoters(group)
	}
	for i := range group {
		l.writer.queuedBytes.Add(-int64(len(group[i].encoded)))
		reply := group[i].reply
		response := new(l.buildResponse(&group[i])).Encode()
		switch {
		case err != nil:
			reply.Fail(err)
		case group[i].delivery != nil:
			context.AfterFunc(group[i].delivery, func() { reply.Send(response) })
		default:
			reply.Send(response)
		}
	}
	clear(group)
}

func (l *Log) buildResponse(synced *pendingAppend) wire.AppendResponse {
	return wire.AppendResponse{Holder: l.config.ID, Routing: synced.routing, RegisteredEpoch: l.config.RegisteredEpoch}
}
