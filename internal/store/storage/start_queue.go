package storage

import (
	"sync/atomic"
	"time"
)

// startQueue describes the calls whose workers wait for a processor. A node that lacks CPU time
// has its queue there, and not at the slots, since a worker that computes keeps its processor.
type startQueue struct {
	callCount atomic.Int32
	// lastWait is the wait of the call that has left last, in nanoseconds, or 0 if that one was the only call.
	lastWait atomic.Int64
}

// addCall returns the argument of removeCall.
func (q *startQueue) addCall() time.Time {
	q.callCount.Add(1)
	return time.Now()
}

func (q *startQueue) removeCall(addTime time.Time) (wait time.Duration) {
	wait = time.Since(addTime)
	if q.callCount.Add(-1) > 0 {
		q.lastWait.Store(int64(wait))
	} else {
		q.lastWait.Store(0)
	}
	return wait
}

// getCurrentWait estimates the wait of a further call.
func (q *startQueue) getCurrentWait() time.Duration {
	if q.callCount.Load() == 0 {
		return 0
	}
	return time.Duration(q.lastWait.Load())
}
