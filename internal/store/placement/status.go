package placement

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	hotRangeCount = 10
	// keyPrefixLength covers a key's class, id and hash.
	keyPrefixLength = 6
)

func (c *cluster) getStatus() wire.ClusterStatus {
	status := wire.ClusterStatus{
		Problems: []string{}, Term: c.Term, ActiveVoterCount: c.ActiveVoterCount, TargetVoterCount: c.TargetVoterCount,
		Epoch: c.Topology.Epoch, Version: c.Version, TrimVersion: c.TrimVersion,
		Admission: c.admission.Admission, ThrottleReason: c.admission.reason,
		ReplicationFactor: c.Topology.ReplicationFactor, RangeCount: len(c.ranges),
		Nodes: c.describeNodes(), HotRanges: c.describeHotRanges(),
	}
	liveLogCount := countMatches(c.nodes, func(node *nodeState) bool { return node.AcceptsBatches() && c.isLive(node) })
	tolerance := min(c.ActiveVoterCount-len(c.Voters)/2-1, liveLogCount-c.Topology.GetMinBatchCopies())
	tolerance = min(tolerance, max(0, c.Topology.GetMinBatchCopies()-1-countMatches(c.nodes, c.mayLackBatches)))
	for _, r := range c.ranges {
		copyCount := c.countCurrentCopies(r, r.Replicas)
		tolerance = min(tolerance, min(copyCount, c.Topology.ReplicationFactor)-1)
		if copyCount == 0 {
			status.UnavailableRangeCount++
		}
		if copyCount < c.Topology.ReplicationFactor {
			status.UnderReplicatedRangeCount++
		}
		if len(r.Learners) > 0 || len(r.Replicas) > c.Topology.ReplicationFactor || c.scatterKeys[string(r.Begin)] {
			status.MovingRangeCount++
		}
	}
	status.FailureTolerance = max(tolerance, -1)
	c.addProblems(&status)
	status.IsHealthy = len(status.Problems) == 0
	return status
}

func (c *cluster) addProblems(status *wire.ClusterStatus) {
	addProblem := func(isPresent bool, format string, arguments ...any) {
		if isPresent {
			status.Problems = append(status.Problems, fmt.Sprintf(format, arguments...))
		}
	}
	addProblem(status.UnavailableRangeCount > 0, "ranges with no current replica: %d", status.UnavailableRangeCount)
	addProblem(status.UnderReplicatedRangeCount > status.UnavailableRangeCount,
		"ranges with fewer than %d current replicas: %d", status.ReplicationFactor, status.UnderReplicatedRangeCount)
	concentratedCount := c.countConcentratedRanges()
	addProblem(concentratedCount > 0, "ranges that are not spread over the zones: %d", concentratedCount)
	addProblem(c.ActiveVoterCount < c.TargetVoterCount, "%d of %d sequencer voters are active", c.ActiveVoterCount, c.TargetVoterCount)
	addProblem(status.Admission.ShedPercent > 0, "%d%% of commits are refused: %s", status.Admission.ShedPercent, status.ThrottleReason)
	for _, node := range c.nodes {
		addProblem(node.IsDown, "node %s is down", node.Name)
		addProblem(!node.IsDown && !c.isLive(node), "node %s has not reported yet", node.Name)
		if !c.isLive(node) {
			continue
		}
		addProblem(c.mayLackBatches(node), "node %s has restarted, and not every replica has flushed its earlier batches", node.Name)
		addProblem(c.getSpareBytes(node, evacuationReserveCount) < 0, "node %s has only %d MiB of free disk space", node.Name, node.report.DiskFreeBytes>>20)
		if node.HasRole(wire.RoleStorage) && !c.isFollowing(node) {
			addProblem(c.isLost(node), "node %s has damaged or outdated storage and waits to be rebuilt", node.Name)
			addProblem(!c.isLost(node), "node %s is catching up", node.Name)
		}
	}
}

func (c *cluster) mayLackBatches(node *nodeState) bool { return node.restartVersion > c.TrimVersion }

func (c *cluster) countConcentratedRanges() int {
	zones := map[string]bool{}
	for _, node := range c.nodes {
		if node.HasRole(wire.RoleStorage) && !node.IsDraining {
			zones[node.Zone] = true
		}
	}
	return countMatches(c.ranges, func(r *rangeState) bool {
		return slices.ContainsFunc(r.Replicas, func(id wire.NodeID) bool { return c.isConcentrated(r, c.findNode(id).Zone, len(zones)) })
	})
}

func (c *cluster) describeNodes() []wire.NodeStatus {
	nodes := make([]wire.NodeStatus, len(c.nodes))
	nodesByID := make([]*wire.NodeStatus, len(c.nodesByID))
	for i, node := range c.nodes {
		nodes[i] = wire.NodeStatus{
			Node: *node.Node, IsVoter: c.isVoter(node), NeedsReset: node.HasRole(wire.RoleStorage) && c.isLost(node),
			LagMilliseconds: node.lag.Milliseconds(), DiskTotalBytes: node.report.DiskTotalBytes, DiskFreeBytes: node.report.DiskFreeBytes,
		}
		if log := node.report.Log; log != nil {
			nodes[i].LogRetainedBytes = log.RetainedBytes
		}
		nodesByID[node.ID] = &nodes[i]
	}
	for _, r := range c.ranges {
		for _, id := range r.Replicas {
			nodesByID[id].ReplicaCount++
			nodesByID[id].Add(r.reports[id].Load)
		}
		for _, id := range r.Learners {
			nodesByID[id].LearnerCount++
		}
	}
	return nodes
}

func (c *cluster) describeHotRanges() []wire.RangeStatus {
	getRate := func(r *rangeState) int64 { return r.load.WriteKeys + r.load.Reads }
	active := selectMatches(c.ranges, func(r *rangeState) bool { return getRate(r) > 0 })
	slices.SortStableFunc(active, func(a, b *rangeState) int { return cmp.Compare(getRate(b), getRate(a)) })
	hot := make([]wire.RangeStatus, min(len(active), hotRangeCount))
	for i := range hot {
		r := active[i]
		hot[i] = wire.RangeStatus{BeginPrefix: hex.EncodeToString(r.Begin[:min(len(r.Begin), keyPrefixLength)]), Load: r.load}
		for _, id := range r.Replicas {
			hot[i].Replicas = append(hot[i].Replicas, c.findNode(id).Name)
		}
	}
	return hot
}
