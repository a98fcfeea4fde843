package sequencer

import (
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/beacon-ledger/lamina/internal/store/sequencer/leadership"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/membership"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// This file collects the facts of package leadership, and starts every transfer of the leader's role.

// reachRounds holds the reply counts of a voter's last rounds of calls to all store nodes, the newest first.
// The newest is incomplete, so a node counts as unreached once it has answered none for two rounds.
type reachRounds [3]*reachRound

// reachRound counts the nodes that have answered, and the voters among them.
type reachRound struct{ nodeCount, voterCount atomic.Int64 }

func (r *reachRound) addReply(isVoter bool) {
	r.nodeCount.Add(1)
	if isVoter {
		r.voterCount.Add(1)
	}
}

// measureReach starts a round each probeTicks on a voter.
func (r *raftMember) measureReach() {
	if r.tickCount%probeTicks != 0 {
		return
	}
	copy(r.reachRounds[1:], r.reachRounds[:])
	round := new(reachRound)
	r.reachRounds[0] = round
	if r.state.TargetVoterCount == 1 || !r.state.Configuration.IsMember(r.self.RaftID) {
		return
	}
	for _, node := range r.state.Topology.Nodes {
		isVoter := r.state.Configuration.Voters.FindName(node.Name) >= 0
		if node.Name == r.self.Name {
			round.addReply(isVoter)
			continue
		}
		r.config.Client.Start(node.Address, wire.MethodGetTerm, nil, func(_ []byte, err error) {
			if err == nil {
				round.addReply(isVoter)
			}
		})
	}
}

func (r *raftMember) buildFacts() leadership.Facts {
	var reachedNodeCount, reachedVoterCount int64
	for _, round := range r.reachRounds {
		if round != nil {
			reachedNodeCount = max(reachedNodeCount, round.nodeCount.Load())
			reachedVoterCount = max(reachedVoterCount, round.voterCount.Load())
		}
	}
	var schedulingDelay time.Duration
	if r.config.GetSchedulingDelay != nil {
		schedulingDelay = r.config.GetSchedulingDelay()
	}
	facts := r.leadership.BuildFacts(int(reachedNodeCount), schedulingDelay, time.Now())
	facts.LacksQuorum = reachedNodeCount > 0 && int(reachedVoterCount) <= len(r.state.Configuration.Voters)/2
	return facts
}

func (l *leader) describeVoter(member membership.Member, regions []string) leadership.Voter {
	voter := leadership.Voter{RaftID: member.RaftID, MatchIndex: l.node.GetMatchIndex(member.RaftID)}
	if member.RaftID == l.self.RaftID {
		voter.Facts, voter.IsReady = l.buildFacts(), true
	} else if sender := l.peers[member.Name]; sender != nil && sender.member.RaftID == member.RaftID {
		voter.Facts = sender.facts
		isCurrent := l.tickCount-sender.replyTick < probeTimeoutTicks && voter.MatchIndex >= l.comparisonIndex
		voter.IsReady = isCurrent && !voter.LacksQuorum
	}
	if node := l.state.Topology.FindNodeByName(member.Name); node != nil {
		voter.RegionIndex = slices.Index(regions, node.Region)
		voter.IsReady = voter.IsReady && (!node.IsDraining || member.RaftID == l.self.RaftID)
	}
	return voter
}

// describeFollowers returns the responsive voters that isCandidate accepts, unless that is nil.
func (l *leader) describeFollowers(regions []string, isCandidate func(membership.Member) bool) []leadership.Voter {
	var followers []leadership.Voter
	for _, member := range l.state.Configuration.Voters {
		isResponsive := member.RaftID != l.self.RaftID && l.hasContactWithin(member.RaftID, leaderTimeoutTicks)
		if isResponsive && l.node.GetMatchIndex(member.RaftID) > 0 && (isCandidate == nil || isCandidate(member)) {
			followers = append(followers, l.describeVoter(member, regions))
		}
	}
	return followers
}

// comparisonInterval is elapsed time, since a leader on a slow machine misses most of its ticks.
const comparisonInterval time.Duration = 250 * time.Millisecond

// compareVoters passes the leadership to a voter that outranks this one.
func (l *leader) compareVoters() {
	if time.Since(l.comparisonTime) < comparisonInterval || !l.isServing() || l.isTransferring() {
		return
	}
	regions := l.state.Topology.ListLeaderRegions()
	self, followers := l.describeVoter(l.self, regions), l.describeFollowers(regions, nil)
	l.comparisonIndex, l.comparisonTime = l.state.Index, time.Now()
	successor, reason := l.leadership.PlanTransfer(l.term, self, followers, time.Now())
	if reason != "" && !l.hasPendingChange && len(l.state.Configuration.Outgoing) == 0 {
		l.startTransfer(successor, reason)
	}
}

// leaveRole passes the leadership to the best of describeFollowers, whatever its rank.
// It returns false if there is none.
func (l *leader) leaveRole(reason leadership.Reason, isCandidate func(membership.Member) bool) bool {
	if l.isTransferring() {
		return true
	}
	followers := l.describeFollowers(l.state.Topology.ListLeaderRegions(), isCandidate)
	if len(followers) > 0 {
		l.startTransfer(leadership.ChooseSuccessor(followers), reason)
	}
	return len(followers) > 0
}

func (l *leader) startTransfer(successor leadership.Voter, reason leadership.Reason) {
	voters, own := l.state.Configuration.Voters, l.buildFacts()
	l.config.Logger.Info("sequencer transfers its leadership",
		"reason", reason, "voter", voters[voters.FindID(successor.RaftID)].Name,
		"reached_nodes", own.ReachedNodeCount, "voter_reached_nodes", successor.ReachedNodeCount,
		"scheduling_delay", own.SchedulingDelay, "voter_scheduling_delay", successor.SchedulingDelay)
	l.metrics.transfers.WithLabelValues(string(reason)).Inc()
	l.leadership.RecordTransfer(reason, time.Now())
	l.node.TransferLeadership(successor.RaftID)
}

func (l *leader) isTransferring() bool { return l.node.GetStatus().LeadTransferee != raft.None }
