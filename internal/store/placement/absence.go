package placement

import (
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// A member that is down or behind is absent. Three responses follow, each when the one
// before it has become the more costly:
//
//  1. The commit log is kept for it (handoff.go: getTrimVersion).
//  2. Another node keeps a handoff log for it, so that trimming continues (planHandoffs).
//  3. Its replicas are rebuilt elsewhere (replicas.go: planRebuilds).
//
// Its disk and either log together are a full copy, so it stays a replica until it is replaced.

const (
	// maxFlushAge is older than the flushed version of any healthy node.
	maxFlushAge = wire.FlushInterval + 20*time.Second
	// minProgress is the decrease of a node's absence that shows that it is catching up.
	minProgress = time.Second
	// A rebuild starts early if a node's handoff log is this many times as large as its data.
	handoffToRebuildRatio = 4
	// resetTimeout is how long a live node takes to start empty once it is a member of no range.
	resetTimeout = 3 * time.Second
)

// rebuildUrgency says how much a node's replicas need replacements.
type rebuildUrgency int

const (
	rebuildNotNeeded rebuildUrgency = iota
	// rebuildDeferred means that the rebuild delay has passed, but a return would cost less.
	rebuildDeferred
	rebuildDue
	// rebuildBlocksTrimming means that the node needs a handoff log, and gets none.
	rebuildBlocksTrimming
	// rebuildLost means that the node can never catch up.
	rebuildLost
)

// absence tracks how far a node's storage is behind.
type absence struct {
	// version is the last one that the node is known to have reached, if isKnown.
	version kv.Version
	isKnown bool
	// firstSeenTime is when this leader first saw the node in the topology.
	firstSeenTime time.Time
	// peak is the largest absence since progressTime, when it last decreased.
	peak         time.Duration
	progressTime time.Time
	// followingTime is the last time at which the node was not following the order.
	followingTime time.Time
	// lostTime is when the node was first seen live but unable to catch up. It is zero while the node follows.
	lostTime time.Time
}

func (c *cluster) observeProgress(node *nodeState, storage *wire.StorageReport) {
	a := &node.absence
	// A node that applies the order but cannot flush is absent too.
	a.version, a.isKnown = min(storage.AppliedVersion, storage.DurableVersion+wire.VersionsIn(maxFlushAge)), true
	if age := c.getAge(a.version); age < a.peak-minProgress {
		a.peak, a.progressTime = age, c.now
	} else {
		a.peak = max(a.peak, age)
	}
}

func (c *cluster) updateFollowingTime(node *nodeState) {
	if !c.isFollowing(node) || node.absence.followingTime.IsZero() {
		node.absence.followingTime = c.now
	}
}

// getAbsence returns the store time that the node has missed.
func (c *cluster) getAbsence(node *nodeState) time.Duration {
	if node.absence.isKnown {
		return c.getAge(node.absence.version)
	}
	if c.now.Sub(c.startTime) < downTimeout {
		return 0 // it may be about to report to this leader
	}
	// The commit log, or the first handoff log, starts at the last flush of the member that is furthest behind.
	return max(c.getAge(c.getReplayableVersion(node)+wire.VersionsIn(maxFlushAge)), c.now.Sub(node.absence.firstSeenTime))
}

func (c *cluster) isCatchingUp(node *nodeState) bool {
	return c.isLive(node) && c.now.Sub(node.absence.progressTime) < maxFlushAge
}

// isAbsent reports whether the node has been behind for the rebuild delay, and is not catching up.
func (c *cluster) isAbsent(node *nodeState) bool {
	return c.getAbsence(node) > c.policy.RebuildDelay && !c.isCatchingUp(node)
}

// planAbsences sets the urgency of each node. It must follow planHandoffs.
func (p *planner) planAbsences() {
	for _, node := range p.nodes {
		node.urgency = p.getUrgency(node)
		if node.urgency == rebuildLost && p.isLive(node) && node.absence.lostTime.IsZero() {
			node.absence.lostTime = p.now
		} else if p.isFollowing(node) {
			node.absence.lostTime = time.Time{}
		}
	}
	p.targets = selectMatches(p.targets, func(node *nodeState) bool { return node.urgency == rebuildNotNeeded })
}

func (p *planner) getUrgency(node *nodeState) rebuildUrgency {
	switch {
	case len(node.memberOf) == 0:
		return rebuildNotNeeded
	case p.isLost(node):
		return rebuildLost
	case slices.Contains(p.withoutKeeper, node.ID) || (p.isOverBudget && p.hasFailedHandoff(node)):
		return rebuildBlocksTrimming
	case node.IsDraining && node.IsDown:
		return rebuildDue
	case !p.isAbsent(node):
		return rebuildNotNeeded
	case p.getAbsence(node) > p.policy.maxRebuildDelay || p.hasFailedHandoff(node) || p.isRebuildCheap(node):
		return rebuildDue
	default:
		return rebuildDeferred
	}
}

// isRebuildCheap reports whether the node has so little data that waiting for it saves nothing.
// A rebuild moves that data twice if the node does return, and a replay moves its handoff log once.
func (p *planner) isRebuildCheap(node *nodeState) bool {
	var storedBytes int64
	for _, r := range node.memberOf {
		storedBytes += r.load.Bytes
	}
	return p.areSizesKnown() && storedBytes <= max(p.getHandoffBytes(node)/handoffToRebuildRatio, p.policy.MaxRangeBytes/smallRangeDivisor)
}

// isAboutToRestartEmpty reports whether the node is erasing its data. It is then the best
// target for its former ranges, which would otherwise move elsewhere and later back.
func (c *cluster) isAboutToRestartEmpty(node *nodeState) bool {
	return c.now.Sub(node.absence.lostTime) < resetTimeout && node.HasRole(wire.RoleStorage) && !c.needsEvacuation(node)
}
