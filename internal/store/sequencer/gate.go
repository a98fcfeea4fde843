package sequencer

import (
	"cmp"
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/ranking"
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

const (
	// forwardDelayTicks is how long a batch may follow its record before a holder is asked to forward it.
	forwardDelayTicks int = 2
	// forwardRetryTicks covers that request's round trip.
	forwardRetryTicks int = int(wire.MaxRegionRoundTrip / tickInterval)
	// maxForwardCount bounds the batches that are requested at one time.
	maxForwardCount int = 256
	// gateTimeoutTicks is how long a leader waits for a record that voters may be unable to append.
	gateTimeoutTicks int = 80
)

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

type forwardAttempt struct{ tick, count int }

// listGatedBatches returns the batches with commits and an unlisted holder in the entries after commitIndex.
func listGatedBatches(entries []*raftpb.Entry, commitIndex uint64) (batches []gatedBatch) {
	for _, entry := range entries {
		if entry.GetIndex() <= commitIndex || entry.GetType() != raftpb.EntryNormal || len(entry.GetData()) < clockReadingSize {
			continue
		}
		record, err := decodeRecord(entry.GetData()[clockReadingSize:])
		for i := 0; err == nil && i < len(record.Batches); i++ { // applyEntry reports err
			if batch := &record.Batches[i]; batch.HasUnlistedHolder() && batch.HasCommits() {
				batches = append(batches, gatedBatch{batch, entry.GetIndex()})
			}
		}
	}
	return batches
}

// findVoterRegion returns the region of the voter with raftID, and whether the applied configuration has that voter.
func (r *raftMember) findVoterRegion(raftID uint64) (region string, isFound bool) {
	voters := r.state.Configuration.Voters
	if index := voters.FindID(raftID); index >= 0 {
		return voters[index].Region, true
	}
	return "", false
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
	if region, isFound := r.findVoterRegion(message.GetFrom()); !isFound || region != r.self.Region {
		batches = listGatedBatches(message.GetEntries(), g.commit.Index)
	}
	if len(batches)+len(g.held) == 0 {
		return r.stepMessage(received)
	}
	if len(g.held) < queueCapacity { // otherwise Raft retransmits
		g.held = append(g.held, heldAppend{received, r.tickCount, batches})
	}
	return nil
}

// releaseAppends steps the held entries up to the first whose batch is missing.
func (r *raftMember) releaseAppends() error {
	g := &r.gate
	if len(g.held) > 0 && (g.commit.Term < r.hardState.Term || !r.isRecipient(g.held[0].envelope)) {
		g.held = nil
	}
	for len(g.held) > 0 {
		next := &g.held[0]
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
		if len(g.held) > 0 { // The next batch may need the topology of the released entries.
			if err := r.processReady(); err != nil {
				return err
			}
		}
	}
	g.forwards = nil
	return nil
}

// splitAppend returns the two messages in which a leader could have sent the entries before index, and the others.
func splitAppend(message *raftpb.Message, index uint64) (first, second *raftpb.Message) {
	entries, count := message.Entries, index-message.GetIndex()-1
	message.Entries = nil
	first, second = message, proto.CloneOf(message)
	first.Entries, second.Entries = entries[:count:count], entries[count:]
	second.Index, second.LogTerm = new(index-1), new(entries[count-1].GetTerm())
	return first, second
}

// mayAppend reports whether the invariant allows this node to append the record of batch.
func (r *raftMember) mayAppend(held *heldAppend, batch gatedBatch) bool {
	if batch.entryIndex <= r.gate.commit.Index {
		return true
	}
	// A draining log node stays only for the batches of one more transaction lifetime, so an older topology proves no copy.
	home := r.state.Topology.FindNode(batch.Holders[0])
	if home == nil || batch.Version > r.state.Version+wire.VersionsIn(kv.TransactionLifetime) {
		return false
	}
	senderRegion, isSenderFound := r.findVoterRegion(held.message.GetFrom())
	return home.Region == r.self.Region || (isSenderFound && senderRegion != home.Region) ||
		r.earlyBatches.hasCopyOutside(batch.ID, r.state.Topology, home.Region)
}

// requestOverdueBatches asks for the batches whose client has failed or is slow, or whose notice was lost.
func (r *raftMember) requestOverdueBatches() {
	g := &r.gate
	if g.lastScanTick == r.tickCount {
		return
	}
	g.lastScanTick = r.tickCount
	previous := g.forwards
	g.forwards = map[wire.BatchID]forwardAttempt{}
	for i := 0; i < len(g.held) && r.tickCount-g.held[i].arrivalTick > forwardDelayTicks; i++ {
		for _, batch := range g.held[i].batches {
			if len(g.forwards) == maxForwardCount {
				return
			}
			if r.mayAppend(&g.held[i], batch) {
				continue
			}
			attempt := previous[batch.ID]
			if attempt.count == 0 || r.tickCount-attempt.tick >= forwardRetryTicks {
				r.requestBatch(batch, attempt.count)
				attempt = forwardAttempt{r.tickCount, attempt.count + 1}
			}
			g.forwards[batch.ID] = attempt
		}
	}
}

// requestBatch asks the holders in turn to forward batch, first to the log nodes of this region.
// wire.Node.IsDown only orders the targets, because it cannot change while no record commits.
func (r *raftMember) requestBatch(batch gatedBatch, attemptCount int) {
	topology := r.state.Topology
	var sources, targets []*wire.Node
	for _, id := range batch.Holders {
		if node := topology.FindNode(id); node != nil {
			sources = append(sources, node)
		}
	}
	for _, index := range rand.Perm(len(topology.Nodes)) {
		if node := &topology.Nodes[index]; len(sources) > 0 && node.AcceptsBatches() && node.Region != sources[0].Region {
			targets = append(targets, node)
		}
	}
	if len(targets) == 0 {
		return
	}
	const nearAttemptCount = 3
	rankTarget := func(node *wire.Node) int {
		if attemptCount >= nearAttemptCount {
			return 0
		}
		return ranking.CombineFlags(node.IsDown, node.Region != r.self.Region, slices.Contains(batch.Holders, node.ID))
	}
	target := slices.MinFunc(targets, func(a, b *wire.Node) int { return cmp.Compare(rankTarget(a), rankTarget(b)) })
	request, _ := json.Marshal(wire.ForwardBatchRequest{ID: batch.ID, Target: target.ID}) // cannot fail
	r.metrics.forwardRequests.Inc()
	s, source := r.Sequencer, sources[attemptCount%len(sources)]
	s.config.Client.Start(source.Address, rpc.Method(wire.ForwardBatch), request, func(payload []byte, err error) {
		notice := wire.DurableNotice{ID: batch.ID}
		if err == nil && json.Unmarshal(payload, &notice.AppendResponse) == nil {
			s.recordNotices(notice)
		}
	})
}

// getGatedRegion returns the leader's region if every majority that can commit the next record has a voter outside it, or else "".
func (l *leader) getGatedRegion() string {
	if !l.state.Topology.SpansRegions || !l.hasStableVoters() {
		return ""
	}
	voters := l.state.Configuration.Voters
	if voters.CountMembers(func(voter membership.Member) bool { return voter.Region == l.self.Region }) > len(voters)/2 {
		return ""
	}
	return l.self.Region
}

// hasStableVoters reports whether the applied voters alone decide on every entry that has been proposed, and on the next.
func (l *leader) hasStableVoters() bool {
	return !l.hasPendingChange && len(l.state.Configuration.Outgoing) == 0
}

// isBlockedByGate reports whether a batch that may never leave this region has stopped all commits, as after
// the loss of its holders. The leader then steps down, and one in another region overwrites the record.
func (l *leader) isBlockedByGate() bool {
	stalledTicks := l.tickCount - max(l.lastRecordTick, l.electionTick)
	lastIndex := l.getLastEntry().Index
	if stalledTicks == 0 || stalledTicks%gateTimeoutTicks != 0 || lastIndex == l.state.Index {
		return false
	}
	entries, _ := l.memory.Entries(l.state.Index+1, lastIndex+1, math.MaxUint64) // only applied entries are compacted
	return slices.ContainsFunc(listGatedBatches(entries, l.state.Index), func(batch gatedBatch) bool {
		home := l.state.Topology.FindNode(batch.Holders[0])
		return home != nil && home.Region == l.self.Region
	})
}
