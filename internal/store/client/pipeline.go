package client

import (
	"context"
	"math/rand/v2"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// StartCommit implements kv.Pipeliner. Batches reach the commit log in parallel,
// and only their submissions to the sequencer are ordered. If that order is lost,
// as in a failover, the sequencer aborts the dependent transaction.
func (c *Client) StartCommit(request *kv.CommitRequest, previous kv.PendingCommit, dependencies []kv.Dependency) (kv.PendingCommit, error) {
	transaction := encodeConflicts(request)
	transaction.ID, transaction.Dependencies = rand.Uint64()|1, make([]wire.Dependency, len(dependencies))
	for i, dependency := range dependencies {
		transaction.Dependencies[i] = wire.Dependency{ReadIndex: dependency.ReadIndex, WriterID: dependency.Writer.(*pendingCommit).id}
	}
	var predecessor *batch
	if previous != nil {
		predecessor = previous.(*pendingCommit).batch
	}
	pending, err := c.startTransaction(request, transaction, predecessor)
	if err != nil {
		return nil, err
	}
	return &pending, nil
}

// waitForPredecessors returns when b may be submitted.
func (b *batch) waitForPredecessors() error {
	for _, sent := range b.predecessors {
		select {
		case <-sent:
		case <-b.ctx.Done():
			return wrapUnavailable(b.ctx.Err())
		}
	}
	return nil
}

func (b *batch) releaseSuccessors() { b.sentOnce.Do(func() { close(b.sent) }) }

// submitBatch calls the leader, and releases the successors of b once its request is queued.
func (c *Client) submitBatch(ctx context.Context, b *batch, leader string, payload []byte) ([]byte, error) {
	replies := make(chan sequencerReply, 1)
	c.transport.Start(leader, wire.MethodSubmit, payload, func(payload []byte, err error) {
		replies <- sequencerReply{payload: payload, err: err}
	})
	b.releaseSuccessors()
	select {
	case reply := <-replies:
		return reply.payload, reply.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
