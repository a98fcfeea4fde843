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
	// Only a queue that lasts standingQueueDuration lowers the bulkhead's limit. A node near its
	// capacity has single long waits, and a limit that fell for each would hold it below that capacity.
	standingQueueDuration = 50 * time.Millisecond
	// A read goes to an overloaded node only if the others have longer queues, to which an early hedge would add.
	overloadedHedgeDelay = 250 * time.Millisecond
)

// overloadTracker collects the wire.ReadDelays of the shared read messages.
type overloadTracker struct {
	messageCount, totalWait, overloadCount atomic.Int64
	// nodes has each recently overloaded node. It is nil if there is none.
	// A stored map does not change, and mutex serializes its replacement. Of concurrent updates of a node, one wins.
	nodes atomic.Pointer[map[wire.NodeID]overloadedNode]
	mutex sync.Mutex
}

type overloadedNode struct {
	endTime time.Time
	// Every message since queueStartTime has waited minExecutionWait. It is zero after one that has not.
	queueStartTime time.Time
}

func (t *overloadTracker) recordDelays(id wire.NodeID, delays wire.ReadDelays) {
	t.messageCount.Add(1)
	t.totalWait.Add(int64(delays.VersionWait + delays.ExecutionWait))
	isLongWait := delays.ExecutionWait >= maxExecutionWait
	if !isLongWait && t.nodes.Load() == nil {
		return
	}
	now := time.Now()
	node := t.getNode(id)
	switch {
	case !isLongWait && !now.Before(node.endTime):
		return
	case delays.ExecutionWait < minExecutionWait && node.queueStartTime.IsZero():
		return
	case delays.ExecutionWait < minExecutionWait:
		node.queueStartTime = time.Time{}
	case node.queueStartTime.IsZero() || !now.Before(node.endTime):
		node.queueStartTime = now
	case isLongWait && now.Sub(node.queueStartTime) >= standingQueueDuration:
		t.overloadCount.Add(1)
	}
	node.endTime = now.Add(overloadDuration)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	nodes := t.copyCurrentLocked()
	nodes[id] = node
	t.nodes.Store(&nodes)
}

func (t *overloadTracker) copyCurrentLocked() map[wire.NodeID]overloadedNode {
	current, now := map[wire.NodeID]overloadedNode{}, time.Now()
	if previous := t.nodes.Load(); previous != nil {
		for id, node := range *previous {
			if now.Before(node.endTime) {
				current[id] = node
			}
		}
	}
	return current
}

func (t *overloadTracker) getNode(id wire.NodeID) (node overloadedNode) {
	if nodes := t.nodes.Load(); nodes != nil {
		node = (*nodes)[id]
	}
	return node
}

func (t *overloadTracker) isOverloaded(id wire.NodeID, now time.Time) bool {
	return now.Before(t.getNode(id).endTime)
}

// GetReadQueues implements admission.Config.GetReadQueues.
func (c *Client) GetReadQueues() admission.ReadQueues {
	t := &c.reads.overload
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.nodes.Load() != nil && len(t.copyCurrentLocked()) == 0 {
		t.nodes.Store(nil) // Reads skip their check again.
	}
	return admission.ReadQueues{
		MessageCount: t.messageCount.Load(), TotalWait: time.Duration(t.totalWait.Load()),
		OverloadCount: t.overloadCount.Load(),
	}
}

// needsOverloadedRange reports whether one of operations has an overloaded replica, and no healthy one.
// Bulk reads do not count, since they have their own windows.
func (c *Client) needsOverloadedRange(operations []readOperation) bool {
	if c.reads.overload.nodes.Load() == nil {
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
