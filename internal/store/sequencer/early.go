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

// earlyBatchRetention is the least time for which a submission and its notices wait for each other.
const earlyBatchRetention = time.Second

var (
	errNotDurable = errors.New("too few holders have reported the batch")
	errRepeated   = errors.New("the batch was submitted again")
)

// earlyBatches joins the submissions that precede their batch's durability with
// the notices of the holders. Nothing is decided about a batch while it is here,
// so a slow append delays no other batch. It is safe for concurrent use.
type earlyBatches struct {
	mutex             sync.Mutex
	current, previous map[wire.BatchID]*earlyBatch
	rotationTime      time.Time
}

type earlyBatch struct {
	submitted *ordering.Submission // nil until it arrives
	holders   []*wire.Node
	routing   wire.Routing
}

// updateBatch returns the submission if update has made its batch safe to order.
func (e *earlyBatches) updateBatch(id wire.BatchID, topology *wire.Topology, update func(*earlyBatch)) *ordering.Submission {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.current) >= queueCapacity || time.Since(e.rotationTime) >= earlyBatchRetention {
		e.rotateLocked()
	}
	batch := e.current[id]
	if batch == nil {
		batch = e.previous[id]
	}
	if batch == nil {
		batch = &earlyBatch{}
		e.current[id] = batch
	}
	update(batch)
	if batch.submitted == nil || topology.Epoch == 0 || !topology.IsSafePlacement(batch.holders, topology.ReplicationFactor) {
		return nil
	}
	delete(e.current, id)
	delete(e.previous, id)
	request := &batch.submitted.Request
	request.Holders, request.HolderEpochs, request.Routing = nil, nil, batch.routing
	for _, holder := range batch.holders {
		request.Holders, request.HolderEpochs = append(request.Holders, holder.ID), append(request.HolderEpochs, holder.RegisteredEpoch)
	}
	return batch.submitted
}

func (e *earlyBatches) rotateLocked() {
	for _, batch := range e.previous {
		if batch.submitted != nil {
			batch.submitted.Reply.Fail(errNotDurable)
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
	ready := s.earlyBatches.updateBatch(submitted.Request.ID, s.view.Load().state.Topology, func(batch *earlyBatch) {
		if batch.submitted != nil { // a hedge
			batch.submitted.Reply.Fail(errRepeated)
		}
		batch.submitted = submitted
	})
	if ready != nil {
		s.sendToRaftMember(ready)
	}
}

func (s *Sequencer) handleNotices(payload []byte, _ rpc.Reply) {
	notices, err := wire.DecodeDurableNotices(payload)
	if err != nil {
		return
	}
	topology := s.view.Load().state.Topology
	for _, notice := range notices {
		holder := topology.FindNode(notice.Holder)
		if holder == nil || notice.RegisteredEpoch < holder.RegisteredEpoch {
			continue
		}
		ready := s.earlyBatches.updateBatch(notice.ID, topology, func(batch *earlyBatch) {
			if !slices.ContainsFunc(batch.holders, func(other *wire.Node) bool { return other.ID == holder.ID }) {
				batch.holders = append(batch.holders, holder)
			}
			if notice.Routing.Epoch > batch.routing.Epoch {
				batch.routing = notice.Routing
			}
		})
		if ready != nil {
			s.sendToRaftMember(ready)
		}
	}
}
