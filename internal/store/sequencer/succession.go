package sequencer

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/beacon-ledger/lamina/internal/store/sequencer/leadership"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/membership"
)

// This file compares the voters with package leadership, and starts every transfer of the leader's role.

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
		"scheduling_delay", own.SchedulingDelay, "voter_scheduling_delay", successor.SchedulingDelay,
		"quorum_delay", own.QuorumDelay, "voter_quorum_delay", successor.QuorumDelay)
	l.metrics.transfers.WithLabelValues(string(reason)).Inc()
	l.leadership.RecordTransfer(reason, time.Now())
	if own.ReachedNodeCount > 0 && successor.IsReady && leadership.HasSlowLink(own, successor.QuorumDelay) {
		// Raft abandons a transfer unless the successor acknowledges the last entry within quorumTimeoutTicks.
		// The voters with faster links win an election before this one's requests arrive.
		l.mustStepDown = true
		return
	}
	l.node.TransferLeadership(successor.RaftID)
}

func (l *leader) isTransferring() bool {
	return l.mustStepDown || l.node.GetStatus().LeadTransferee != raft.None
}
