package sequencer

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/membership"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// This file lets a batch and its order record cross to another region at the same time. The leader orders a batch
// of its own region once that region has its copies, and marks it with wire.UnlistedHolder.
//
// Invariant: such a record enters the log of a voter outside the batch's home region only when the batch is durable
// outside that region. Every majority has such a voter (getGatedRegion), so a committed batch has two regions.
//
// The gate delays the append, which Raft tolerates like any slow message. It would not suffice to delay the
// acknowledgement: a voter that is elected commits its whole log, and forced recovery does too.

// gateTimeoutTicks is how long a leader without commits waits for the remote voters to append any record.
const gateTimeoutTicks int = 70

// appendGate holds a follower's MsgApp messages until their batches have arrived.
type appendGate struct {
	// held is in the order of arrival. All its messages are of commit.Term.
	held []heldAppend
	// commit is the highest commit index that the leader of the highest term has sent.
	commit membership.LogPosition
	// forwards has the last request for each batch, since held was last empty.
	forwards map[wire.BatchID]forwardAttempt
	// lastScanTick is the tick of the last search for overdue batches.
	lastScanTick int
}

type heldAppend struct {
	envelope
	arrivalTick int
	// batches has the batches with an unlisted holder, in the order of their entries.
	batches []gatedBatch
}

type gatedBatch struct {
	*wire.OrderedBatch
	entryIndex uint64
}

// listGatedBatches returns the batches with commits and an unlisted holder in the entries after commitIndex.
func listGatedBatches(entries []*raftpb.Entry, commitIndex uint64) (batches []gatedBatch) {
	for _, entry := range entries {
		if entry.GetIndex() <= commitIndex || entry.GetType() != raftpb.EntryNormal || len(entry.GetData()) < clockReadingSize {
			continue
		}
		record, err := wire.DecodeOrderRecord(entry.GetData()[clockReadingSize:])
		for i := 0; err == nil && i < len(record.Batches); i++ { // applyEntry reports err
			if batch := &record.Batches[i]; batch.HasUnlistedHolder() && batch.HasCommits() {
				batches = append(batches, gatedBatch{batch, entry.GetIndex()})
			}
		}
	}
	return batches
}

// receiveMessage steps received, unless it is an append that has to wait.
func (r *raftMember) receiveMessage(received envelope) error {
	g, message := &r.gate, received.message
	if message.GetType() != raftpb.MsgApp || !r.isRecipient(received) || message.GetTerm() < r.hardState.Term {
		return r.stepMessage(received)
	}
	switch term := message.GetTerm(); {
	case term < g.commit.Term && len(g.held) > 0: // its leader has a successor
		return nil
	case term != g.commit.Term:
		*g = appendGate{commit: membership.LogPosition{Term: term}}
	}
	g.commit.Index = max(g.commit.Index, message.GetCommit())
	var batches []gatedBatch
	// Either this region is a batch's home, or the invariant already holds for the sender.
	if !areSameRegion(r.state.getVoterRegion(message.GetFrom()), r.getConfirmedRegion()) {
		batches = listGatedBatches(message.GetEntries(), g.commit.Index)
	}
	if len(batches)+len(g.held) == 0 {
		return r.stepMessage(received)
	}
	if len(g.held) >= queueCapacity { // Raft retransmits
		return nil
	}
	// mayAppend needs the state at the leader's commit index, which only a message that is stepped can bring.
	if len(batches) > 0 && r.isLeaderNew() {
		preceding := received
		preceding.message, received.message = splitAppend(message, batches[0].entryIndex)
		g.held = append(g.held, heldAppend{preceding, r.tickCount, nil})
	}
	g.held = append(g.held, heldAppend{received, r.tickCount, batches})
	return nil
}

// releaseAppends steps the held entries up to the first whose batch is missing.
func (r *raftMember) releaseAppends() error {
	g := &r.gate
	if len(g.held) > 0 && (g.commit.Term < r.hardState.Term || !r.isRecipient(g.held[0].envelope)) {
		g.held = nil
	}
	for len(g.held) > 0 {
		// The log and the topology must include the entries that were stepped before.
		if err := r.processReady(); err != nil {
			return err
		}
		next := &g.held[0]
		if term, err := r.memory.Term(next.message.GetIndex()); err != nil || term != next.message.GetLogTerm() {
			next.message.Entries, next.batches = nil, nil // Raft refuses it, and the leader needs that answer to find this log's end
		}
		for len(next.batches) > 0 && r.mayAppend(next, next.batches[0]) {
			next.batches = next.batches[1:]
		}
		released := next.envelope
		switch {
		case len(next.batches) == 0:
			g.held = slices.Delete(g.held, 0, 1)
		case next.batches[0].entryIndex > next.message.GetIndex()+1:
			released.message, next.message = splitAppend(next.message, next.batches[0].entryIndex)
		default:
			r.requestOverdueBatches()
			return nil
		}
		if err := r.stepMessage(released); err != nil {
			return err
		}
	}
	g.forwards = nil
	return nil
}

// splitAppend returns the two messages in which a leader could have sent the entries before index, if any, and the others.
func splitAppend(message *raftpb.Message, index uint64) (first, second *raftpb.Message) {
	entries, count := message.Entries, index-message.GetIndex()-1
	message.Entries = nil
	first, second = message, proto.CloneOf(message)
	first.Entries, second.Entries = entries[:count:count], entries[count:]
	if count > 0 {
		second.Index, second.LogTerm = new(index-1), new(entries[count-1].GetTerm())
	}
	return first, second
}

// mayAppend reports whether the invariant allows this node to append the record of batch.
func (r *raftMember) mayAppend(held *heldAppend, batch gatedBatch) bool {
	if batch.entryIndex <= r.gate.commit.Index {
		return true
	}
	// mayHoldCopy could miss a drain that began over a transaction lifetime before the batch.
	isTopologyStale := !r.isLeaderNew() && batch.Version > r.state.Version+wire.VersionsIn(kv.TransactionLifetime)
	home := r.state.Topology.FindNode(batch.Holders[0])
	if home == nil || isTopologyStale {
		return false
	}
	return areSameRegion(r.getConfirmedRegion(), home.Region) ||
		areDifferentRegions(r.state.getVoterRegion(held.message.GetFrom()), home.Region) ||
		r.earlyBatches.hasCopy(batch.ID, r.state.Topology, func(node *wire.Node) bool {
			return areDifferentRegions(node.Region, home.Region) && r.mayHoldCopy(node, batch)
		})
}

// mayHoldCopy reports whether node will stay in the cluster for as long as batch is needed. A draining node stays for one
// transaction lifetime after a leader first sees it drain. That covers a listed node, and any under a new leader.
func (r *raftMember) mayHoldCopy(node *wire.Node, batch gatedBatch) bool {
	return node.HasRole(wire.RoleLog) && (!node.IsDraining || r.isLeaderNew() || slices.Contains(batch.Holders, node.ID))
}

// isLeaderNew reports whether this follower has applied no entry of its leader. If it has applied
// all that the leader has committed, as for the first held batch, that leader's placement has not started.
func (r *raftMember) isLeaderNew() bool { return r.state.Term < r.gate.commit.Term }

// getGatedRegion returns the leader's region if every majority that can commit the next record has a voter outside it, or else "".
func (l *leader) getGatedRegion() string {
	if !l.state.Topology.SpansRegions || !l.hasStableVoters() {
		return ""
	}
	voters, region := l.state.Configuration.Voters, l.getConfirmedRegion()
	mayBeInside := func(voter membership.Member) bool { return !areDifferentRegions(l.state.getRegion(voter.Name), region) }
	if voters.CountMembers(mayBeInside) > len(voters)/2 {
		return ""
	}
	return region
}

// hasStableVoters reports whether the applied voters alone decide on every entry that has been proposed, and on the next.
func (l *leader) hasStableVoters() bool {
	return !l.hasPendingChange && len(l.state.Configuration.Outgoing) == 0
}

// isBlockedByGate reports whether a batch that may never leave this region has stopped all commits, as after
// the loss of its holders. The leader then steps down, and one in another region overwrites the record.
func (l *leader) isBlockedByGate() bool {
	lastIndex := l.getLastEntry().Index
	if l.tickCount-max(l.lastRecordTick, l.electionTick) < 2*heartbeatTicks || lastIndex == l.state.Index {
		l.lastProgressTick = l.tickCount
		return false
	}
	// A voter that is catching up is not blocked.
	var matchIndexSum uint64
	region := l.state.getRegion(l.self.Name)
	for _, voter := range l.state.Configuration.Voters {
		if l.state.getRegion(voter.Name) != region {
			matchIndexSum += l.node.GetMatchIndex(voter.RaftID)
		}
	}
	if matchIndexSum != l.remoteMatchIndexSum {
		l.remoteMatchIndexSum, l.lastProgressTick = matchIndexSum, l.tickCount
	}
	if l.tickCount-l.lastProgressTick < gateTimeoutTicks {
		return false
	}
	l.lastProgressTick = l.tickCount
	entries, _ := l.memory.Entries(l.state.Index+1, lastIndex+1, math.MaxUint64) // only applied entries are compacted
	return slices.ContainsFunc(listGatedBatches(entries, l.state.Index), func(batch gatedBatch) bool {
		home := l.state.Topology.FindNode(batch.Holders[0])
		return home != nil && home.Region == region
	})
}
