package client

import (
	"context"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// This file keeps the transactions of one reservation series in order. A later one may depend on an
// earlier one's writes, and aborts if its batch is appended faster and reaches the sequencer first.
//
// Invariant: a batch's predecessors have started, or are bulk batches that have joined their only series. So no two
// wait for each other.

// maxOrderDelay bounds the wait for a predecessor, which the batch's other transactions share.
const maxOrderDelay time.Duration = 50 * time.Millisecond

// hasSeries reports whether request is a transaction that is kept in order.
func hasSeries(request *kv.CommitRequest) bool {
	return request.ReservationID != 0 && !request.IsReservation
}

// appendToSeriesLocked makes b, which has not started, follow the last batch of request's series.
func (c *Client) appendToSeriesLocked(b *batch, request *kv.CommitRequest) {
	q, series := &c.commits, kv.GetReservationSeries(request.ReservationID)
	if previous := q.lastBySeries[series]; previous != nil && previous != b {
		if previous == q.open {
			c.startOpenBatchLocked()
		}
		b.predecessors = append(b.predecessors, previous)
	}
	if q.lastBySeries == nil {
		q.lastBySeries = map[uint64]*batch{}
	}
	q.lastBySeries[series] = b
	if request.OnQueued != nil {
		request.OnQueued()
	}
}

// leaveSeries follows the Commit of request in b.
func (s *batchScheduler) leaveSeries(b *batch, request *kv.CommitRequest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if series := kv.GetReservationSeries(request.ReservationID); s.lastBySeries[series] == b {
		delete(s.lastBySeries, series)
	}
}

// mustWait reports whether a predecessor of b may still reach the sequencer after it.
func (b *batch) mustWait() bool {
	for _, predecessor := range b.predecessors {
		if !predecessor.sent.IsSet() {
			return true
		}
	}
	return false
}

// waitForPredecessors precedes the submission of b.
func (b *batch) waitForPredecessors(ctx context.Context) {
	if b.mustWait() {
		ctx, cancel := context.WithTimeout(ctx, maxOrderDelay)
		defer cancel()
		for _, predecessor := range b.predecessors {
			predecessor.sent.Wait(ctx)
		}
	}
	b.predecessors = nil
}
