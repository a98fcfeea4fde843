package sequencer

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/internal/store/sequencer/membership"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Timeouts count ticks instead of elapsed time, so a pause of this process is
// not a failure of its peers.
const (
	tickInterval   = 10 * time.Millisecond
	heartbeatTicks = int(wire.IdleTickInterval / tickInterval)
	// leaderTimeoutTicks is the silence after which a follower forgets its leader.
	leaderTimeoutTicks = 35
	// refusalTicks is the silence from which a follower checks whether its leader refuses connections.
	// After idleTicks without a batch, it does not wake up for that before a heartbeat is missing.
	refusalTicks = 2
	idleTicks    = 100
	// quorumTimeoutTicks is the silence of a majority after which a leader steps down.
	quorumTimeoutTicks = 50

	firstCampaignTicks = 2
	preVoteRetryTicks  = 15
	// rankTicks separates the campaigns of different voters.
	rankTicks          = 3
	electionTicks      = 20
	maxBackoffExponent = 4
	// regionRankTicks separates regions by a pre-vote's round trip and the way of the vote request.
	regionRankTicks = int(wire.MaxRegionRoundTrip * 3 / 2 / tickInterval)
)

// electionTimer replaces the library's timer, whose random delay of up to one
// more timeout would double the stall. Only a leader's Raft node is ticked.
type electionTimer struct {
	lastContactTick  int
	previousLeaderID uint64
	remainingTicks   int
	// voteCount counts the votes cast since there last was a leader.
	voteCount int
}

func (r *raftMember) handleTick() {
	r.tickCount++
	r.measureReach()
	switch {
	case r.leader != nil && (r.leader.mustStepDown || r.leader.hasLostQuorum() || r.leader.isBlockedByGate()):
		// A heartbeat of this tick would arrive after the resignation, and so cancel it.
		r.node.StepDown()
	case r.leader != nil:
		r.node.TickLeader()
		r.leader.handleTick()
	case r.leaderID != 0:
		if r.hasLeaderFailed() {
			r.node.ForgetLeader()
		}
	case r.canCampaign() && !r.writer.isWriting:
		r.election.remainingTicks--
		if r.election.remainingTicks <= 0 {
			r.scheduleCampaign(preVoteRetryTicks)
			r.node.Campaign()
		}
	}
}

// hasLeaderFailed reports whether the leader has been silent for the timeout, or is
// silent and its machine refuses connections, which means that its process has ended.
func (r *raftMember) hasLeaderFailed() bool {
	silentTicks := r.tickCount - r.election.lastContactTick
	if silentTicks >= leaderTimeoutTicks {
		return true
	}
	return silentTicks >= refusalTicks && errors.Is(r.config.Client.GetConnectionError(r.addresses[r.leaderID]), syscall.ECONNREFUSED)
}

func (r *raftMember) canCampaign() bool {
	return r.state.Configuration.IsVoter(r.self.RaftID) && !r.isLogBehind()
}

// isLogBehind reports whether this node's log may still lack entries that it
// acknowledged before a cold start.
func (r *raftMember) isLogBehind() bool { return r.getLastEntry().Compare(r.minCandidateLog) < 0 }

func (r *raftMember) scheduleCampaign(delayTicks int) {
	spansRegions := r.state.Topology.SpansRegions
	// Across regions, a tie between a leader that has stepped down and its neighbor would cost seconds.
	isLast := spansRegions && r.election.previousLeaderID == r.self.RaftID
	rank := r.state.Configuration.Voters.CountMembers(func(voter membership.Member) bool {
		return (voter.Name < r.self.Name || isLast) && voter.RaftID != r.election.previousLeaderID &&
			(!spansRegions || r.state.getRegion(voter.Name) == r.state.getRegion(r.self.Name))
	})
	r.election.remainingTicks = delayTicks + rank*rankTicks
	if spansRegions {
		r.election.remainingTicks += r.getRegionRank() * regionRankTicks
	}
}

// getRegionRank follows the order of leader regions, but puts that of the previous leader last, since it may be lost.
func (r *raftMember) getRegionRank() int {
	regions := r.state.Topology.ListLeaderRegions()
	if previous := r.state.getVoterRegion(r.election.previousLeaderID); previous != "" {
		regions = append(slices.DeleteFunc(regions, func(region string) bool { return region == previous }), previous)
	}
	return max(0, slices.Index(regions, r.state.getRegion(r.self.Name)))
}

// waitForElection lets the election that this node voted in finish. The delay
// doubles after each failed one, so slow disks and links still elect a leader.
//
// Two voters can compute the same rank, as the previous leader and the voter after it do.
// A jitter of less than one rank keeps them from splitting the vote in every term.
func (r *raftMember) waitForElection() {
	r.scheduleCampaign(electionTicks)
	exponent := min(r.election.voteCount, maxBackoffExponent)
	r.election.remainingTicks = r.election.remainingTicks<<exponent + rand.IntN(rankTicks<<exponent)
	r.election.voteCount++
}

// isFromOutdatedCandidate reports whether message asks for a vote for a log that
// lacks entries which the last cold start found on another voter.
func (r *raftMember) isFromOutdatedCandidate(message *raftpb.Message) bool {
	isVoteRequest := message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote
	candidateLog := membership.LogPosition{Term: message.GetLogTerm(), Index: message.GetIndex()}
	return isVoteRequest && candidateLog.Compare(r.minCandidateLog) < 0
}

func (r *raftMember) recordContact(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if message.GetTerm() >= r.hardState.Term {
			r.election.lastContactTick = r.tickCount
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if r.leader != nil {
			r.leader.contactTicks[message.GetFrom()] = r.tickCount
		}
	}
}

// observeRole brings leaderID and leader up to date with the Raft node.
func (r *raftMember) observeRole() {
	status := r.node.GetStatus()
	if r.leader != nil && r.leader.term != status.GetTerm() {
		r.setLeader(0)
	}
	if status.Lead != r.leaderID {
		r.setLeader(status.Lead)
	}
	if r.leader == nil && status.RaftState == raft.StateLeader {
		r.leader = newLeader(r, status.GetTerm())
	}
}

func (r *raftMember) setLeader(leaderID uint64) {
	if r.leader != nil {
		r.leader.resign()
		r.leader = nil
	}
	r.election.previousLeaderID, r.leaderID = r.leaderID, leaderID
	r.election.voteCount = 0
	r.scheduleCampaign(firstCampaignTicks)
}
