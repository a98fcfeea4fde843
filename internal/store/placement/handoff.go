package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/ranking"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// A commit log is over its budget when it fills this share of the space available to it.
	logBudgetShare = 0.5
	// keeperTimeout is how long a keeper may save nothing before another one takes over.
	keeperTimeout = 15 * time.Second
)

// handoffState is the last report of a keeper.
//
// Invariant: every version from a member's last flush up to the trim version is in a
// handoff log of that member. A log that stops keeps its files, and the next one
// starts at the trim version, so the logs of one member form a chain.
type handoffState struct {
	wire.HandoffReport
	progressTime time.Time
}

func (c *cluster) updateHandoffs() {
	previous := c.handoffs
	c.handoffs = map[wire.Handoff]*handoffState{}
	for _, handoff := range c.Topology.Handoffs {
		c.handoffs[handoff] = cmp.Or(previous[handoff], &handoffState{wire.HandoffReport{Handoff: handoff, SavedVersion: handoff.Since}, c.now})
	}
}

func (c *cluster) observeHandoffs(reports []wire.HandoffReport) {
	for _, report := range reports {
		if state := c.handoffs[report.Handoff]; state != nil {
			if report.SavedVersion > state.SavedVersion {
				state.progressTime = c.now
			}
			state.HandoffReport = report
		}
	}
}

// getReplayableVersion returns the oldest version from which the node may be able to catch up.
func (c *cluster) getReplayableVersion(node *nodeState) kv.Version {
	version := c.TrimVersion
	for _, handoff := range c.Topology.GetHandoffs(node.ID) {
		version = min(version, handoff.Since)
	}
	return version
}

// getHandoffBytes returns the size of the largest handoff log of the node.
func (c *cluster) getHandoffBytes(node *nodeState) (byteCount int64) {
	for _, handoff := range c.Topology.GetHandoffs(node.ID) {
		byteCount = max(byteCount, c.handoffs[handoff].Bytes)
	}
	return byteCount
}

func (c *cluster) isHandoffActive(handoff wire.Handoff) bool {
	return c.now.Sub(c.handoffs[handoff].progressTime) < keeperTimeout
}

func (c *cluster) hasFailedHandoff(node *nodeState) bool {
	return slices.ContainsFunc(c.Topology.GetHandoffs(node.ID), func(handoff wire.Handoff) bool { return !c.isHandoffActive(handoff) })
}

// countRequiredKeepers returns the count of handoff logs that may replace the commit log
// for a member. They hold the only copies of the writes to a range with no current
// replica, which then need as many copies as they had in the commit log.
func (c *cluster) countRequiredKeepers(node *nodeState) int {
	if c.hasUnavailableRange(node) {
		return c.Topology.GetMinBatchCopies()
	}
	return 1
}

func (c *cluster) hasUnavailableRange(node *nodeState) bool {
	return slices.ContainsFunc(node.memberOf, func(r *rangeState) bool { return c.countCurrentCopies(r, r.Replicas) == 0 })
}

// getTrimLimit returns the highest version up to which a member does not need the commit log.
func (c *cluster) getTrimLimit(node *nodeState) kv.Version {
	limit := c.TrimVersion // a member that has not reported in this term has flushed at least that
	if storage := node.getStorage(); storage != nil {
		limit = max(limit, storage.DurableVersion)
	}
	savedVersions := map[wire.NodeID]kv.Version{} // by keeper
	for _, handoff := range c.Topology.GetHandoffs(node.ID) {
		savedVersions[handoff.Keeper] = max(savedVersions[handoff.Keeper], c.handoffs[handoff].SavedVersion)
	}
	if len(savedVersions) == 0 {
		return limit
	}
	if index := len(savedVersions) - c.countRequiredKeepers(node); index >= 0 {
		limit = max(limit, slices.Sorted(maps.Values(savedVersions))[index])
	}
	return limit
}

// getTrimVersion returns the highest version that no member of a range needs from the commit log.
func (p *planner) getTrimVersion() kv.Version {
	trimVersion := p.Version
	for _, node := range p.nodes {
		if len(node.memberOf) > 0 {
			trimVersion = min(trimVersion, p.getTrimLimit(node))
		}
	}
	return max(trimVersion, p.TrimVersion)
}

// isLogOverBudget reports whether trimming would relieve a log node that runs out of space.
// A disk that is full of other data is no reason to hurry the storage nodes.
func (c *cluster) isLogOverBudget() bool {
	return slices.ContainsFunc(c.nodes, func(node *nodeState) bool {
		log := node.report.Log
		if log == nil || !c.isLive(node) {
			return false
		}
		availableBytes := max(log.RetainedBytes+c.getSpareBytes(node, 1), c.getReserveBytes(node))
		return float64(log.RetainedBytes) > logBudgetShare*float64(availableBytes)
	})
}

// planHandoffs starts handoff logs for the members that block trimming, and ends those that are no longer needed.
func (p *planner) planHandoffs() {
	for _, handoff := range p.Topology.Handoffs {
		p.keptCounts[handoff.Keeper]++
	}
	for _, node := range p.nodes {
		storage := node.getStorage()
		hasReturned := p.isFollowing(node) && storage.DurableVersion >= p.trimVersion && p.getAge(storage.DurableVersion) <= maxFlushAge
		switch {
		case len(node.memberOf) == 0 || hasReturned:
			if len(p.Topology.GetHandoffs(node.ID)) > 0 {
				p.changes = append(p.changes, wire.Change{EndHandoffs: node.ID})
			}
		case p.needsHandoff(node):
			p.addKeepers(node)
		}
	}
}

func (p *planner) needsHandoff(node *nodeState) bool {
	if p.now.Sub(p.startTime) < downTimeout {
		return false // this leader has not heard from every node
	}
	age := p.getAge(p.getTrimLimit(node))
	return age > maxFlushAge && (p.isOverBudget || (age > maxFlushAge+p.policy.RebuildDelay && !p.isCatchingUp(node)))
}

// addKeepers brings the active handoff logs of node up to the required count.
func (p *planner) addKeepers(node *nodeState) {
	since := p.trimVersion
	var activeKeepers, excluded []wire.NodeID
	for _, handoff := range p.Topology.GetHandoffs(node.ID) {
		if p.isHandoffActive(handoff) {
			activeKeepers = append(activeKeepers, handoff.Keeper)
		} else if p.handoffs[handoff].SavedVersion >= since {
			excluded = append(excluded, handoff.Keeper) // it can continue, so it is stuck for a reason that a new log shares
		}
	}
	for len(activeKeepers) < p.countRequiredKeepers(node) {
		candidates := selectMatches(p.targets, func(target *nodeState) bool {
			return target != node && !slices.Contains(activeKeepers, target.ID) && !slices.Contains(excluded, target.ID)
		})
		if len(candidates) == 0 {
			p.withoutKeeper = append(p.withoutKeeper, node.ID)
			return
		}
		keeper := p.chooseKeeper(node, candidates, activeKeepers)
		activeKeepers = append(activeKeepers, keeper.ID)
		p.keptCounts[keeper.ID]++
		p.changes = append(p.changes, wire.Change{AddHandoff: &wire.Handoff{Node: node.ID, Keeper: keeper.ID, Since: since}})
		p.recordEvent("keeping a handoff log for an absent node", node.Name)
	}
}

// chooseKeeper prefers a zone that has no other keeper of node, then the node's own zone,
// which has none of its other replicas. Within that it spreads the handoff logs evenly.
func (p *planner) chooseKeeper(node *nodeState, candidates []*nodeState, otherKeepers []wire.NodeID) *nodeState {
	getRank := func(candidate *nodeState) int {
		return ranking.CombineFlags(p.countInZone(otherKeepers, candidate.Zone) > 0, candidate.Zone != node.Zone)
	}
	return slices.MinFunc(candidates, func(a, b *nodeState) int {
		return cmp.Or(getRank(a)-getRank(b), p.keptCounts[a.ID]-p.keptCounts[b.ID], cmp.Compare(b.report.DiskFreeBytes, a.report.DiskFreeBytes))
	})
}
