package client

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/ranking"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// A scan of more than maxSharedScanRows travels alone, so that it delays no other read.
	maxSharedScanRows        = 100
	maxOperationsPerMessage  = 128
	maxLargeValuesPerMessage = 32

	// After every replica has been tried, an operation waits before its next
	// round. The delay doubles from minRoundDelay to maxRoundDelay.
	minRoundDelay = 5 * time.Millisecond
	maxRoundDelay = 160 * time.Millisecond
)

type readQueue struct {
	peers peerSet

	// flushing is a buffer of the flush loop.
	flushing []*readOperation

	dispatchMu sync.Mutex
	targets    map[wire.NodeID]*readTarget

	mu      sync.Mutex
	pending []*readOperation
}

// readTarget is a storage node during one flush.
type readTarget struct {
	node                  *wire.Node
	penalty               int
	message, largeMessage []*readOperation
}

// readAttempts is the history of an operation's current round over its replicas.
type readAttempts struct {
	tried      []wire.NodeID
	refusals   []wire.ReadStatus
	roundDelay time.Duration
}

func (c *Client) flushReads() {
	q := &c.reads
	q.mu.Lock()
	q.flushing, q.pending = q.pending, q.flushing[:0]
	q.mu.Unlock()
	c.dispatchReads(q.flushing)
	clear(q.flushing)
}

// dispatchReads sends operations in as few messages as possible.
func (c *Client) dispatchReads(operations []*readOperation) {
	q := &c.reads
	q.dispatchMu.Lock()
	defer q.dispatchMu.Unlock()
	topology, now := c.locator.GetTopology(), time.Now()
	if q.targets == nil {
		q.targets = map[wire.NodeID]*readTarget{}
	}
	for _, operation := range operations {
		if operation.isFinished.Load() || operation.call.isAbandoned.Load() {
			continue
		}
		index := topology.FindRange(operation.Begin)
		if operation.IsScan && bytes.Compare(operation.End, topology.GetBounds(index).End) > 0 {
			operation.finish(wire.ReadResult{Status: wire.ReadNotOwner})
			continue
		}
		switch target := c.chooseReplica(topology, index, operation, now); {
		case target == nil:
			c.endRound(operation)
		case operation.IsScan && (operation.RowLimit == 0 || operation.RowLimit > maxSharedScanRows):
			c.sendLargeMessage(target.node, []*readOperation{operation})
		case operation.isLarge:
			target.largeMessage = append(target.largeMessage, operation)
		default:
			if target.message = append(target.message, operation); len(target.message) == maxOperationsPerMessage {
				c.sendSharedMessage(target)
			}
		}
	}
	for _, target := range q.targets {
		c.sendSharedMessage(target)
		for operations := range slices.Chunk(target.largeMessage, maxLargeValuesPerMessage) {
			c.sendLargeMessage(target.node, operations)
		}
	}
	clear(q.targets)
}

// chooseReplica returns the best untried replica of the range at index, or nil.
func (c *Client) chooseReplica(topology *wire.Topology, index int, operation *readOperation, now time.Time) *readTarget {
	var best *readTarget
	replicas, attempts := topology.Ranges[index].Replicas, operation.attempts
	if attempts != nil && (slices.Contains(attempts.refusals, wire.ReadTooOld) || slices.Contains(attempts.refusals, wire.ReadNotOwner)) {
		replicas = slices.Concat(replicas, c.locator.GetFormerReplicas(operation.Begin))
	}
	for i := range replicas {
		id := replicas[(int(c.id>>40)+index+i)%len(replicas)]
		if attempts != nil && slices.Contains(attempts.tried, id) {
			continue
		}
		target := c.reads.targets[id]
		if target == nil {
			node := topology.FindNode(id)
			if node == nil { // a former replica that has left the cluster
				continue
			}
			target = &readTarget{node: node, penalty: ranking.CombineFlags(node.IsDown, c.reads.peers.isSuspect(node.Address, now), node.Zone != c.zone)}
			c.reads.targets[id] = target
		}
		if best == nil || target.penalty < best.penalty {
			best = target
		}
	}
	return best
}

func (c *Client) sendSharedMessage(target *readTarget) {
	if len(target.message) > 0 {
		c.sendReads(target.node, target.message, c.reads.peers.startTimer(target.node.Address), c.reads.peers.getHedgeDelay())
		target.message = nil
	}
}

// sendLargeMessage sends operations whose transfer time says nothing about node.
func (c *Client) sendLargeMessage(node *wire.Node, operations []*readOperation) {
	c.sendReads(node, operations, callTimer{}, max(fixedHedgeDelay, c.reads.peers.getHedgeDelay()))
}

// sendReads sends one message. Whichever comes first, the hedge timer or the
// reply, queues the unfinished operations again.
func (c *Client) sendReads(node *wire.Node, operations []*readOperation, timer callTimer, hedgeDelay time.Duration) {
	request := make([]byte, 0, 64*len(operations))
	for _, operation := range operations {
		request = operation.Append(request)
	}
	hedge := time.AfterFunc(hedgeDelay, func() {
		for _, operation := range operations {
			c.retryRead(operation, node.ID)
		}
	})
	stepTimer := c.startStepTimer("read")
	c.transport.Start(node.Address, wire.MethodRead, request, func(response []byte, err error) {
		stepTimer.ObserveDuration()
		timer.stop(err)
		ownsOperations, isBusy := hedge.Stop(), false
		for _, operation := range operations {
			var result wire.ReadResult
			if err == nil {
				result, response, err = wire.DecodeReadResult(response)
			}
			isBusy = isBusy || result.Status == wire.ReadBusy || result.Status == wire.ReadBehind
			switch {
			case err == nil && result.Status <= wire.ReadRows:
				operation.finish(result)
			case ownsOperations && err == nil:
				c.retryRead(operation, node.ID, result.Status)
			case ownsOperations:
				c.retryRead(operation, node.ID)
			}
		}
		if err != nil || isBusy {
			c.reads.peers.recordFailure(node.Address)
		}
	})
}

func (c *Client) retryRead(operation *readOperation, tried wire.NodeID, refusal ...wire.ReadStatus) {
	if operation.attempts == nil {
		operation.attempts = &readAttempts{roundDelay: minRoundDelay}
	}
	operation.attempts.tried = append(operation.attempts.tried, tried)
	operation.attempts.refusals = append(operation.attempts.refusals, refusal...)
	c.queueRead(operation)
}

func (c *Client) queueRead(operation *readOperation) {
	c.reads.mu.Lock()
	c.reads.pending = append(c.reads.pending, operation)
	c.reads.mu.Unlock()
	c.requestFlush()
}

// endRound handles an operation that has no untried replica.
func (c *Client) endRound(operation *readOperation) {
	attempts := operation.attempts
	if attempts == nil { // the range has no replica
		operation.finish(wire.ReadResult{Status: wire.ReadBusy})
		return
	}
	isLastRound := attempts.roundDelay == maxRoundDelay
	switch {
	case slices.Contains(attempts.refusals, wire.ReadTooOld),
		// The range map has had time to arrive, so the range moved after this version.
		isLastRound && slices.Contains(attempts.refusals, wire.ReadNotOwner):
		operation.finish(wire.ReadResult{Status: wire.ReadTooOld})
	case isLastRound && len(attempts.refusals) == len(attempts.tried) && !slices.Contains(attempts.refusals, wire.ReadBehind):
		operation.finish(wire.ReadResult{Status: wire.ReadBusy})
	default:
		operation.attempts = &readAttempts{roundDelay: min(2*attempts.roundDelay, maxRoundDelay)}
		time.AfterFunc(attempts.roundDelay, func() { c.queueRead(operation) })
	}
}
