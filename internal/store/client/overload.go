package client

import (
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
	// A node is overloaded for overloadDuration after a message has waited maxExecutionWait for a thread.
	// A wait of minExecutionWait prolongs that, so the state lasts while the bulkhead keeps the queue short.
	maxExecutionWait = 20 * time.Millisecond
	minExecutionWait = 2 * time.Millisecond
	overloadDuration = 2 * time.Second
	// A read goes to an overloaded node only if the others have longer queues, to which an early hedge would add.
	overloadedHedgeDelay = 250 * time.Millisecond
)

// overloadTracker collects the wire.ReadDelays of the shared read messages.
type overloadTracker struct {
	messageCount, totalWait, overloadCount atomic.Int64
	// endTimes has the end of each recently overloaded node's state. It is nil if there is no such
	// node. A stored map does not change, and mutex serializes its replacement.
	endTimes atomic.Pointer[map[wire.NodeID]time.Time]
	mutex    sync.Mutex
}

func (t *overloadTracker) recordDelays(id wire.NodeID, delays wire.ReadDelays) {
	t.messageCount.Add(1)
	t.totalWait.Add(int64(delays.VersionWait + delays.ExecutionWait))
	if delays.ExecutionWait >= maxExecutionWait {
		t.overloadCount.Add(1)
	} else if delays.ExecutionWait < minExecutionWait || !t.isOverloaded(id, time.Now()) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	endTimes := t.copyCurrentLocked()
	endTimes[id] = time.Now().Add(overloadDuration)
	t.endTimes.Store(&endTimes)
}

func (t *overloadTracker) copyCurrentLocked() map[wire.NodeID]time.Time {
	current, now := map[wire.NodeID]time.Time{}, time.Now()
	if previous := t.endTimes.Load(); previous != nil {
		for id, endTime := range *previous {
			if now.Before(endTime) {
				current[id] = endTime
			}
		}
	}
	return current
}

func (t *overloadTracker) isOverloaded(id wire.NodeID, now time.Time) bool {
	endTimes := t.endTimes.Load()
	return endTimes != nil && now.Before((*endTimes)[id])
}

// GetReadQueues implements admission.Config.GetReadQueues.
func (c *Client) GetReadQueues() admission.ReadQueues {
	t := &c.reads.overload
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.endTimes.Load() != nil && len(t.copyCurrentLocked()) == 0 {
		t.endTimes.Store(nil) // Reads skip their check again.
	}
	return admission.ReadQueues{
		MessageCount: t.messageCount.Load(), TotalWait: time.Duration(t.totalWait.Load()),
		OverloadCount: t.overloadCount.Load(),
	}
}

// needsOverloadedRange reports whether one of operations has an overloaded replica, and no healthy one.
// Bulk reads do not count, since they have their own windows.
func (c *Client) needsOverloadedRange(operations []readOperation) bool {
	if c.reads.overload.endTimes.Load() == nil {
		return false
	}
	topology, now := c.locator.GetTopology(), time.Now()
	isOverloaded := func(id wire.NodeID) bool { return c.reads.overload.isOverloaded(id, now) }
	isAvailable := func(id wire.NodeID) bool {
		node := topology.FindNode(id)
		return node != nil && !node.IsDown && !isOverloaded(id) && !c.reads.peers.IsSuspect(node.Address, now)
	}
	for i := range operations {
		replicas := topology.Ranges[topology.FindRange(operations[i].Begin)].Replicas
		if !operations[i].IsBulk && slices.ContainsFunc(replicas, isOverloaded) &&
			!slices.ContainsFunc(replicas, isAvailable) {
			return true
		}
	}
	return false
}
