package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Storage nodes report how long each read message has waited. The reads of an overloaded node spread over all
// replicas. If their range has no healthy one, they wait in the API node's bulkhead instead of at the nodes.

const (
	// A node is overloaded for overloadDuration after most messages of a window have waited maxExecutionWait
	// for a thread. A wait of minWait in the bulkhead prolongs that, and so does one at the node for a quarter
	// of a window's messages. The state then lasts while the bulkhead or the other replicas keep the queue short.
	maxExecutionWait time.Duration = 20 * time.Millisecond
	minWait          time.Duration = 2 * time.Millisecond
	overloadDuration time.Duration = 2 * time.Second
	// A window is over twice as long as the queue that a pause of 50 ms leaves on a node at 75% of its capacity.
	minWindowDuration     time.Duration = 400 * time.Millisecond
	minWindowMessageCount int           = 4
	// A wait of maxPauseWait is too long for such a pause, so the node is overloaded at once.
	maxPauseWait time.Duration = 100 * time.Millisecond
	// A read goes to an overloaded node only if the others have longer queues, to which an early hedge would add.
	overloadedHedgeDelay time.Duration = 250 * time.Millisecond
)

// overloadTracker collects the wire.ReadDelays of the shared read messages.
type overloadTracker struct {
	// endTimes has each recently overloaded node. It is nil if there is none.
	// A stored map does not change, and mutex serializes its replacement.
	endTimes atomic.Pointer[map[wire.NodeID]time.Time]

	mutex   sync.Mutex
	queues  admission.ReadQueues
	windows map[wire.NodeID]*waitWindow
}

// waitWindow counts the messages of one node since startTime. A window starts with a wait.
type waitWindow struct {
	startTime                              time.Time
	messageCount, waitCount, longWaitCount int
}

// bulkheadUse says how a read has passed the bulkhead.
type bulkheadUse uint8

const (
	bulkheadUnused bulkheadUse = iota
	bulkheadPassed
	bulkheadWaited
)

// recordDelays takes those of a message, and the highest bulkheadUse of its reads.
func (t *overloadTracker) recordDelays(id wire.NodeID, delays wire.ReadDelays, use bulkheadUse) {
	isLong := delays.ExecutionWait >= maxExecutionWait
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.queues.MessageCount++
	t.queues.TotalWait += delays.VersionWait + delays.ExecutionWait
	if use != bulkheadUnused && isLong {
		t.queues.BulkheadExcess++
	} else if use != bulkheadUnused {
		t.queues.BulkheadExcess--
	}
	if delays.ExecutionWait < minWait && use != bulkheadWaited && t.windows[id] == nil {
		return
	}
	now := time.Now()
	if t.addToWindowLocked(id, delays.ExecutionWait, now) || delays.ExecutionWait >= maxPauseWait ||
		(use == bulkheadWaited && t.isOverloaded(id, now)) {
		t.markOverloadedLocked(id, now)
	}
}

// recordRefusal takes a wire.ReadBusy as a full queue, unless the node has had no recent wait, as during its start.
func (t *overloadTracker) recordRefusal(id wire.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if window, now := t.windows[id], time.Now(); window != nil && now.Sub(window.startTime) < overloadDuration {
		t.markOverloadedLocked(id, now)
	}
}

func (t *overloadTracker) markOverloadedLocked(id wire.NodeID, now time.Time) {
	if !t.isOverloaded(id, now.Add(overloadDuration-minWindowDuration)) {
		endTimes := t.copyCurrentLocked(now)
		endTimes[id] = now.Add(overloadDuration)
		t.endTimes.Store(&endTimes)
	}
}

// addToWindowLocked reports whether a message ends a window that starts or prolongs an overload.
func (t *overloadTracker) addToWindowLocked(id wire.NodeID, wait time.Duration, now time.Time) bool {
	if t.windows == nil {
		t.windows = map[wire.NodeID]*waitWindow{}
	}
	window := t.windows[id]
	if window == nil || now.Sub(window.startTime) >= overloadDuration {
		window = &waitWindow{startTime: now}
		t.windows[id] = window
	}
	window.messageCount++
	if wait >= minWait {
		window.waitCount++
	}
	if wait >= maxExecutionWait {
		window.longWaitCount++
	}
	isComplete := now.Sub(window.startTime) >= minWindowDuration && window.messageCount >= minWindowMessageCount
	if isComplete || window.waitCount == 0 {
		delete(t.windows, id)
	}
	return isComplete && (2*window.longWaitCount > window.messageCount ||
		(4*window.waitCount > window.messageCount && t.isOverloaded(id, now)))
}

func (t *overloadTracker) copyCurrentLocked(now time.Time) map[wire.NodeID]time.Time {
	current := map[wire.NodeID]time.Time{}
	if previous := t.endTimes.Load(); previous != nil {
		maps.Copy(current, *previous)
	}
	maps.DeleteFunc(current, func(_ wire.NodeID, endTime time.Time) bool { return !now.Before(endTime) })
	return current
}

func (t *overloadTracker) isOverloaded(id wire.NodeID, now time.Time) bool {
	endTimes := t.endTimes.Load()
	return endTimes != nil && now.Before((*endTimes)[id])
}

// selectOverloadTracker returns the tracker of the queue in which a node keeps a message of operations.
func (q *readQueue) selectOverloadTracker(operations []*readOperation) *overloadTracker {
	if slices.ContainsFunc(operations, func(operation *readOperation) bool { return !operation.IsScan }) {
		return &q.overload
	}
	return &q.scanOverload
}

// isOverloadedForScans covers both queues of a node, since a scan may share a message with point reads.
func (q *readQueue) isOverloadedForScans(id wire.NodeID, now time.Time) bool {
	return q.overload.isOverloaded(id, now) || q.scanOverload.isOverloaded(id, now)
}

// GetReadQueues implements admission.Config.GetReadQueues.
func (c *Client) GetReadQueues() admission.ReadQueues {
	shared, scans := c.reads.overload.getQueues(), c.reads.scanOverload.getQueues()
	return admission.ReadQueues{
		MessageCount: shared.MessageCount + scans.MessageCount, TotalWait: shared.TotalWait + scans.TotalWait,
		BulkheadExcess: shared.BulkheadExcess + scans.BulkheadExcess,
	}
}

func (t *overloadTracker) getQueues() admission.ReadQueues {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.endTimes.Load() != nil && len(t.copyCurrentLocked(time.Now())) == 0 {
		t.endTimes.Store(nil) // Reads skip their check again.
	}
	return t.queues
}

// enterBulkhead is admission.EnterBulkhead for call.
func enterBulkhead(ctx context.Context, call *readCall) (leave func(), err error) {
	startTime := time.Now()
	leave, err = admission.EnterBulkhead(ctx)
	call.bulkheadUse = bulkheadPassed
	if time.Since(startTime) >= minWait {
		call.bulkheadUse = bulkheadWaited
	}
	return leave, err
}

func getBulkheadUse(operations []*readOperation) (use bulkheadUse) {
	for _, operation := range operations {
		use = max(use, operation.call.bulkheadUse)
	}
	return use
}

// needsOverloadedRange reports whether one of operations has only overloaded replicas, apart from those that are down
// and a minority of suspect ones. Bulk reads do not count, since they have their own windows.
func (c *Client) needsOverloadedRange(operations []readOperation) bool {
	if c.reads.overload.endTimes.Load() == nil && c.reads.scanOverload.endTimes.Load() == nil {
		return false
	}
	topology, now := c.locator.GetTopology(), time.Now()
	for i := range operations {
		if !operations[i].IsBulk && c.isRangeOverloaded(topology, &operations[i], now) {
			return true
		}
	}
	return false
}

func (c *Client) isRangeOverloaded(topology *wire.Topology, operation *readOperation, now time.Time) bool {
	var overloadedCount, otherCount int
	var other *wire.Node
	for _, id := range topology.Ranges[topology.FindRange(operation.Begin)].Replicas {
		isOverloaded := c.reads.overload.isOverloaded(id, now) || (operation.IsScan && c.reads.scanOverload.isOverloaded(id, now))
		if node := topology.FindNode(id); isOverloaded {
			overloadedCount++
		} else if node != nil && !node.IsDown && !c.location.IsRemote(node) {
			other, otherCount = node, otherCount+1
		}
	}
	return overloadedCount > otherCount &&
		(otherCount == 0 || (otherCount == 1 && c.reads.peers.IsSuspect(other.Address, now)))
}
