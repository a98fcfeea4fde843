package placement

import (
	"cmp"
	"slices"

	"github.com/beacon-ledger/lamina/internal/store/ranking"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// A commit log is over its budget when it fills this share of the space available to it.
	logBudgetShare = 0.5
	// minEvictionAge is older than the flushed version of any healthy node.
	minEvictionAge = 5 * wire.FlushInterval / 2
)

// planEvictions removes the members that cannot catch up or block trimming for
// too long, from each range in which a current replica remains.
func (p *planner) planEvictions() {
	isOverBudget := slices.ContainsFunc(p.nodes, p.isLogOverBudget)
	var evicted []wire.NodeID
	for _, node := range p.nodes {
		if len(node.memberOf) > 0 && p.needsEviction(node, isOverBudget) {
			evicted = append(evicted, node.ID)
		}
	}
	isUsefulLearner := func(id wire.NodeID) bool { return !p.findNode(id).IsDown && !slices.Contains(evicted, id) }
	p.forEachRange(func(r *rangeState) {
		if len(evicted)+len(r.Learners) == 0 {
			return
		}
		replicas, learners := subtractIDs(r.Replicas, evicted), selectMatches(r.Learners, isUsefulLearner)
		if len(replicas)+len(learners) == len(r.Replicas)+len(r.Learners) || p.countCurrentCopies(r, replicas) == 0 {
			return
		}
		for _, id := range subtractIDs(r.Replicas, replicas) {
			p.recordEvent("rebuilding the replicas of a node that is down or cannot catch up", p.findNode(id).Name)
		}
		p.assignMembers(r, replicas, learners)
	})
}

func (c *cluster) isLogOverBudget(node *nodeState) bool {
	log := node.report.Log
	return log != nil && c.isLive(node) && float64(log.RetainedBytes) > logBudgetShare*float64(log.RetainedBytes+c.getSpareBytes(node, 1))
}

func (c *cluster) needsEviction(node *nodeState, isLogOverBudget bool) bool {
	// A member that has not reported in this term has flushed at least the trim version.
	durableVersion := c.TrimVersion
	if storage := node.getStorage(); storage != nil {
		durableVersion = storage.DurableVersion
	} else if node.report.Node == 0 && c.now.Sub(node.contactTime) < downTimeout {
		return false
	}
	maxAge := minEvictionAge
	if !isLogOverBudget {
		maxAge += c.policy.RebuildDelay
	}
	// A node that has caught up flushes soon, unless its disk is stalled, in which case it falls behind.
	blocksTrimming := c.getAge(durableVersion) > maxAge && (!c.isFollowing(node) || c.getAge(c.TrimVersion) > maxAge+minEvictionAge)
	return c.isLost(node) || blocksTrimming || (node.IsDown && c.now.Sub(node.contactTime) > c.policy.RebuildDelay)
}

// planPromotion makes replicas of the learners whose copy is flushed, then
// removes surplus replicas without lowering the count of current ones below the target.
func (p *planner) planPromotion(r *rangeState) {
	factor := p.Topology.ReplicationFactor
	if len(r.Learners) == 0 && len(r.Replicas) <= factor {
		return
	}
	promoted := selectMatches(r.Learners, func(id wire.NodeID) bool { return p.hasCurrentCopy(r, id) })
	if len(promoted) > 0 {
		// The old replicas stay for another round, in which clients learn of the new ones.
		p.assignMembers(r, slices.Concat(r.Replicas, promoted), subtractIDs(r.Learners, promoted))
		return
	}
	if replicas := r.Replicas; len(replicas) > factor {
		for len(replicas) > factor {
			replicas = subtractIDs(replicas, []wire.NodeID{p.chooseSurplusReplica(r, replicas)})
		}
		if p.countCurrentCopies(r, replicas) == factor {
			p.assignMembers(r, replicas, r.Learners)
		}
	}
}

// chooseSurplusReplica returns the member of replicas whose loss costs least.
func (p *planner) chooseSurplusReplica(r *rangeState, replicas []wire.NodeID) wire.NodeID {
	getRank := func(id wire.NodeID) int {
		node := p.findNode(id)
		return ranking.CombineFlags(!p.hasCurrentCopy(r, id), p.needsEvacuation(node), p.countInZone(replicas, node.Zone) > 1, slices.Contains(r.leaving, id))
	}
	return slices.MaxFunc(replicas, func(a, b wire.NodeID) int {
		return cmp.Or(getRank(a)-getRank(b), cmp.Compare(p.getPlacementScore(r, p.findNode(a)), p.getPlacementScore(r, p.findNode(b))))
	})
}

// planRebuild adds learners to a range with too few members.
func (p *planner) planRebuild(r *rangeState) {
	members := slices.Concat(r.Replicas, r.Learners)
	oldCount := len(members)
	for len(members) < p.Topology.ReplicationFactor && p.countCurrentCopies(r, r.Replicas) > 0 {
		target := p.chooseLeastLoaded(r, members)
		if target == nil {
			break
		}
		members = append(members, target.ID)
	}
	if len(members) > oldCount {
		p.startMove(r, members[oldCount:], nil)
	}
}

// planReplacement moves one replica off a node that drains or lacks space, or
// out of a zone that has two while another has none.
func (p *planner) planReplacement(r *rangeState) {
	if !p.isSettled(r) {
		return
	}
	for _, id := range r.Replicas {
		source := p.findNode(id)
		mustLeave := p.needsEvacuation(source)
		if !mustLeave && !p.isConcentrated(r, source.Zone, p.zoneCount) {
			continue
		}
		others := subtractIDs(r.Replicas, []wire.NodeID{id})
		target := p.chooseLeastLoaded(r, others)
		if target != nil && (mustLeave || p.countInZone(others, target.Zone) < p.countInZone(others, source.Zone)) {
			p.startMove(r, []wire.NodeID{target.ID}, []wire.NodeID{id})
			return
		}
	}
}

// isConcentrated reports whether r has more replicas in zone than zoneCount zones make necessary.
func (c *cluster) isConcentrated(r *rangeState, zone string, zoneCount int) bool {
	return c.countInZone(r.Replicas, zone) > max(1, len(r.Replicas)+1-min(zoneCount, c.Topology.ReplicationFactor))
}
