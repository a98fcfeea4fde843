package sequencer

import (
	"bytes"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/relay"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	maxPartBytes = 256 << 10
	// maxServedBytes take a few milliseconds to copy and compress. Raft's messages are then
	// handled again, so subscribers that catch up delay neither a commit nor a heartbeat for longer.
	maxServedBytes = 1 << 20
)

func (s *Sequencer) handleSubscribe(payload []byte, reply rpc.Reply) {
	request, err := wire.DecodeSubscribeRequest(payload)
	if err == nil {
		err = s.queueTask(func(r *raftMember) {
			if err := wire.CheckCallerGroup(request.GroupID, r.state.GroupID); err != nil {
				reply.Fail(err)
				return
			}
			r.subscriptions.Add(request, reply)
			r.hasUnservedSubscriber = true
		})
	}
	if err != nil {
		reply.Fail(err)
	}
}

func (r *raftMember) serveSubscriptions() {
	r.hasUnservedSubscriber = r.subscriptions.Serve(r.findPart, maxServedBytes)
}

// serveBacklog ends a turn. It requests another if a subscriber still lacks records.
func (r *raftMember) serveBacklog() {
	if r.hasUnservedSubscriber {
		r.serveSubscriptions()
	}
	if r.hasUnservedSubscriber {
		r.turnJob.Schedule()
	}
}

// findPart is a relay.FindPartFunc.
func (r *raftMember) findPart(after kv.Version) (relay.Part, error) {
	switch {
	case !r.view.Load().isServing:
		return relay.Part{}, errNoLeader
	case after < r.recordLog.getBlockStart(0).Version:
		return relay.Part{}, relay.ErrTrimmed
	case after >= r.state.Version:
		return relay.Part{}, nil
	}
	start, records := r.findRecords(after)
	if start == nil { // collectBlocks serves the subscribers again
		return relay.Part{}, nil
	}
	var pieces [][]byte
	records = selectRecordsAfter(records, after)
	for i, byteCount := 0, 0; i < len(records) && byteCount < maxPartBytes; i++ {
		encoded, err := r.encodeSuccessor(after, &records[i])
		if err != nil {
			return relay.Part{}, err
		}
		pieces, byteCount, after = append(pieces, encoded), byteCount+len(encoded), records[i].version
	}
	part := pieces[0] // a subscriber that is current needs no copy
	if len(pieces) > 1 {
		part = bytes.Join(pieces, nil)
	}
	return relay.Part{Records: rpc.NewSharedPayload(part), Version: after}, nil
}

// encodeSuccessor returns record for a subscriber at version after. If that is
// not the preceding version, the subscriber has applied records that were lost.
func (r *raftMember) encodeSuccessor(after kv.Version, record *storedRecord) ([]byte, error) {
	if record.previousVersion == after {
		return record.encoded, nil
	}
	if record.version > r.state.Recovery.getAcceptedLossVersion() {
		return nil, rpc.Refusef("version %d is not in the commit order, which goes from %d to %d: this storage node has applied commits that the sequencer has lost; see docs/design/sequencer.md", after, record.previousVersion, record.version)
	}
	decoded, _ := wire.DecodeOrderRecord(record.encoded) // it was decoded when applied
	decoded.PreviousVersion, decoded.Changes = after, []wire.Change{{Replace: r.computeTopologyAt(record.version)}}
	return decoded.Append(nil), nil
}

// computeTopologyAt requires that findRecords has just returned the record at version.
func (r *raftMember) computeTopologyAt(version kv.Version) *wire.Topology {
	start, records := r.findRecords(version - 1)
	topology := start.Topology
	for i := 0; i < len(records) && records[i].version <= version; i++ {
		record, _ := wire.DecodeOrderRecord(records[i].encoded) // it was decoded when applied
		topology = topology.Apply(record.Changes)
	}
	return topology
}
