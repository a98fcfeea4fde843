package feed

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// windowBatchCount is the number of batches that are pulled together, which bounds the memory.
const windowBatchCount = 64

// pendingBatch is a batch with commits, and the state of its pull.
type pendingBatch struct {
	*wire.OrderedBatch
	// recordVersion is that of the order record which lists the batch.
	recordVersion kv.Version
	mutations     wire.Mutations
	isPulled      bool
	tried         []wire.NodeID
	// lastError is nil while each of tried has answered that it lacks the batch.
	lastError error
}

func (f *Feed) visitRecords(ctx context.Context, records []wire.OrderRecord, visit func(kv.Version, []kv.Mutation) error) error {
	var window []*pendingBatch
	for i := range records {
		for j := range records[i].Batches {
			if batch := &records[i].Batches[j]; countCommits(batch) > 0 {
				window = append(window, &pendingBatch{OrderedBatch: batch, recordVersion: records[i].Version})
			}
		}
		if len(window) < windowBatchCount && i+1 < len(records) {
			continue
		}
		if err := f.pullBatches(ctx, window); err != nil {
			return err
		}
		if err := visitBatches(window, visit); err != nil {
			return err
		}
		window = nil
	}
	return nil
}

// visitBatches calls visit once for each order record. It needs all batches of a record.
func visitBatches(batches []*pendingBatch, visit func(kv.Version, []kv.Mutation) error) error {
	var mutations []kv.Mutation
	for i, batch := range batches {
		for entries := batch.mutations; len(entries) > 0; {
			var mutation kv.Mutation
			position, remaining, err := entries.DecodeNext(&mutation)
			if err != nil {
				return fmt.Errorf("the batch at version %d: %w", batch.Version, err)
			}
			if entries = remaining; batch.Committed.Contains(position) {
				batch.ResolveMutation(position, &mutation)
				mutations = append(mutations, mutation)
			}
		}
		if i+1 == len(batches) || batches[i+1].recordVersion != batch.recordVersion {
			if err := visit(batch.recordVersion, mutations); err != nil {
				return err
			}
			mutations = mutations[:0]
		}
	}
	return nil
}

// pullBatches asks the holders in rounds, with one call for each holder in a round.
func (f *Feed) pullBatches(ctx context.Context, batches []*pendingBatch) error {
	for {
		topology, batchesByHolder := f.locator.GetTopology(), map[*wire.Node][]*pendingBatch{}
		for _, batch := range batches {
			if batch.isPulled {
				continue
			}
			holder := f.chooseHolder(topology, batch)
			switch {
			case holder != nil:
				batchesByHolder[holder] = append(batchesByHolder[holder], batch)
			case batch.lastError != nil:
				return fmt.Errorf("%w: pulling the batch at version %d: %w", kv.ErrUnavailable, batch.Version, batch.lastError)
			default:
				return fmt.Errorf("%w: no log node has the batch at version %d", kv.ErrHistoryLost, batch.Version)
			}
		}
		if len(batchesByHolder) == 0 {
			return nil
		}
		var calls sync.WaitGroup
		for holder, requested := range batchesByHolder {
			calls.Go(func() { f.pullFromHolder(ctx, holder, requested) })
		}
		calls.Wait()
	}
}

// chooseHolder returns the best holder that has not been tried, or nil.
func (f *Feed) chooseHolder(topology *wire.Topology, batch *pendingBatch) (best *wire.Node) {
	var bestRank int64
	for _, id := range batch.Holders {
		node := topology.FindNode(id)
		if id > topology.LastNodeID {
			batch.lastError = fmt.Errorf("log node %d is not in the topology of epoch %d yet", id, topology.Epoch)
		}
		if node == nil || slices.Contains(batch.tried, id) {
			continue
		}
		if rank := f.peers.RankPeer(node.Address, node.IsDown, node.Zone != f.zone); best == nil || rank < bestRank {
			best, bestRank = node, rank
		}
	}
	return best
}

func (f *Feed) pullFromHolder(ctx context.Context, holder *wire.Node, batches []*pendingBatch) {
	request := wire.PullRequest{Spans: []kv.Range{{Begin: []byte{}, End: kv.MaxKey}}}
	for _, batch := range batches {
		request.IDs = append(request.IDs, batch.ID)
	}
	var response []wire.Slice
	err := f.callNode(ctx, holder.Address, func(ctx context.Context) error {
		payload, err := f.transport.Call(ctx, holder.Address, wire.MethodPullSlices, request.Encode())
		if err == nil {
			response, err = wire.DecodeSlices(payload)
		}
		return err
	})
	// A response can end early, so only an empty one shows that batches are absent.
	isEmpty := len(response) == 0
	for _, batch := range batches {
		switch {
		case err != nil:
			batch.tried, batch.lastError = append(batch.tried, holder.ID), err
		case isEmpty:
			batch.tried = append(batch.tried, holder.ID)
		case len(response) > 0 && response[0].ID == batch.ID:
			batch.mutations, batch.isPulled, response = response[0].Mutations, true, response[1:]
		}
	}
}
