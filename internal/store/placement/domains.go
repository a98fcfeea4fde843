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

func (c *cluster) countStorageDomains() int {
	return c.countDomains(selectMatches(c.nodes, func(node *nodeState) bool {
		return node.HasRole(wire.RoleStorage) && !node.IsDraining
	}))
}

// getOverlap ranks node by the count of ids in its failure domain, and then by the count in its zone.
func (c *cluster) getOverlap(ids []wire.NodeID, node *nodeState) int {
	overlap := 0
	for _, id := range ids {
		switch other := c.findNode(id); {
		case other.Zone == node.Zone:
			overlap += len(ids) + 2
		case c.Topology.SpansRegions && other.Region == node.Region:
			overlap += len(ids) + 1
		}
	}
	return overlap
}

// isConcentrated reports whether r has more replicas in the domain of id than domainCount domains make necessary.
func (c *cluster) isConcentrated(r *rangeState, id wire.NodeID, domainCount int) bool {
	maxCount := max(1, len(r.Replicas)+1-min(domainCount, c.Topology.ReplicationFactor))
	return c.countInDomain(r.Replicas, c.getDomain(id)) > maxCount
}

// isConfinedToRegion reports whether replicas would be a full set in one region. No range gets such a set,
// even if the storage nodes of all other regions are absent: writes are refused first.
func (p *planner) isConfinedToRegion(replicas []wire.NodeID) bool {
	return p.hasStorageInSeveralRegions && len(replicas) >= max(2, p.Topology.ReplicationFactor) &&
		p.isInOneDomain(replicas)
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
	if regions := topology.ListLeaderRegions(); !topology.SpansRegions && len(regions) > 0 {
		if index := slices.IndexFunc(topology.Nodes, func(node wire.Node) bool { return node.Region == "" }); index >= 0 {
			return fmt.Sprintf("node %s has no region, but other store nodes have one", topology.Nodes[index].Name)
		}
		if len(regions) > 1 {
			return fmt.Sprintf("the store nodes are in the regions %q, but surviving the loss of one takes three", regions)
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
			"storage": node.HasRole(wire.RoleStorage) && !node.IsDraining,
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
	if topology.SpansRegions && domainCounts["storage"] < wire.MinRegionCount {
		return "only two regions have storage nodes, so after the loss of either the commit log fills and writes stop"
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
		statuses = append(statuses, wire.RegionStatus{Name: regions[i], CanBeLost: risk == "", Risk: risk})
	}
	return statuses
}

// describeRegionLoss returns "" if the destruction of region now would lose no data and not stop the service.
func (c *cluster) describeRegionLoss(region string) string {
	if !c.Topology.SpansRegions {
		return "the cluster does not span three regions"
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
