package sequencer

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/ranking"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/membership"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// This file gets a second region for the batches that the appendGate waits for.
//
// Invariant: nothing here depends on a commit, since none is possible until it succeeds. Registrations,
// new addresses and wire.Node.IsDown all take one.

const (
	// forwardDelayTicks is how long a batch may follow its record before a holder is asked to forward it.
	forwardDelayTicks int = 2
	// forwardRetryTicks covers that request's round trip.
	forwardRetryTicks int = int(wire.MaxRegionRoundTrip / tickInterval)
	// maxForwardCount bounds the batches that are requested at one time.
	maxForwardCount int = 256
)

type forwardAttempt struct{ tick, count int }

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

// requestBatch asks a holder to forward batch to a log node of this region. Each repetition asks every holder, for the
// next log node of this region and for one in another. It also asks those nodes, and the listed ones, for their own copy.
func (r *raftMember) requestBatch(batch gatedBatch, attemptCount int) {
	topology := r.state.Topology
	home, sources := topology.FindNode(batch.Holders[0]), batch.Holders[:slices.Index(batch.Holders, wire.UnlistedHolder)]
	if home == nil {
		return
	}
	ownRegion := r.state.getRegion(r.self.Name)
	targets := r.listForwardTargets(batch, func(region string) bool { return region == ownRegion })
	remoteTargets := r.listForwardTargets(batch, func(region string) bool {
		return region != ownRegion && region != home.Region
	})
	if attemptCount == 0 && len(targets) > 0 {
		sources, remoteTargets = sources[batch.ID.Sequence%uint64(len(sources)):][:1], nil
	}
	for _, candidates := range [][]*wire.Node{targets, remoteTargets} {
		if len(candidates) == 0 {
			continue
		}
		target := candidates[attemptCount%len(candidates)]
		for _, id := range sources {
			if source := topology.FindNode(id); source != nil {
				r.callForwardBatch(batch.ID, source, target)
			}
		}
		if attemptCount > 0 { // Its notice may have been lost, and the holders with it.
			r.callForwardBatch(batch.ID, target, target)
		}
	}
	for _, id := range batch.Holders[slices.Index(batch.Holders, wire.UnlistedHolder):] {
		if pending := topology.FindNode(id); pending != nil && attemptCount > 0 {
			r.callForwardBatch(batch.ID, pending, pending)
		}
	}
}

// listForwardTargets returns the log nodes in the regions that isSelected accepts, the best first. One that was
// sent batch is evidently slow. wire.Node.IsDown excludes none, because it cannot change while no record commits.
func (r *raftMember) listForwardTargets(batch gatedBatch, isSelected func(region string) bool) (targets []*wire.Node) {
	topology := r.state.Topology
	for i := range uint64(len(topology.Nodes)) {
		node := &topology.Nodes[(batch.ID.Sequence+i)%uint64(len(topology.Nodes))]
		if r.mayHoldCopy(node, batch) && isSelected(node.Region) {
			targets = append(targets, node)
		}
	}
	rankTarget := func(node *wire.Node) int {
		return ranking.CombineFlags(node.IsDown, slices.Contains(batch.Holders, node.ID))
	}
	slices.SortStableFunc(targets, func(a, b *wire.Node) int { return cmp.Compare(rankTarget(a), rankTarget(b)) })
	return targets
}

// callForwardBatch records the copy on target once source has sent it.
func (r *raftMember) callForwardBatch(id wire.BatchID, source, target *wire.Node) {
	// A process that has not registered might be a clone. It counts only while no leader can register it.
	s, acceptsUnregistered := r.Sequencer, r.isLeaderNew()
	recordCopy := func(payload []byte, err error) {
		notice := wire.DurableNotice{ID: id}
		if err != nil || json.Unmarshal(payload, &notice.AppendResponse) != nil {
			return
		}
		if notice.Holder == 0 && acceptsUnregistered {
			notice.Holder, notice.RegisteredEpoch = target.ID, target.RegisteredEpoch
		}
		s.recordNotices(notice)
	}
	for _, targetAddress := range r.listAddresses(target) {
		request := wire.ForwardBatchRequest{ID: id, TargetName: target.Name, TargetAddress: targetAddress}
		encoded, _ := json.Marshal(request) // cannot fail
		for _, sourceAddress := range r.listAddresses(source) {
			r.metrics.forwardRequests.Inc()
			r.config.Client.Start(sourceAddress, rpc.Method(wire.ForwardBatch), encoded, recordCopy)
		}
	}
}

// listAddresses returns the registered address of node, and the one that it has announced, if that differs.
func (r *raftMember) listAddresses(node *wire.Node) []string {
	return slices.Compact([]string{node.Address, cmp.Or(r.announcedAddresses[node.Name], node.Address)})
}

// AnnounceAddress tells the voters where this node runs, while the topology still has its former address.
func (s *Sequencer) AnnounceAddress() {
	self := &s.config.Self
	request, _ := json.Marshal(probeRequest{Announced: membership.Member{Name: self.Name, Address: self.Address}}) // cannot fail
	for _, voter := range s.config.Locator.GetVoters() {
		s.config.Client.Start(voter, rpc.Method(probeNode), request, func([]byte, error) {}) // the next attempt to register repeats it
	}
}
