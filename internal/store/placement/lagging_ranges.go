package placement

import (
	"math"
	"slices"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// While one replica of a range keeps up and takes its reads, the second may have lagAllowance times the pressure.
	// That needs more than minNodesPerReplica nodes for each replica, so that those reads spread over several.
	lagAllowance       float64 = 4
	minNodesPerReplica int     = 2
	// A small commit to a lagging range is refused, where the throttle of all commits first only delays it.
	// So the pressure must last for rangeGraceRoundCount rounds, which a flush or a brief stall does not.
	rangeGraceRoundCount int = 8
	// The throttle of all commits refuses them only in the lowest fifth of its scale. This step ends refusals as soon.
	rangeRecoveryStep float64 = 5 * allRecoveryStep
	// Throttling is limited to the lagging nodes while those are at most one in these counts of the storage nodes:
	// the first if it covers only the ranges that they share, and the second if it covers all of their ranges.
	sharedRangesNodeDivisor int = 2
	allRangesNodeDivisor    int = 4
)

// storagePressure is the worst signal of any range.
type storagePressure struct {
	worst signal
	// bulkPressure is without lagAllowance.
	bulkPressure float64
	// laggingNodes has the replicas with backgroundPressure, of the ranges with that bulkPressure.
	laggingNodes wire.NodeSet
	// needsAllCommits means that a range has a full disk or too few current replicas, and so blocks trimming for all.
	// It is also set where lagAllowance does not apply, since two slow replicas would otherwise cause refusals early.
	needsAllCommits bool
}

// countIgnoredReplicas returns how many of replicaCount may lag with no throttling. That is
// one region of three equal ones. The others are in two regions, in every valid layout.
func countIgnoredReplicas(replicaCount int) int { return max(1, replicaCount/wire.MinRegionCount) }

// getStoragePressure ignores the worst replicas of a range that has others, and those that catch up after a failure.
func (c *cluster) getStoragePressure() (result storagePressure) {
	var signals []signal
	isRecovering := func(s signal) bool { return !s.node.hasCaughtUp && !math.IsInf(s.pressure, 1) }
	hasAllowance := c.countFollowingNodes() > minNodesPerReplica*c.replicaCount
	result.needsAllCommits = !hasAllowance
	for _, r := range c.ranges {
		signals = signals[:0]
		for _, id := range r.Replicas {
			if node := c.findNode(id); c.isLive(node) && node.getStorage() != nil {
				signals = append(signals, c.getReplicaSignal(node))
			}
		}
		if len(signals) == 0 {
			continue
		}
		signals = c.removeStalledReplicas(signals)
		slices.SortFunc(signals, compareSignals)
		index := max(0, len(signals)-1-countIgnoredReplicas(len(signals)))
		if math.IsInf(signals[index].pressure, 1) {
			index = c.skipFullReplicas(signals, index)
		}
		for index > 0 && isRecovering(signals[index]) {
			index--
		}
		decisive := signals[index]
		result.bulkPressure = max(result.bulkPressure, decisive.pressure)
		if decisive.pressure >= backgroundPressure {
			result.addLaggingNodes(signals)
			result.needsAllCommits = result.needsAllCommits || math.IsInf(decisive.pressure, 1) || !c.isFollowing(decisive.node)
		}
		if hasAllowance && !math.IsInf(decisive.pressure, 1) && !isRecovering(signals[0]) {
			decisive.pressure = max(decisive.pressure/lagAllowance, signals[0].pressure)
		}
		if decisive.pressure > result.worst.pressure {
			result.worst = decisive
		}
	}
	return result
}

// skipFullReplicas returns the index of the worst of the sorted signals with disk space, if those replicas suffice
// to trim the log, and otherwise fullIndex. The full ones then cost no more than if they had failed.
func (c *cluster) skipFullReplicas(signals []signal, fullIndex int) int {
	if others := selectMatches(signals, func(s signal) bool { return !math.IsInf(s.pressure, 1) }); c.sufficeForTrimming(others) {
		return len(others) - 1
	}
	return fullIndex
}

// removeStalledReplicas treats a replica that applies nothing, and has no backlog, as failed if the others suffice
// to trim the log. It waits for a batch that it cannot reach, so throttling would not shorten its lag.
func (c *cluster) removeStalledReplicas(signals []signal) []signal {
	isStalled := func(s signal) bool {
		return s.node.contactTime.Sub(s.node.applyTime) >= downTimeout && s.node.getStorage().BacklogPercent < usualBacklogPercent
	}
	if !slices.ContainsFunc(signals, isStalled) {
		return signals
	}
	if others := slices.DeleteFunc(slices.Clone(signals), isStalled); c.sufficeForTrimming(others) {
		return others
	}
	return signals
}

// sufficeForTrimming reports whether a layout with extra replicas keeps its log within the budget with only the replicas of signals.
func (c *cluster) sufficeForTrimming(signals []signal) bool {
	isInOtherRegion := func(s signal) bool { return s.node.Region != signals[0].node.Region }
	return c.hasExtraReplicas() && len(signals) >= minDurableCopies && (c.Topology.HasWitness() || slices.ContainsFunc(signals, isInOtherRegion))
}

// countFollowingNodes omits the nodes of a witness, which may have the storage role.
func (c *cluster) countFollowingNodes() int {
	return countMatches(c.nodes, func(node *nodeState) bool { return node.regionReplicaCount > 0 && c.isFollowing(node) })
}

func (p *storagePressure) addLaggingNodes(signals []signal) {
	for _, s := range signals {
		if s.pressure >= backgroundPressure && !p.laggingNodes.Contains(s.node.ID) {
			p.laggingNodes = p.laggingNodes.With(s.node.ID)
		}
	}
}

// chooseScope returns wire.Admission.MinLaggingReplicas, or 0 if all commits must be throttled. Throttling
// the ranges that the lagging nodes share relieves them only if those ranges have most of their writes.
func (c *cluster) chooseScope(pressure *storagePressure) uint8 {
	if pressure.laggingNodes == "" || pressure.needsAllCommits {
		return 0
	}
	shared := wire.Admission{LaggingNodes: pressure.laggingNodes, MinLaggingReplicas: uint8(countIgnoredReplicas(c.replicaCount) + 1)}
	lagging := selectMatches(c.nodes, func(node *nodeState) bool { return pressure.laggingNodes.Contains(node.ID) })
	hasMostlyOtherWrites := func(node *nodeState) bool {
		var sharedWrites, totalWrites float64
		for _, r := range node.memberOf {
			totalWrites += r.getCost()[writeDimension]
			if shared.IsRangeLagging(r.KeyRange) {
				sharedWrites += r.getCost()[writeDimension]
			}
		}
		return 2*sharedWrites <= totalWrites
	}
	switch nodeCount := c.countFollowingNodes(); {
	case len(lagging)*sharedRangesNodeDivisor <= nodeCount && !slices.ContainsFunc(lagging, hasMostlyOtherWrites):
		return shared.MinLaggingReplicas
	case len(lagging)*allRangesNodeDivisor <= nodeCount:
		return 1
	default:
		return 0
	}
}
