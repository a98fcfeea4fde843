package membership

import "slices"

// Node is the leader's knowledge of one store node.
type Node struct {
	// Member has the Raft id under which the node last answered.
	Member
	// IsReachable means that the node answered recently, with a working disk.
	IsReachable bool
	// NeedsReplacement means that the node is draining or has stayed down.
	NeedsReplacement bool
	// IsRemovable means that the node's process has ended, or that the node has
	// been silent for so long that a partition is the less likely cause.
	IsRemovable bool
}

// PlanChange returns the configuration that should follow current, if any.
// A new voter is first a learner, and replaces its predecessor
// once isLearnerCurrent, so the voter count decreases only as in planRemoval.
func PlanChange(current Configuration, targetVoterCount int, nodes []Node, isLearnerCurrent bool) (next Configuration, hasChange bool) {
	next = Configuration{Voters: current.Voters}
	if len(current.Outgoing) > 0 {
		return next, true
	}
	var candidates Set
	for _, node := range nodes {
		if node.IsReachable && !current.IsVoter(node.RaftID) && (len(current.Learners) == 0 || current.IsMember(node.RaftID)) {
			candidates = append(candidates, node.Member)
		}
	}
	voters, incoming := improveVoters(current.Voters, targetVoterCount, nodes, candidates)
	switch {
	case voters == nil && len(current.Learners) > 0:
		return next, true
	case voters == nil:
		return planRemoval(current.Voters, targetVoterCount, nodes)
	case len(current.Learners) == 0:
		next.Learners = Set{incoming}
		return next, true
	case current.Voters.FindName(incoming.Name) >= 0:
		// The old and the new voters are the same nodes, so their majorities
		// intersect. A joint configuration would need this node under both ids.
		return Configuration{Voters: voters}, isLearnerCurrent
	default:
		return Configuration{Voters: voters, Outgoing: current.Voters}, isLearnerCurrent
	}
}

// planRemoval removes one failed voter if only a bare majority is left and no
// node can replace it.
//
// Otherwise one more restart would stop the group: the restarted node cannot
// exclude that it has lost a commit that only the failed voters also have. Two
// of two, or three of four, is the same quorum size, so commits keep their copy
// count, but the removed voter is then provably part of no later majority.
func planRemoval(voters Set, targetVoterCount int, nodes []Node) (next Configuration, hasChange bool) {
	isRemovable := func(voter Member) bool {
		return slices.ContainsFunc(nodes, func(node Node) bool { return node.Name == voter.Name && node.IsRemovable })
	}
	isFullOddSet := len(voters) == targetVoterCount && len(voters)%2 == 1
	index := slices.IndexFunc(voters, isRemovable)
	if !isFullOddSet || index < 0 || voters.CountMembers(isRemovable) < len(voters)/2 {
		return Configuration{Voters: voters}, false
	}
	return Configuration{Voters: slices.Concat(voters[:index], voters[index+1:]), Outgoing: voters}, true
}

// improveVoters returns the best set that adds or substitutes one of
// candidates, or nil if none is better than voters.
func improveVoters(voters Set, targetVoterCount int, nodes []Node, candidates Set) (best Set, incoming Member) {
	nodesByName := make(map[string]Node, len(nodes))
	for _, node := range nodes {
		nodesByName[node.Name] = node
	}
	lowestCost := computeCost(voters, nodesByName)
	for _, candidate := range candidates {
		ownIndex := voters.FindName(candidate.Name)
		for index := range min(len(voters)+1, targetVoterCount) {
			if ownIndex >= 0 && index != ownIndex {
				continue
			}
			proposed := slices.Concat(voters[:index], Set{candidate}, voters[min(index+1, len(voters)):])
			if cost := computeCost(proposed, nodesByName); slices.Compare(cost, lowestCost) < 0 {
				best, incoming, lowestCost = proposed, candidate, cost
			}
		}
	}
	return best, incoming
}

// computeCost ranks a voter set. Earlier elements take precedence.
func computeCost(voters Set, nodesByName map[string]Node) []int {
	var failedCount, drainingCount, sameZoneCount, unpreferredCount int
	for _, voter := range voters {
		switch node := nodesByName[voter.Name]; {
		case node.IsReachable && node.RaftID != voter.RaftID, !node.IsReachable && node.NeedsReplacement:
			failedCount++
		case node.NeedsReplacement:
			drainingCount++
		}
		sameZoneCount += voters.CountMembers(func(other Member) bool { return other.Zone == voter.Zone })
		if !voter.IsPreferred {
			unpreferredCount++
		}
	}
	return []int{failedCount, -len(voters), drainingCount, sameZoneCount, unpreferredCount}
}
