package sequencer

import "github.com/beacon-ledger/lamina/internal/store/sequencer/membership"

// This file judges voters and learners by the entries that they acknowledge, since a node with a slow or
// full disk, or with no connection of its own, still answers probes. The reference is the commit index,
// which a majority has reached, so a load that slows all members alike makes none of them fall behind.

const (
	// lagCheckTicks is the interval of checkLag, and the age of a commit from which a member that lacks it is behind.
	lagCheckTicks int = 50
	// recoveryCheckTicks is the age of the commit that a suspect must hold. The gap to lagCheckTicks is the hysteresis.
	recoveryCheckTicks int = lagCheckTicks / 2
	// learnerTimeoutTicks is how long a learner may go without progress, and the least time for which it is then excluded.
	learnerTimeoutTicks = 1000
	// maxLearnerLag is the count of entries by which a learner may trail at its promotion.
	maxLearnerLag = 64
)

// replicationProgress is a leader's record of one node's acknowledgements.
type replicationProgress struct {
	// behindTicks is how long the node, as a voter that answers probes, has failed every lag check.
	behindTicks int
	// isSuspect means that the node has timed out as a voter or learner, and has not passed checkRecovery since.
	isSuspect bool
	// minLag is the count of entries by which the learner trailed at its last progress, or 0 before any.
	minLag uint64
	// stalledTicks counts the ticks as a learner since that progress.
	stalledTicks      int
	excludedUntilTick int
}

func (l *leader) checkLag() {
	for _, node := range l.peers {
		raftID := node.member.RaftID
		switch {
		case !l.state.Configuration.IsVoter(raftID):
			node.behindTicks = 0
		case l.node.GetMatchIndex(raftID) >= l.lagCheckIndex:
			node.replicationProgress = replicationProgress{isSuspect: node.isSuspect}
		case l.tickCount-node.replyTick < probeTimeoutTicks:
			node.behindTicks += lagCheckTicks
			node.isSuspect = node.isSuspect || node.behindTicks >= replacementTicks
		}
	}
	l.lagCheckIndex = l.state.Index
}

// checkRecovery runs recoveryCheckTicks after checkLag.
func (l *leader) checkRecovery() {
	for _, node := range l.peers {
		node.isSuspect = node.isSuspect && l.node.GetMatchIndex(node.member.RaftID) < l.lagCheckIndex
	}
}

// monitorLearner excludes a learner that does not gain on the commit index, so that it does not block the recruitment of others.
func (l *leader) monitorLearner() {
	for _, member := range l.state.Configuration.Learners {
		learner := l.peers[member.Name]
		if learner == nil {
			continue
		}
		matchIndex := l.node.GetMatchIndex(member.RaftID)
		lag := max(l.state.Index, matchIndex+1) - matchIndex
		if matchIndex > 0 && (learner.minLag == 0 || lag+maxLearnerLag <= learner.minLag) {
			learner.minLag, learner.stalledTicks = lag, 0
			continue
		}
		learner.stalledTicks++
		if learner.stalledTicks >= learnerTimeoutTicks {
			// Every other suspect gets its attempt before this node's next one.
			exclusionTicks := learnerTimeoutTicks * max(1, l.countOtherSuspects(learner))
			learner.replicationProgress = replicationProgress{isSuspect: true, excludedUntilTick: l.tickCount + exclusionTicks}
		}
	}
}

func (l *leader) countOtherSuspects(excluded *peer) (suspectCount int) {
	for _, node := range l.peers {
		if node != excluded && node.isSuspect {
			suspectCount++
		}
	}
	return suspectCount
}

// isLearnerCurrent requires that the learner is no suspect and would pass a lag check, or it would be promoted and
// replaced in turns. But a slow voter is better than none.
func (l *leader) isLearnerCurrent(learner membership.Member) bool {
	matchIndex := l.node.GetMatchIndex(learner.RaftID)
	node := l.peers[learner.Name]
	isFast := matchIndex >= l.lagCheckIndex && (node == nil || !node.isSuspect)
	return matchIndex >= l.configurationIndex && matchIndex+maxLearnerLag >= l.state.Index &&
		l.hasContactWithin(learner.RaftID, 2*heartbeatTicks) && (isFast || l.needsVoter())
}

// needsVoter reports whether fewer voters than the target are active and not draining.
func (l *leader) needsVoter() bool {
	return l.state.TargetVoterCount > l.state.Configuration.Voters.CountMembers(func(voter membership.Member) bool {
		node := l.state.Topology.FindNodeByName(voter.Name)
		return l.isActive(voter) && (node == nil || !node.IsDraining)
	})
}
