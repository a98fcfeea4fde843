package sequencer

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/ordering"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// earlyBatchRetention is the least time for which a submission and its notices wait for each other.
	earlyBatchRetention = time.Second
	// maxEarlyBatchCount shortens that time, to 0.3 s with 400 busy clients.
	maxEarlyBatchCount = 1 << 16
)

var errRepeated = errors.New("the batch was submitted again")

// earlyBatches holds the copies of recent batches that log nodes have reported. A leader joins them with the
// submissions that precede their batch's durability. Nothing is decided about a batch while it is here, so a slow
// append delays no other batch. A follower consults them for its appendGate. It is safe for concurrent use.
type earlyBatches struct {
	mutex             sync.Mutex
	current, previous map[wire.BatchID]*earlyBatch
	rotationTime      time.Time
}

type earlyBatch struct {
	submitted *ordering.Submission // nil until it arrives
	// copies has the Holders, HolderEpochs and Routing that the notices and the submission have reported.
	copies wire.SubmitRequest
}

func (b *earlyBatch) addCopy(response wire.AppendResponse) {
	copies := &b.copies
	if index := slices.Index(copies.Holders, response.Holder); index >= 0 {
		copies.HolderEpochs[index] = max(copies.HolderEpochs[index], response.RegisteredEpoch)
	} else {
		copies.Holders = append(copies.Holders, response.Holder)
		copies.HolderEpochs = append(copies.HolderEpochs, response.RegisteredEpoch)
	}
	if response.Routing.Epoch > copies.Routing.Epoch {
		copies.Routing = response.Routing
	}
}

// appendHolders appends to output the nodes whose copy counts in topology.
func (b *earlyBatch) appendHolders(output []*wire.Node, topology *wire.Topology) []*wire.Node {
	for _, id := range topology.SelectCurrentHolders(make([]wire.NodeID, 0, 4), &b.copies) {
		if node := topology.FindNode(id); node.AcceptsBatches() {
			output = append(output, node)
		}
	}
	return output
}

func (e *earlyBatches) findBatchLocked(id wire.BatchID) *earlyBatch {
	if batch := e.current[id]; batch != nil {
		return batch
	}
	return e.previous[id]
}

// updateBatch returns the submission if update has made its batch safe to order.
func (e *earlyBatches) updateBatch(id wire.BatchID, topology *wire.Topology, update func(*earlyBatch)) *ordering.Submission {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.current) >= maxEarlyBatchCount || time.Since(e.rotationTime) >= earlyBatchRetention {
		e.rotateLocked()
	}
	batch := e.findBatchLocked(id)
	if batch == nil {
		batch = &earlyBatch{}
		e.current[id] = batch
	}
	update(batch)
	if batch.submitted == nil || topology.Epoch == 0 ||
		!topology.IsSafePlacement(batch.appendHolders(make([]*wire.Node, 0, 4), topology), topology.ReplicationFactor) {
		return nil
	}
	delete(e.current, id)
	delete(e.previous, id)
	request, copies := &batch.submitted.Request, &batch.copies
	request.Holders, request.HolderEpochs, request.Routing = copies.Holders, copies.HolderEpochs, copies.Routing
	request.PendingHolders = slices.DeleteFunc(request.PendingHolders, func(id wire.NodeID) bool {
		return slices.Contains(copies.Holders, id)
	})
	return batch.submitted
}

// hasCopyOutside reports whether the batch with id has a copy that counts in topology, and is not in region.
func (e *earlyBatches) hasCopyOutside(id wire.BatchID, topology *wire.Topology, region string) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	batch := e.findBatchLocked(id)
	isOutside := func(holder *wire.Node) bool { return holder.Region != region }
	return batch != nil && slices.ContainsFunc(batch.appendHolders(make([]*wire.Node, 0, 4), topology), isOutside)
}

func (e *earlyBatches) rotateLocked() {
	for _, batch := range e.previous {
		if batch.submitted != nil {
			batch.submitted.Reply.Fail(ordering.ErrNotDurable)
		}
	}
	e.previous, e.current = e.current, map[wire.BatchID]*earlyBatch{}
	e.rotationTime = time.Now()
}

func (s *Sequencer) handleSubmitEarly(payload []byte, reply rpc.Reply) {
	submitted := s.decodeSubmission(payload, reply)
	if submitted == nil {
		return
	}
	submitted.IsEarly = true
	request, topology := &submitted.Request, s.view.Load().state.Topology
	if topology.HasHomeCopies(request.Holders, s.config.Self.Region) { // the followers wait for the next copy
		s.sendToRaftMember(submitted)
		return
	}
	ready := s.earlyBatches.updateBatch(request.ID, topology, func(batch *earlyBatch) {
		if batch.submitted != nil { // a hedge
			batch.submitted.Reply.Fail(errRepeated)
		}
		batch.submitted = submitted
		for i := range min(len(request.Holders), len(request.HolderEpochs)) {
			batch.addCopy(wire.AppendResponse{
				Holder: request.Holders[i], RegisteredEpoch: request.HolderEpochs[i], Routing: request.Routing,
			})
		}
	})
	if ready != nil {
		s.sendToRaftMember(ready)
	}
}

func (s *Sequencer) handleNotices(payload []byte, _ rpc.Reply) {
	if notices, err := wire.DecodeDurableNotices(payload); err == nil {
		s.recordNotices(notices...)
	}
}

func (s *Sequencer) recordNotices(notices ...wire.DurableNotice) {
	v := s.view.Load()
	for _, notice := range notices {
		addCopy := func(batch *earlyBatch) { batch.addCopy(notice.AppendResponse) }
		if ready := s.earlyBatches.updateBatch(notice.ID, v.state.Topology, addCopy); ready != nil {
			s.sendToRaftMember(ready)
		}
	}
	if !v.isElected {
		s.turnJob.Schedule() // an append may wait for them
	}
}
