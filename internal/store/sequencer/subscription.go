package sequencer

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	subscriptionTicks = int(wire.SubscriptionDuration / tickInterval)
	maxPartBytes      = 256 << 10
)

type subscription struct {
	reply rpc.Reply
	// after is the version of the last record that the subscriber has.
	after         kv.Version
	sentByteCount int
	endTick       int
}

func (s *Sequencer) handleSubscribe(payload []byte, reply rpc.Reply) {
	request, err := wire.DecodeSubscribeRequest(payload)
	if err == nil {
		err = s.queueTask(func(r *raftMember) {
			if err := wire.CheckCallerGroup(request.GroupID, r.state.GroupID); err != nil {
				reply.Fail(err)
				return
			}
			added := &subscription{reply: reply, after: request.After, endTick: r.tickCount + subscriptionTicks}
			if !r.serveSubscription(added) {
				r.subscriptions = append(r.subscriptions, added)
			}
		})
	}
	if err != nil {
		reply.Fail(err)
	}
}

func (r *raftMember) serveSubscriptions() {
	r.subscriptions = slices.DeleteFunc(r.subscriptions, r.serveSubscription)
}

// serveSubscription sends the records that s lacks, and reports whether s has ended.
func (r *raftMember) serveSubscription(s *subscription) (hasEnded bool) {
	if !r.view.Load().isServing {
		s.reply.Fail(errNoLeader)
		return true
	}
	isTrimmed := s.after < r.recordLog.baseVersion
	for !isTrimmed && s.after < r.state.Version && s.sentByteCount < wire.SubscriptionBytes {
		records := r.recordLog.getRecordsAfter(s.after)
		r.buffer = r.buffer[:0]
		for i := 0; i < len(records) && len(r.buffer) < maxPartBytes; i++ {
			encoded, err := r.encodeSuccessor(s.after, &records[i])
			if err != nil {
				s.reply.Fail(err)
				return true
			}
			r.buffer, s.after = append(r.buffer, encoded...), records[i].version
		}
		s.sentByteCount += len(r.buffer)
		if !s.reply.SendPartial(r.buffer) {
			return true
		}
	}
	hasEnded = isTrimmed || s.sentByteCount >= wire.SubscriptionBytes || r.tickCount >= s.endTick
	if hasEnded {
		s.reply.Send(wire.SubscribeEnd{IsTrimmed: isTrimmed}.Encode())
	}
	return hasEnded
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
	topology, err := r.computeTopologyAt(record.version)
	if err != nil {
		return nil, err
	}
	decoded, _ := decodeRecord(record.encoded) // it was decoded when applied
	decoded.PreviousVersion, decoded.Changes = after, []wire.Change{{Replace: topology}}
	return decoded.Append(nil), nil
}

// computeTopologyAt replays r.recordLog up to version.
func (r *raftMember) computeTopologyAt(version kv.Version) (*wire.Topology, error) {
	snapshot, _ := r.memory.Snapshot() // it cannot fail
	base, err := decodeState(snapshot)
	for i := 0; err == nil && i < len(r.recordLog.records) && r.recordLog.records[i].version <= version; i++ {
		record, _ := decodeRecord(r.recordLog.records[i].encoded) // it was decoded when applied
		base.Topology = base.Topology.Apply(record.Changes)
	}
	return base.Topology, err
}
