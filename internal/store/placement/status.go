package placement

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func (c *cluster) getStatus() wire.ClusterStatus {
	status := wire.ClusterStatus{
		Problems: []string{}, Term: c.Term, ActiveVoterCount: c.ActiveVoterCount, TargetVoterCount: c.TargetVoterCount,
		Epoch: c.Topology.Epoch, Version: c.Version, TrimVersion: c.TrimVersion,
		Admission: c.admission.Admission, ThrottleReason: c.admission.reason,
		ReplicationFactor: c.replicaCount, RangeCount: len(c.ranges),
		Nodes: c.describeNodes(), HotRanges: c.describeHotRanges(), Regions: c.describeRegions(),
	}
	silentVoterCount := countMatches(c.nodes, func(node *nodeState) bool { return !c.isLive(node) && slices.Contains(c.ActiveVoterNames, node.Name) })
	tolerance := min(c.ActiveVoterCount-silentVoterCount-len(c.Voters)/2-1, c.getLogTolerance())
	for _, r := range c.ranges {
		copyCount := c.countCurrentCopies(r, r.Replicas)
		tolerance = min(tolerance, min(copyCount, c.replicaCount)-1)
		isUnknown := copyCount < c.replicaCount && slices.ContainsFunc(r.Replicas, c.isStateUnknown)
		if isUnknown {
			status.UnknownRangeCount++
		} else if copyCount == 0 {
			status.UnavailableRangeCount++
			if len(status.UnavailableRanges) < wire.ListedRangeCount {
				status.UnavailableRanges = append(status.UnavailableRanges, c.describeRange(r))
			}
		}
		if len(r.Replicas) == 0 {
			status.DiscardedRangeCount++
		}
		if copyCount < c.replicaCount {
			status.UnderReplicatedRangeCount++
		}
		if len(r.Learners) > 0 || len(r.Replicas) > c.replicaCount || c.scatterKeys[string(r.Begin)] {
			status.MovingRangeCount++
		}
	}
	status.FailureTolerance = max(tolerance, -1)
	c.addProblems(&status)
	status.IsHealthy = len(status.Problems) == 0
	return status
}

// isLeaderNew reports whether a running node may not have reported to this leader, or applied its first versions.
func (c *cluster) isLeaderNew() bool { return c.now.Sub(c.startTime) < downTimeout }

// isStateUnknown reports whether it is too early to tell if the node's replicas are current.
func (c *cluster) isStateUnknown(id wire.NodeID) bool {
	node := c.findNode(id)
	return c.isLeaderNew() && !node.IsDown && !c.isLost(node) && !c.isCurrent(node)
}

// getLogTolerance returns how many log nodes can fail before a new batch finds no holders, or an unflushed one has no copy.
func (c *cluster) getLogTolerance() int {
	logNodes := selectMatches(c.nodes, func(node *nodeState) bool { return node.AcceptsBatches() })
	writable, minCopyCount := c.listWritableLogNodes(logNodes), c.Topology.GetMinBatchCopies()
	tolerance := len(writable) - minCopyCount
	if minCopyCount > 1 && c.countDomains(logNodes) > 1 { // see wire.Topology.IsSafePlacement
		for _, node := range logNodes {
			tolerance = min(tolerance, len(writable)-c.countInDomain(writable, c.getDomain(node.ID))-1)
		}
	}
	return min(tolerance, max(0, minCopyCount-1-countMatches(c.nodes, c.mayHaveLostBatches)))
}

func (c *cluster) listWritableLogNodes(nodes []*nodeState) (writable []wire.NodeID) {
	for _, node := range nodes {
		if node.AcceptsBatches() && c.isLive(node) && !node.isLogFailing() {
			writable = append(writable, node.ID)
		}
	}
	return writable
}

// mayHaveLostBatches reports whether the node may be a holder of an untrimmed batch that it cannot serve.
func (c *cluster) mayHaveLostBatches(node *nodeState) bool {
	isUnknown := node.HasRole(wire.RoleLog) && !node.IsDown && !c.isLive(node)
	// A batch that the node took before it failed can be ordered until it expires.
	mayHoldBatches := node.HasRole(wire.RoleLog) && node.IsDown &&
		node.DownVersion+wire.VersionsIn(kv.TransactionLifetime) > c.TrimVersion
	return c.mayLackBatches(node) || isUnknown || mayHoldBatches ||
		(node.isLogFailing() && node.report.Log.MaxExpiry > c.TrimVersion)
}

func (n *nodeState) isLogFailing() bool { return n.report.Log != nil && n.report.Log.IsFailing }

// The next step for each kind of problem. docs/operate/operations.md has the details.
const (
	actionStartReplicas = "Start the store nodes that are down, on their existing directories. Erase none: one may hold the last copy. If their disks are gone, follow the runbook in docs/operate/operations.md."
	actionAwaitReplicas = "Wait while the replicas catch up. Restart or erase no node. If this lasts, read their logs and the runbook in docs/operate/operations.md."
	actionAcceptLoss    = "Erase no node. Run `lamina accept-outdated` for a replica that is left, or else `lamina discard-ranges`. Both lose data, so read docs/operate/operations.md first."
	actionLostStorage   = "Erase no node. If this follows `lamina recover` and ranges stay unavailable, the node needs a lost batch or has a lost commit, as its log says. Then repeat the recovery with --accept-diverged-storage, which loses data, so read docs/operate/operations.md first. Otherwise follow the action for those ranges."
	actionNewLeader     = "Look again in a few seconds. Restart no node meanwhile."
	actionRebuild       = "Start the store nodes that are down, or wait for the rebuild. Restart no other node meanwhile."
	actionOnlyCopy      = "Start or add storage nodes outside it, and keep them connected until they have caught up. Restart or erase no node in it meanwhile."
	actionSpread        = "Wait while the ranges move. If they do not, add store nodes or disk space in the smaller zones."
	actionVoters        = "Start the sequencer nodes that are down. Restart no other node meanwhile."
	actionVoterSpread   = "Start any store nodes that are down, and a voter moves in seconds. Restart no other node."
	actionThrottled     = "Check that node's disk and CPU, then add store nodes of its role or reduce the load."
	actionNodeDown      = "Start it. If it runs, read its log. If its machine is gone, add a node in its zone and run `lamina drain` for this one."
	actionWait          = "Wait, and restart no other node meanwhile. If this lasts, read that node's log."
	actionDisk          = "Enlarge its disk, add store nodes, or shorten --stream-retention. Delete no file in its data directory."
	actionLogDisk       = "Read that node's log, and repair or replace its disk. Restart no other node meanwhile."
	actionDraining      = "Stop no draining node until the status no longer lists it."
	actionZones         = "Run equal numbers of store nodes in three zones, and give each its own zone with --zone."
	actionWaitingNode   = "Restart it with the right --region and --zone, or add its region with `lamina regions`."
	actionRegions       = "Run enough store nodes in three regions, each with its --region, and list the regions with `lamina regions`."
)

// addProblems lists the causes, which are the states of nodes, before their effects.
func (c *cluster) addProblems(status *wire.ClusterStatus) {
	addProblem := func(isPresent bool, action, format string, arguments ...any) {
		if isPresent {
			message := fmt.Sprintf(format, arguments...)
			status.Problems = append(status.Problems, message)
			status.Details = append(status.Details, health.Problem{Message: message, Action: action})
		}
	}
	for _, node := range c.nodes {
		addProblem(node.IsDown, actionNodeDown, "node %s is down", node.Name)
	}
	for _, node := range c.listWaitingNodes() {
		addProblem(true, actionWaitingNode, "%v", c.waitingNodes[node.Name].refusal)
	}
	drainingCounts := c.countNodesOfDrainingRegions()
	for _, region := range slices.Sorted(maps.Keys(drainingCounts)) {
		addProblem(true, actionDraining, "region %s is draining; store nodes left: %d", region, drainingCounts[region])
	}
	for _, node := range c.nodes {
		if node.IsDraining && !node.IsDown && drainingCounts[node.Region] == 0 {
			warning := health.Problem{Message: "node " + node.Name + " is draining", Action: actionDraining, IsWarning: true}
			status.Details = append(status.Details, warning)
		}
	}
	if node := c.findIrreplaceableVoter(); node != nil {
		addProblem(true, actionRegions, "draining node %s keeps its vote until a third region has a store node", node.Name)
	}
	isUnreported := func(node *nodeState) bool { return !node.IsDown && !c.isLive(node) }
	addProblem(c.isLeaderNew() && (status.UnknownRangeCount > 0 || slices.ContainsFunc(c.nodes, isUnreported)), actionNewLeader,
		"the sequencer has a new leader, which does not know the state of every node yet")
	lostStorageAction := actionWait
	if status.UnavailableRangeCount > 0 && countMatches(c.nodes, c.isLive) == len(c.nodes) {
		lostStorageAction = actionLostStorage
	}
	for _, node := range c.nodes {
		addProblem(!c.isLeaderNew() && isUnreported(node), actionWait, "node %s has not reported yet", node.Name)
		if !c.isLive(node) {
			continue
		}
		addProblem(node.isLogFailing(), actionLogDisk, "node %s cannot write its commit log", node.Name)
		addProblem(c.mayLackBatches(node), actionWait, "node %s was down or has restarted, and not every replica has flushed its earlier batches", node.Name)
		addProblem(c.getSpareBytes(node, evacuationReserveCount) < 0, actionDisk, "node %s has only %d MiB of free disk space", node.Name, node.report.DiskFreeBytes>>20)
		if node.HasRole(wire.RoleStorage) && !c.isFollowing(node) {
			addProblem(c.isLost(node), lostStorageAction, "node %s has damaged or outdated storage and waits to be rebuilt", node.Name)
			addProblem(!c.isLost(node), actionWait, "node %s is catching up", node.Name)
		}
	}
	c.addSlowMachines(status)
	c.addReplicaMismatches(status)
	addProblem(status.UnavailableRangeCount > 0, c.chooseUnavailableAction(), "ranges with no current replica: %d", status.UnavailableRangeCount)
	onlyCopyCounts := c.countOnlyCopies()
	for _, domain := range slices.Sorted(maps.Keys(onlyCopyCounts)) {
		status.SingleDomainRangeCount += onlyCopyCounts[domain]
		addProblem(true, actionOnlyCopy, "ranges that lose acknowledged writes if %s %s is lost: %d",
			c.Topology.GetDomainKind(), domain, onlyCopyCounts[domain])
	}
	knownCount := status.UnderReplicatedRangeCount - status.UnknownRangeCount
	addProblem(knownCount > status.UnavailableRangeCount, actionRebuild, "ranges with fewer than %d current replicas: %d", status.ReplicationFactor, knownCount)
	addProblem(c.ActiveVoterCount < c.TargetVoterCount, actionVoters, "%d of %d sequencer voters are active", c.ActiveVoterCount, c.TargetVoterCount)
	addProblem(status.Admission.ShedPercent > 0, actionThrottled, "%d%% of commits are refused: %s", status.Admission.ShedPercent, status.ThrottleReason)
	addProblem(status.Admission.RangeShedPercent > 0, actionThrottled, "%d%% of the commits to some ranges are refused: %s",
		status.Admission.RangeShedPercent, c.admission.reason)

	// A failed node makes the replicas and the voters uneven, which is no reason to change the zones.
	hasFailure := c.ActiveVoterCount != len(c.Voters) || len(c.Voters) != c.TargetVoterCount || countMatches(c.nodes, c.isLive) < len(c.nodes)
	spreadAction, concentratedCount := actionSpread, c.countConcentratedRanges()
	if hasFailure {
		spreadAction = actionRebuild
	}
	addProblem(concentratedCount > 0, spreadAction, "ranges that are not spread over the %ss: %d",
		c.Topology.GetDomainKind(), concentratedCount)
	if majority := c.describeVoterMajority(); majority != "" {
		addProblem(true, actionVoterSpread, "%s", majority)
	} else if risk := DescribeLayoutRisk(c.Topology, c.VoterNames); risk != "" && !hasFailure {
		action := actionZones
		if slices.ContainsFunc(c.nodes, func(node *nodeState) bool { return node.Region != c.nodes[0].Region }) {
			action = actionRegions
		}
		status.Details = append(status.Details, health.Problem{Message: risk, Action: action, IsWarning: true})
	}
}

// chooseUnavailableAction names the commands that lose data only if every node reports,
// and every replica of some range has said that it can never catch up.
func (c *cluster) chooseUnavailableAction() string {
	isLost := func(r *rangeState) bool {
		return len(r.Replicas) > 0 && !slices.ContainsFunc(r.Replicas, func(id wire.NodeID) bool { return !c.isLost(c.findNode(id)) })
	}
	switch {
	case countMatches(c.nodes, c.isLive) < len(c.nodes):
		return actionStartReplicas
	case slices.ContainsFunc(c.ranges, isLost):
		return actionAcceptLoss
	default:
		return actionAwaitReplicas
	}
}

func (c *cluster) mayLackBatches(node *nodeState) bool { return node.BatchLossVersion > c.TrimVersion }

func (c *cluster) describeNodes() []wire.NodeStatus {
	nodes := make([]wire.NodeStatus, len(c.nodes))
	nodesByID := make([]*wire.NodeStatus, len(c.nodesByID))
	for i, node := range c.nodes {
		nodes[i] = wire.NodeStatus{
			Node: *node.Node, IsVoter: c.isVoter(node), NeedsReset: node.HasRole(wire.RoleStorage) && c.isLost(node),
			IsReporting: c.isLive(node), LagMilliseconds: node.lag.Milliseconds(), DiskTotalBytes: node.report.DiskTotalBytes, DiskFreeBytes: node.report.DiskFreeBytes,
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
	getRate := func(r *rangeState) int64 { return r.load.GetOperationRate() }
	active := selectMatches(c.ranges, func(r *rangeState) bool { return getRate(r) > 0 })
	slices.SortStableFunc(active, func(a, b *rangeState) int { return cmp.Compare(getRate(b), getRate(a)) })
	hot := make([]wire.RangeStatus, min(len(active), wire.ListedRangeCount))
	for i := range hot {
		hot[i] = c.describeRange(active[i])
		hot[i].RatesByPrefix = estimatePrefixRates(active[i])
	}
	return hot
}

// estimatePrefixRates returns wire.RangeStatus.RatesByPrefix.
func estimatePrefixRates(r *rangeState) map[string]float64 {
	rates := map[string]float64{}
	for _, report := range r.reports {
		for _, prefix := range report.SampledPrefixes {
			rates[hex.EncodeToString(prefix)] += float64(report.GetOperationRate()) / float64(len(report.SampledPrefixes)*len(r.reports))
		}
	}
	return rates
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
	return hex.EncodeToString(key[:min(len(key), wire.KeyPrefixLength)])
}
