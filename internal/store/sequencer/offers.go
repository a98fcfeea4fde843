package sequencer

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/membership"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// This file lets a follower in another region conclude a commit without a further round trip to the leader. The
// leader sends it a commit offer: the index up to which that follower's own sync completes a majority. That is
// Raft's commit rule, evaluated on the follower. The leader makes offers only after it has committed an entry of
// its term, and none while the voters change.
//
// Invariant: the leader's view has a record before its offer leaves, and read versions start from that record.
// A version that only the leader knew to be committed could precede a write that a follower has acknowledged.

// msgCommitOffer has Term and Commit. The Raft library uses the type only for a feature that the sequencer does not.
const msgCommitOffer raftpb.MessageType = raftpb.MsgReadIndexResp

// commitOffers is what a leader has offered.
type commitOffers struct {
	// indexes has the last offer to each Raft id.
	indexes map[uint64]uint64
	// The remaining fields describe the entry of the highest offer.
	index                    uint64
	version, metadataVersion kv.Version
	clusterTime
}

func (o *commitOffers) getLastState() wire.LeaderState {
	return wire.LeaderState{Version: o.version, MetadataVersion: o.metadataVersion, WallTime: o.getWallTime(), Lead: o.getLead(o.version)}
}

// offerCommits queues the offers that have advanced, and reports whether there are any.
func (l *leader) offerCommits() (hasOffer bool) {
	voters := l.state.Configuration.Voters
	if !l.state.Topology.SpansRegions || len(voters) < 3 || !l.isServing() || !l.hasPendingRecord() ||
		!l.hasStableVoters() {
		return false
	}
	matchIndexes := make([]uint64, 0, 8)
	for _, voter := range voters {
		matchIndexes = append(matchIndexes, l.node.GetMatchIndex(voter.RaftID))
	}
	for i, voter := range voters {
		index := findOfferIndex(matchIndexes, i)
		if index <= max(l.offers.indexes[voter.RaftID], l.state.Index) || l.state.getRegion(voter.Name) == l.state.getRegion(l.self.Name) {
			continue
		}
		l.recordOffer(voter.RaftID, index)
		l.outbox, hasOffer = append(l.outbox, &raftpb.Message{
			Type: msgCommitOffer.Enum(), From: new(l.self.RaftID), To: new(voter.RaftID), Term: new(l.term), Commit: new(index),
		}), true
	}
	return hasOffer
}

// findOfferIndex returns the highest index that a majority has once the voter at recipient has it.
func findOfferIndex(matchIndexes []uint64, recipient int) uint64 {
	sorted := append(make([]uint64, 0, 8), matchIndexes...)
	sorted[recipient] = math.MaxUint64
	slices.Sort(sorted)
	return sorted[(len(sorted)-1)/2]
}

// recordOffer derives the state at index as state.applyEntry will, but decodes no batch.
func (l *leader) recordOffer(raftID, index uint64) {
	o, s := &l.offers, &l.state
	if o.indexes == nil {
		o.indexes = map[uint64]uint64{}
	}
	o.indexes[raftID] = index
	if o.index < s.Index {
		o.index, o.version, o.metadataVersion, o.clusterTime = s.Index, s.Version, s.MetadataVersion, s.clusterTime
	}
	if index <= o.index {
		return
	}
	entries, _ := l.memory.Entries(o.index+1, index+1, math.MaxUint64) // only applied entries are compacted
	for _, entry := range entries {                                    // each is a record that this leader has encoded
		reading, _ := decodeClockReading(entry.GetData())
		record := wire.DecodeRecordVersions(entry.GetData()[clockReadingSize:])
		o.applyReading(reading, o.version, record.Version)
		o.index, o.version, o.metadataVersion = entry.GetIndex(), record.Version, record.MetadataVersion
	}
}

func (r *raftMember) acceptOffer(message *raftpb.Message) {
	if offer := (membership.LogPosition{Term: message.GetTerm(), Index: message.GetCommit()}); offer.Compare(r.offer) > 0 {
		r.offer = offer
	}
}

// observeSync is called with each message whose promise has become durable.
func (r *raftMember) observeSync(message *raftpb.Message) {
	position := membership.LogPosition{Term: message.GetTerm(), Index: message.GetIndex()}
	isAcknowledgement := message.GetType() == raftpb.MsgAppResp && !message.GetReject()
	if isAcknowledgement && message.GetFrom() == r.self.RaftID && position.Compare(r.synced) > 0 {
		r.synced = position
	}
}

// concludeCommit commits the offered entries that this follower has synced.
func (r *raftMember) concludeCommit() {
	if index := min(r.offer.Index, r.synced.Index); r.offer.Term == r.synced.Term && index > r.state.Index {
		r.node.AdvanceCommit(r.offer.Term, index)
	}
}
