package admission

import (
	"context"
	"sync/atomic"
	"time"
)

// The reads of overloaded ranges share a bulkhead: a second slotQueue, whose limit falls until the
// storage nodes have no long queue. A call that waits there has no slot, and so delays no other call.

const (
	// These factors apply once per control interval.
	bulkheadGrowth    = 1.1
	bulkheadReduction = 0.8
	// A limit for which no call waits falls faster.
	unusedBulkheadReduction = 0.7
	// maxBulkheadShare of the slots may be in the bulkhead.
	maxBulkheadShare = 0.5
	minBulkheadLimit = 16
)

// ReadQueues has running totals of the read messages that storage nodes have answered.
type ReadQueues struct {
	MessageCount int64
	// TotalWait sums the messages' waits at their nodes.
	TotalWait time.Duration
	// BulkheadExcess counts the messages of the bulkhead's calls that had a long wait, less those that had none.
	// It rises only while most of them wait, so one slow node among many does not limit the reads of the others.
	BulkheadExcess int64
}

func (g *Gate) getReadQueues() ReadQueues {
	if g.config.GetReadQueues == nil {
		return ReadQueues{}
	}
	return g.config.GetReadQueues()
}

// getMeanWaitSince covers the messages since earlier.
func (q ReadQueues) getMeanWaitSince(earlier ReadQueues) time.Duration {
	return (q.TotalWait - earlier.TotalWait) / time.Duration(max(q.MessageCount-earlier.MessageCount, 1))
}

type bulkhead struct {
	slotQueue
	// waitingBytes is the cost of the small calls that wait. Above maxWaitingBytes, further calls keep their slots.
	waitingBytes    atomic.Int64
	maxWaitingBytes int64
	// Only adjustLimit uses these.
	exactLimit float64
	lastExcess int64
	wasReduced bool
}

// adjustLimit follows ReadQueues.BulkheadExcess, and must be called once per control interval.
func (b *bulkhead) adjustLimit(excess int64, maxSlotCount int) {
	// The limit falls gradually, even if few calls use it, so that a brief stall of the nodes delays no later read.
	wasReduced, hasWaiters := b.wasReduced, b.waitingCount.Load() > 0
	b.wasReduced = false
	switch {
	case excess <= b.lastExcess || b.takenCount.Load() == 0:
		b.exactLimit *= bulkheadGrowth
	case !hasWaiters:
		b.exactLimit *= unusedBulkheadReduction
	case !wasReduced: // Otherwise the waits are those of calls that the previous limit has admitted.
		b.exactLimit, b.wasReduced = b.exactLimit*bulkheadReduction, true
	}
	b.lastExcess = excess
	b.exactLimit = max(min(b.exactLimit, maxBulkheadShare*float64(maxSlotCount)), minBulkheadLimit)
	b.setLimit(int(b.exactLimit))
}

// EnterBulkhead waits until the call of ctx may read an overloaded range, or returns ErrRefused. The caller
// calls leave after the read. A context with no Ticket does not wait, nor a call that has committed.
func EnterBulkhead(ctx context.Context) (leave func(), err error) {
	t := findTicket(ctx)
	if t == nil || t.hasCommitted.Load() {
		return func() {}, nil
	}
	slots := &t.gate.bulkhead
	if !slots.tryAcquireSlot() {
		t.mutex.Lock()
		slotCount, usedBytes := t.slotCount, t.spent.Load()
		if t.isBulk {
			usedBytes = 0 // bulkQueue.heldBytes already bounds its memory.
		}
		if slots.waitingBytes.Add(usedBytes) <= slots.maxWaitingBytes {
			t.setSlotCount(0)
		}
		t.mutex.Unlock()
		waitedFlow := slots.waitForSlot(ctx, t)
		slots.waitingBytes.Add(-usedBytes)
		if waitedFlow == nil {
			return nil, ErrRefused
		}
		waitedFlow.recordCost(t.spent.Load())
		t.mutex.Lock()
		if !t.isFinished {
			t.setSlotCount(max(t.slotCount, slotCount))
		}
		t.mutex.Unlock()
	}
	return func() { slots.addSlots(-1) }, nil
}
