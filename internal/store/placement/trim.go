package placement

import (
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/invariants"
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

// getReplicatedVersion returns the version up to which minDurableCopies other live replicas have flushed each range of node.
func (c *cluster) getReplicatedVersion(node *nodeState) kv.Version {
	version := c.Version
	var durableVersions []kv.Version
	for _, r := range node.memberOf {
		durableVersions = durableVersions[:0]
		for _, id := range r.Replicas {
			if id != node.ID && c.hasCurrentCopy(r, id) {
				durableVersions = append(durableVersions, c.findNode(id).getDurableVersion())
			}
		}
		if len(durableVersions) < minDurableCopies {
			return 0
		}
		slices.Sort(durableVersions)
		version = min(version, durableVersions[len(durableVersions)-minDurableCopies])
	}
	return version
}

// assertSafeTrim checks that a higher trim version is flushed by all replicas of each range, or by minDurableCopies.
func (p *planner) assertSafeTrim() {
	for _, r := range p.ranges {
		flushedCount := countMatches(r.Replicas, func(id wire.NodeID) bool { return p.findNode(id).getDurableVersion() >= p.trimVersion })
		if p.trimVersion > p.TrimVersion && flushedCount < min(len(r.Replicas), minDurableCopies) {
			invariants.Failf("only %d of the replicas %v have flushed trim version %d", flushedCount, r.Replicas, p.trimVersion)
		}
	}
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
