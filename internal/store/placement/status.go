package placement

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"github.com/beacon-ledger/lamina/internal/health"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	listedRangeCount = 10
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
			if len(status.UnavailableRanges) < listedRangeCount {
				status.UnavailableRanges = append(status.UnavailableRanges, c.describeRange(r))
			}
		}
		if len(r.Replicas) == 0 {
			status.DiscardedRangeCount++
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

// The next step for each kind of problem. docs/operate/operations.md has the details.
const (
	actionUnavailable = "Start the store nodes that are down, on their existing directories. Erase none: one may hold the last copy. Only if all disks of a range are gone for good, run `lamina discard-ranges`."
	actionRebuild     = "Start the store nodes that are down, or wait for the rebuild. Restart no other node meanwhile."
	actionSpread      = "Wait while the ranges move. If they do not, add store nodes or disk space in the smaller zones."
	actionVoters      = "Start the sequencer nodes that are down. Restart no other node meanwhile."
	actionThrottled   = "Check that node's disk and CPU, then add store nodes of its role or reduce the load."
	actionNodeDown    = "Start it. If its machine is gone, add a node in its zone and run `lamina drain` for this one."
	actionWait        = "Wait, and restart no other node meanwhile. If this lasts, read that node's log."
	actionDisk        = "Enlarge its disk, add store nodes, or shorten --stream-retention. Delete no file in its data directory."
	actionZones       = "Run equal numbers of store nodes in three zones, and give each its own zone with --zone."
)

func (c *cluster) addProblems(status *wire.ClusterStatus) {
	addProblem := func(isPresent bool, action, format string, arguments ...any) {
		if isPresent {
			message := fmt.Sprintf(format, arguments...)
			status.Problems = append(status.Problems, message)
			status.Details = append(status.Details, health.Problem{Message: message, Action: action})
		}
	}
	addProblem(status.UnavailableRangeCount > 0, actionUnavailable, "ranges with no current replica: %d", status.UnavailableRangeCount)
	addProblem(status.UnderReplicatedRangeCount > status.UnavailableRangeCount, actionRebuild,
		"ranges with fewer than %d current replicas: %d", status.ReplicationFactor, status.UnderReplicatedRangeCount)
	concentratedCount := c.countConcentratedRanges()
	addProblem(concentratedCount > 0, actionSpread, "ranges that are not spread over the zones: %d", concentratedCount)
	addProblem(c.ActiveVoterCount < c.TargetVoterCount, actionVoters, "%d of %d sequencer voters are active", c.ActiveVoterCount, c.TargetVoterCount)
	addProblem(status.Admission.ShedPercent > 0, actionThrottled, "%d%% of commits are refused: %s", status.Admission.ShedPercent, status.ThrottleReason)
	for _, node := range c.nodes {
		addProblem(node.IsDown, actionNodeDown, "node %s is down", node.Name)
		addProblem(!node.IsDown && !c.isLive(node), actionWait, "node %s has not reported yet", node.Name)
		if !c.isLive(node) {
			continue
		}
		addProblem(c.mayLackBatches(node), actionWait, "node %s has restarted, and not every replica has flushed its earlier batches", node.Name)
		addProblem(c.getSpareBytes(node, evacuationReserveCount) < 0, actionDisk, "node %s has only %d MiB of free disk space", node.Name, node.report.DiskFreeBytes>>20)
		if node.HasRole(wire.RoleStorage) && !c.isFollowing(node) {
			addProblem(c.isLost(node), actionWait, "node %s has damaged or outdated storage and waits to be rebuilt", node.Name)
			addProblem(!c.isLost(node), actionWait, "node %s is catching up", node.Name)
		}
	}
	if risk := describeZoneRisk(status); risk != "" {
		status.Details = append(status.Details, health.Problem{Message: risk, Action: actionZones, IsWarning: true})
	}
}

// describeZoneRisk returns "" unless the loss of one zone would stop a replicated cluster.
func describeZoneRisk(status *wire.ClusterStatus) string {
	if status.ReplicationFactor == 1 {
		return ""
	}
	totals, countsByZone := map[string]int{}, map[string]map[string]int{}
	for _, node := range status.Nodes {
		if countsByZone[node.Zone] == nil {
			countsByZone[node.Zone] = map[string]int{}
		}
		for part, isPresent := range map[string]bool{"voter": node.IsVoter, "log": node.HasRole(wire.RoleLog), "storage": node.HasRole(wire.RoleStorage)} {
			if isPresent {
				totals[part]++
				countsByZone[node.Zone][part]++
			}
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(countsByZone)) {
		switch counts := countsByZone[zone]; {
		case counts["storage"] == totals["storage"] || counts["log"] == totals["log"]:
			return fmt.Sprintf("every copy of the data or of the commit log is in zone %s, so the loss of that zone loses data", zone)
		case 2*counts["voter"] >= totals["voter"]:
			return fmt.Sprintf("zone %s has %d of the %d sequencer voters, so the loss of that zone stops the cluster", zone, counts["voter"], totals["voter"])
		}
	}
	return ""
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
			IsReporting: c.isLive(node), LagMilliseconds: node.lag.Milliseconds(), DiskTotalBytes: node.report.DiskTotalBytes, DiskFreeBytes: node.report.DiskFreeBytes,
		}
		nodes[i].HandoffBytes = c.getHandoffBytes(node)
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
	hot := make([]wire.RangeStatus, min(len(active), listedRangeCount))
	for i := range hot {
		hot[i] = c.describeRange(active[i])
	}
	return hot
}

func (c *cluster) describeRange(r *rangeState) wire.RangeStatus {
	status := wire.RangeStatus{BeginPrefix: formatKeyPrefix(r.Begin), Load: r.load}
	if next := c.Topology.FindRange(r.Begin) + 1; next < len(c.ranges) {
		status.EndPrefix = formatKeyPrefix(c.ranges[next].Begin)
	}
	for _, id := range r.Replicas {
		status.Replicas = append(status.Replicas, c.findNode(id).Name)
	}
	return status
}

func formatKeyPrefix(key []byte) string {
	return hex.EncodeToString(key[:min(len(key), keyPrefixLength)])
}
