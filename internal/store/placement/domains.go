package placement

import (
	"fmt"
	"maps"
	"slices"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// This file spreads replicas over the failure domains, and says which domains the cluster can lose.

func (c *cluster) getDomain(id wire.NodeID) string { return c.Topology.GetDomain(c.findNode(id).Node) }

func (c *cluster) countInDomain(ids []wire.NodeID, domain string) int {
	return countMatches(ids, func(id wire.NodeID) bool { return c.getDomain(id) == domain })
}

// isInOneDomain requires that ids is not empty.
func (c *cluster) isInOneDomain(ids []wire.NodeID) bool {
	return c.countInDomain(ids, c.getDomain(ids[0])) == len(ids)
}

func (c *cluster) countDomains(nodes []*nodeState) int {
	domains := map[string]bool{}
	for _, node := range nodes {
		domains[c.Topology.GetDomain(node.Node)] = true
	}
	return len(domains)
}

func (c *cluster) acceptsReplicas(node *nodeState) bool { return c.Topology.AcceptsReplicas(node.Node) }

func (c *cluster) countStorageDomains() int {
	return c.countDomains(selectMatches(c.nodes, c.acceptsReplicas))
}

// hasExtraReplicas reports whether the regions ask for more replicas than the replication factor. Only
// those up to that factor are rebuilt in another region, so the loss of a region adds no load to the others.
func (c *cluster) hasExtraReplicas() bool { return c.replicaCount > c.Topology.ReplicationFactor }

// countExcessInRegion returns how many more of ids are in the region of node than the layout asks for. It may be negative.
func (c *cluster) countExcessInRegion(ids []wire.NodeID, node *nodeState) int {
	return c.countInDomain(ids, node.Region) - node.regionReplicaCount
}

// isRegionFull reports whether a replica on node, beside others, would be an extra one in the wrong region.
func (c *cluster) isRegionFull(others []wire.NodeID, node *nodeState) bool {
	return c.hasExtraReplicas() && len(others) >= c.Topology.ReplicationFactor && c.countExcessInRegion(others, node) >= 0
}

// getOverlap ranks node as a replica beside ids: by the excess of its region,
// then by the count of ids in its failure domain, and then by the count in its zone.
func (c *cluster) getOverlap(ids []wire.NodeID, node *nodeState) int {
	zoneCount, regionCount, base := 0, 0, len(ids)+1
	for _, id := range ids {
		other := c.findNode(id)
		if other.Zone == node.Zone {
			zoneCount++
		}
		if c.Topology.SpansRegions && other.Region == node.Region {
			regionCount++
		}
	}
	return (max(0, regionCount+1-node.regionReplicaCount)*base+regionCount)*base + zoneCount
}

// isConcentrated reports whether r has more replicas in the domain of id than the layout, or domainCount domains, make necessary.
func (c *cluster) isConcentrated(r *rangeState, id wire.NodeID, domainCount int) bool {
	if node := c.findNode(id); c.hasExtraReplicas() || node.regionReplicaCount == 0 {
		return c.countExcessInRegion(r.Replicas, node) > 0
	}
	maxCount := max(1, len(r.Replicas)+1-min(domainCount, c.replicaCount))
	return c.countInDomain(r.Replicas, c.getDomain(id)) > maxCount
}

// isConfinedToRegion reports whether replicas would be a full set in one region. No range gets such a set,
// even if the storage nodes of all other regions are absent: writes are refused first.
func (p *planner) isConfinedToRegion(replicas []wire.NodeID) bool {
	return p.hasStorageInSeveralRegions && len(replicas) >= max(2, p.replicaCount) && p.isInOneDomain(replicas)
}

// selectLastCopiesOutside returns, if ids are in one failure domain, the absent replicas of r outside it that the
// commit log can still restore. They stay in addition to replicaCount, and the log is kept for them up to its budget.
func (c *cluster) selectLastCopiesOutside(r *rangeState, ids []wire.NodeID) []wire.NodeID {
	if len(ids) < 2 || !c.isInOneDomain(ids) {
		return nil
	}
	return selectMatches(r.Replicas, func(id wire.NodeID) bool {
		node := c.findNode(id)
		return c.getDomain(id) != c.getDomain(ids[0]) && c.acceptsReplicas(node) && !c.hasCurrentCopy(r, id) && !c.lacksTrimmedWrites(r, node)
	})
}

// isCurrentInSeveralRegions reports whether the cluster spans regions, and two have a current copy of r among ids.
func (c *cluster) isCurrentInSeveralRegions(r *rangeState, ids []wire.NodeID) bool {
	current := selectMatches(ids, func(id wire.NodeID) bool { return c.hasCurrentCopy(r, id) })
	return c.Topology.SpansRegions && len(current) > 0 && !c.isInOneDomain(current)
}

func (c *cluster) countConcentratedRanges() int {
	domainCount := c.countStorageDomains()
	return countMatches(c.ranges, func(r *rangeState) bool {
		return slices.ContainsFunc(r.Replicas, func(id wire.NodeID) bool { return c.isConcentrated(r, id, domainCount) })
	})
}

// DescribeLayoutRisk returns "" unless the loss of one failure domain would stop a replicated
// cluster whose nodes all run, or its regions are not its failure domains.
func DescribeLayoutRisk(topology *wire.Topology, voterNames []string) string {
	if topology.ReplicationFactor == 1 {
		return ""
	}
	regions := selectMatches(topology.ListLeaderRegions(), func(region string) bool {
		return slices.ContainsFunc(topology.Nodes, func(node wire.Node) bool { return node.Region == region && !node.IsDraining })
	})
	if !topology.SpansRegions && len(regions) > 0 {
		if index := slices.IndexFunc(topology.Nodes, func(node wire.Node) bool { return node.Region == "" }); index >= 0 {
			return fmt.Sprintf("node %s has no region, but other store nodes have one", topology.Nodes[index].Name)
		}
		if len(regions) == wire.MinRegionCount {
			return fmt.Sprintf("the store nodes are in the regions %q, but `lamina regions` has not listed them", regions)
		}
		if len(regions) > 1 {
			return fmt.Sprintf("the store nodes are in the regions %q, but surviving the loss of one takes three, and no more", regions)
		}
	}
	totals, domainCounts, countsByDomain := map[string]int{}, map[string]int{}, map[string]map[string]int{}
	for _, node := range topology.Nodes {
		domain := topology.GetDomain(&node)
		if countsByDomain[domain] == nil {
			countsByDomain[domain] = map[string]int{}
		}
		for part, isPresent := range map[string]bool{
			"voter": slices.Contains(voterNames, node.Name), "log": node.AcceptsBatches(),
			"storage": topology.AcceptsReplicas(&node),
		} {
			if isPresent {
				totals[part]++
				countsByDomain[domain][part]++
				if countsByDomain[domain][part] == 1 {
					domainCounts[part]++
				}
			}
		}
	}
	kind, minBatchCopies := topology.GetDomainKind(), topology.GetMinBatchCopies()
	for _, domain := range slices.Sorted(maps.Keys(countsByDomain)) {
		switch counts := countsByDomain[domain]; {
		case counts["storage"] == totals["storage"] || counts["log"] == totals["log"]:
			return fmt.Sprintf("every copy of the data or of the commit log is in %s %s, so the loss of that %[1]s loses data",
				kind, domain)
		case 2*counts["voter"] >= totals["voter"]:
			return fmt.Sprintf("%s %s has %d of the %d sequencer voters, so the loss of that %[1]s stops the cluster",
				kind, domain, counts["voter"], totals["voter"])
		case counts["log"] > 0 && (totals["log"]-counts["log"] < minBatchCopies || domainCounts["log"] < 3):
			return fmt.Sprintf("%s %s has %d of the %d log nodes, and a write needs %[5]d in two %[1]ss, "+
				"so the loss of that %[1]s stops writes", kind, domain, counts["log"], totals["log"], minBatchCopies)
		}
	}
	for _, region := range topology.Regions {
		if count := countsByDomain[region.Name]["storage"]; count < region.ReplicaCount {
			return fmt.Sprintf("region %s has %d storage nodes for %d replicas", region.Name, count, region.ReplicaCount)
		}
	}
	return ""
}

// describeVoterMajority returns "" unless one failure domain has a majority of the voters,
// although the cluster has the nodes for a set in which none does.
func (c *cluster) describeVoterMajority() string {
	maxCount, capacity, nodeCounts := c.TargetVoterCount/2, 0, map[string]int{}
	for _, node := range c.nodes {
		if domain := c.getDomain(node.ID); !node.IsDraining && nodeCounts[domain] < maxCount {
			nodeCounts[domain]++
			capacity++
		}
	}
	if capacity < c.TargetVoterCount {
		return ""
	}
	for names := range slices.Chunk(c.VoterNames, max(1, len(c.Voters))) { // two sets during a change
		voterCounts := map[string]int{}
		for _, node := range c.nodes {
			if domain := c.getDomain(node.ID); slices.Contains(names, node.Name) {
				voterCounts[domain]++
				if voterCounts[domain] > maxCount {
					return c.Topology.GetDomainKind() + " " + domain + " has a majority of the sequencer voters"
				}
			}
		}
	}
	return ""
}

// findIrreplaceableVoter returns a draining voter whose replacement would give a region a majority.
func (c *cluster) findIrreplaceableVoter() *nodeState {
	remaining := selectMatches(c.nodes, func(node *nodeState) bool { return !node.IsDraining })
	if !c.Topology.SpansRegions || c.countDomains(remaining) >= wire.MinRegionCount {
		return nil
	}
	index := slices.IndexFunc(c.nodes, func(node *nodeState) bool { return node.IsDraining && c.isVoter(node) })
	if index < 0 {
		return nil
	}
	return c.nodes[index]
}

// describeRegions returns the regions in the order of ListLeaderRegions, unless there is at most one.
func (c *cluster) describeRegions() (statuses []wire.RegionStatus) {
	regions := c.Topology.ListLeaderRegions()
	for i := 0; i < len(regions) && len(regions) > 1; i++ {
		risk := c.describeRegionLoss(regions[i])
		status := wire.RegionStatus{Name: regions[i], CanBeLost: risk == "", Risk: risk}
		if region := c.Topology.FindRegion(regions[i]); region != nil {
			status.ReplicaCount = new(region.ReplicaCount)
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// describeRegionLoss returns "" if the destruction of region now would lose no data and not stop the service.
func (c *cluster) describeRegionLoss(region string) string {
	if !c.Topology.SpansRegions {
		return "the cluster does not span three regions"
	}
	if count := c.countOnlyCopies()[region]; count > 0 {
		return fmt.Sprintf("it has the only copy of recent writes to %d ranges", count)
	}
	outside := selectMatches(c.nodes, func(node *nodeState) bool { return node.Region != region })
	voterCount := countMatches(outside, func(node *nodeState) bool {
		return c.isLive(node) && slices.Contains(c.ActiveVoterNames, node.Name)
	})
	if voterCount <= len(c.Voters)/2 {
		return fmt.Sprintf("only %d of the %d sequencer voters are active in other regions", voterCount, len(c.Voters))
	}
	if c.IsChangingVoters {
		return "the sequencer voters are changing"
	}
	if !wire.NewHolderRule(c.Topology).AcceptsHolders(c.listWritableLogNodes(outside)) {
		return "too few log nodes can write in two other regions"
	}
	if index := slices.IndexFunc(outside, c.mayHaveLostBatches); index >= 0 {
		return fmt.Sprintf("recent batches may have had their only copy outside it on node %s", outside[index].Name)
	}
	rangeCount := countMatches(c.ranges, func(r *rangeState) bool {
		return !slices.ContainsFunc(r.Replicas, func(id wire.NodeID) bool {
			return c.findNode(id).Region != region && c.hasCurrentCopy(r, id)
		})
	})
	if rangeCount > 0 {
		return fmt.Sprintf("ranges with no current replica in another region: %d", rangeCount)
	}
	return ""
}

// countOnlyCopies returns, for each failure domain, the count of ranges that no replica outside it could restore.
// The result is empty if the cluster has storage nodes in only one domain, which DescribeLayoutRisk reports.
func (c *cluster) countOnlyCopies() map[string]int {
	rangeCounts := map[string]int{}
	if c.Topology.ReplicationFactor == 1 || c.countStorageDomains() < 2 {
		return rangeCounts
	}
	for _, r := range c.ranges {
		intact := selectMatches(r.Replicas, func(id wire.NodeID) bool { return !c.lacksTrimmedWrites(r, c.findNode(id)) })
		if len(intact) > 0 && c.isInOneDomain(intact) {
			rangeCounts[c.getDomain(intact[0])]++
		}
	}
	return rangeCounts
}
