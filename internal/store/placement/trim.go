package placement

import (
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/invariants"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// maxReplayLag is the absence up to which the commit log is kept for a member in any case.
	maxReplayLag = 10 * time.Second
	// minDurableCopies replicas must have flushed a version before it is trimmed past another.
	minDurableCopies = 2
	// A commit log is over its budget when it fills this share of the space available to it.
	logBudgetShare = 0.5
)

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

// getTrimLimit returns the highest version up to which a member does not need the commit log.
func (c *cluster) getTrimLimit(node *nodeState) kv.Version {
	if slices.ContainsFunc(node.memberOf, c.isIncompleteOnAllReplicas) {
		return c.TrimVersion
	}
	limit := max(c.TrimVersion, node.getDurableVersion())
	if c.getAbsence(node) > maxReplayLag {
		limit = max(limit, c.getReplicatedVersion(node))
	}
	return limit
}

// isIncompleteOnAllReplicas reports whether every replica of a replicated range lacks some of its rows, as on
// outdated directories. Their flushes then store no write of r, and a disk that returns needs the commit log.
func (c *cluster) isIncompleteOnAllReplicas(r *rangeState) bool {
	return c.Topology.ReplicationFactor > 1 && len(r.Replicas) > 0 && !slices.ContainsFunc(r.Replicas, func(id wire.NodeID) bool {
		storage := c.findNode(id).getStorage()
		return storage == nil || !r.isIncompleteOn(storage)
	})
}

// getDurableVersion returns 0 unless the node has reported a usable database.
func (n *nodeState) getDurableVersion() kv.Version {
	if storage := n.getStorage(); storage != nil {
		return storage.DurableVersion
	}
	return 0
}

// getReplicatedVersion returns the version up to which an independent pair of other live replicas
// has flushed each range of node.
func (c *cluster) getReplicatedVersion(node *nodeState) kv.Version {
	version := c.Version
	for _, r := range node.memberOf {
		version = min(version, c.getPairVersion(r, func(id wire.NodeID) bool {
			return id != node.ID && c.hasCurrentCopy(r, id)
		}))
		if version == 0 {
			break
		}
	}
	return version
}

// getPairVersion returns the highest version that two replicas of r which satisfy isCounted have
// flushed, or 0. The two satisfy mayTrimAfter.
func (c *cluster) getPairVersion(r *rangeState, isCounted func(wire.NodeID) bool) (version kv.Version) {
	counted := make([]wire.NodeID, 0, 8)
	for _, id := range r.Replicas {
		if !isCounted(id) {
			continue
		}
		for _, other := range counted {
			if c.mayTrimAfter(r, []wire.NodeID{id, other}) {
				version = max(version, min(c.findNode(id).getDurableVersion(), c.findNode(other).getDurableVersion()))
			}
		}
		counted = append(counted, id)
	}
	return version
}

// mayTrimAfter reports whether ids, which are some replicas of r, are in enough failure domains for their flushes to release the log.
func (c *cluster) mayTrimAfter(r *rangeState, ids []wire.NodeID) bool {
	return !c.isInOneDomain(ids) || c.acceptsPairInOneDomain || c.isInOneDomain(r.Replicas)
}

// lacksTrimmedWrites reports whether the disk of node and the commit log together may lack writes to r.
func (c *cluster) lacksTrimmedWrites(r *rangeState, node *nodeState) bool {
	switch storage := node.getStorage(); {
	case c.isLost(node):
		return true
	case storage == nil:
		// The second condition covers a trim by a release without MayLackWrites.
		return node.MayLackWrites || (node.IsDown && node.DownVersion < c.TrimVersion)
	case node.IsDown:
		return storage.DurableVersion < c.TrimVersion || r.isIncompleteOn(storage)
	default:
		return storage.AppliedVersion < c.TrimVersion || r.isIncompleteOn(storage)
	}
}

// planMissingWriteFlags updates Node.MayLackWrites. It must follow every other PutNode of the plan.
func (p *planner) planMissingWriteFlags() {
	for _, state := range p.nodes {
		mayLackWrites := p.mayLackWritesAfterTrim(state)
		if mayLackWrites == state.MayLackWrites {
			continue
		}
		node, isRemoved := *state.Node, false
		for _, change := range p.changes {
			if change.PutNode != nil && change.PutNode.ID == node.ID {
				node = *change.PutNode
			}
			isRemoved = isRemoved || change.RemoveNode == node.ID
		}
		if !isRemoved {
			node.MayLackWrites = mayLackWrites
			p.changes = append(p.changes, wire.Change{PutNode: &node})
		}
	}
}

// mayLackWritesAfterTrim returns Node.MayLackWrites as of p.trimVersion. Any trim may pass an unknown flush.
func (p *planner) mayLackWritesAfterTrim(node *nodeState) bool {
	storage := node.getStorage()
	if storage != nil && storage.DurableVersion >= p.trimVersion && len(storage.Incomplete) == 0 {
		return false // This spares a scan of the ranges of every healthy node.
	}
	return slices.ContainsFunc(node.memberOf, func(r *rangeState) bool {
		switch {
		case !slices.Contains(r.Replicas, node.ID):
			return false
		case storage == nil:
			return node.MayLackWrites || p.isLost(node) || p.trimVersion > p.TrimVersion
		default:
			return storage.DurableVersion < p.trimVersion || r.isIncompleteOn(storage)
		}
	})
}

// assertSafeTrim checks that a higher trim version is flushed by all replicas of each range, or by an independent pair.
func (p *planner) assertSafeTrim() {
	for _, r := range p.ranges {
		hasFlushed := func(id wire.NodeID) bool { return p.findNode(id).getDurableVersion() >= p.trimVersion }
		flushed := selectMatches(r.Replicas, hasFlushed)
		if p.trimVersion > p.TrimVersion && len(flushed) < len(r.Replicas) && p.getPairVersion(r, hasFlushed) == 0 {
			invariants.Failf("only %v of the replicas %v have flushed trim version %d", flushed, r.Replicas, p.trimVersion)
		}
	}
}

// isLogOverBudget reports whether trimming would relieve a log node or a voter that runs out of space.
// A disk that is full of other data is no reason to hurry the storage nodes.
func (c *cluster) isLogOverBudget() bool {
	return slices.ContainsFunc(c.nodes, func(node *nodeState) bool {
		var retainedBytes int64
		if log := node.report.Log; log != nil {
			retainedBytes = log.RetainedBytes
		}
		if c.isVoter(node) {
			retainedBytes += c.RetainedBytes
		}
		availableBytes := max(retainedBytes+c.getSpareBytes(node, 1), c.getReserveBytes(node))
		return c.isLive(node) && float64(retainedBytes) > logBudgetShare*float64(availableBytes)
	})
}
