package client

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// readMessage is the operations that travel to one node together. Whichever comes
// first, its hedge or its reply, queues the unfinished operations again.
type readMessage struct {
	node       *wire.Node
	operations []*readOperation
	// resultIndexes has, for each operation, the index of its result in the reply.
	// Equal operations, such as the reads of a hot item, are sent once.
	resultIndexes []uint8
	// isSettled is set by the first of the two, which thereby owns the operations' attempts.
	isSettled atomic.Bool
	hedge     atomic.Pointer[time.Timer]
}

// newReadMessage returns a message that is hedged after the first multiple of
// hedgeDelay at which isLate, which may be nil, and the budget allow it.
func (c *Client) newReadMessage(node *wire.Node, operations []*readOperation, hedgeDelay time.Duration, isLate func() bool) *readMessage {
	message := &readMessage{node: node, operations: operations}
	c.reads.hedges.deposit(hedgeCreditPerMessage)
	var tryHedge func()
	tryHedge = func() {
		switch {
		case message.isSettled.Load():
		case (isLate != nil && !isLate()) || !c.reads.hedges.tryWithdraw():
			message.hedge.Store(time.AfterFunc(hedgeDelay, tryHedge))
		case message.isSettled.CompareAndSwap(false, true):
			for _, operation := range operations {
				c.retryRead(operation, node.ID)
			}
		}
	}
	message.hedge.CompareAndSwap(nil, time.AfterFunc(hedgeDelay, tryHedge))
	return message
}

// sendReadMessage sends message, and calls onReply when its reply or error arrives.
func (c *Client) sendReadMessage(transport *rpc.Client, message *readMessage, onReply func(error)) {
	request := make([]byte, 0, 64*len(message.operations))
	message.resultIndexes = make([]uint8, len(message.operations))
	var distinct [maxOperationsPerMessage][]byte // the encoded operations
	distinctCount := 0
	for i, operation := range message.operations {
		extended := operation.Append(request)
		encoded := extended[len(request):]
		index := slices.IndexFunc(distinct[:distinctCount], func(earlier []byte) bool { return bytes.Equal(earlier, encoded) })
		if index < 0 {
			index, request = distinctCount, extended
			distinct[index] = encoded
			distinctCount++
		}
		message.resultIndexes[i] = uint8(index)
	}
	stepTimer := c.startStepTimer("read")
	transport.Start(message.node.Address, wire.MethodRead, request, func(response []byte, err error) {
		stepTimer.ObserveDuration()
		c.handleReadReply(message, response, err)
		onReply(err)
	})
}

func (c *Client) handleReadReply(message *readMessage, response []byte, err error) {
	message.hedge.Load().Stop()
	ownsOperations := message.isSettled.CompareAndSwap(false, true)
	isBusy := false
	// results[i] is the rest of the response from result i. Each operation decodes
	// its own copy, since a scan's caller may append to the rows.
	results := append(make([][]byte, 0, maxOperationsPerMessage+1), response)
	for i, operation := range message.operations {
		var result wire.ReadResult
		if err == nil {
			index := int(message.resultIndexes[i])
			result, response, err = wire.DecodeReadResult(results[index])
			if index == len(results)-1 {
				results = append(results, response)
			}
		}
		isBusy = isBusy || result.Status == wire.ReadBusy || result.Status == wire.ReadBehind
		switch {
		case err == nil && result.Status <= wire.ReadRows:
			operation.finish(result)
		case ownsOperations && err == nil:
			c.retryRead(operation, message.node.ID, result.Status)
		case ownsOperations:
			c.retryRead(operation, message.node.ID)
		}
	}
	if err != nil || isBusy {
		c.reads.peers.RecordFailure(message.node.Address)
	}
}

// A hedge costs hedgeCost credits, so in the long run about a fifth of the messages are
// hedged at most. The burst covers the messages in flight when a node fails.
const (
	hedgeCost             = 10
	hedgeCreditPerMessage = 2
	maxHedgeDebt          = 200 * hedgeCost
)

// hedgeBudget keeps hedges from multiplying the load of a store that is slow
// everywhere. Its zero value is full.
type hedgeBudget struct{ debt atomic.Int64 }

func (b *hedgeBudget) deposit(credit int64) {
	if b.debt.Load() > 0 {
		b.debt.Add(-credit)
	}
}

// tryWithdraw reports whether a hedge may be sent. A refusal earns one credit, so
// a message to a silent node is hedged even if no other message is sent.
func (b *hedgeBudget) tryWithdraw() bool {
	if b.debt.Load() >= maxHedgeDebt {
		b.deposit(1)
		return false
	}
	b.debt.Add(hedgeCost)
	return true
}
