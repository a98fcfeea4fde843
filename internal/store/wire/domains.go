package wire

import "slices"

// A failure domain is a set of nodes that the cluster can lose at once: a region if
// Topology.SpansRegions, and otherwise a zone. Three rules give every commit a copy outside each:
//
//   - A batch is durable in two domains before it is ordered (IsSafePlacement).
//   - No domain gains a majority of the voters (GetMaxVotersPerDomain).
//   - The commit log is kept until replicas in two domains have flushed it (package placement).

// MinRegionCount is the least count of regions of which any one can be lost.
const MinRegionCount = 3

// GetDomain returns the failure domain of node.
func (t *Topology) GetDomain(node *Node) string {
	if t.SpansRegions {
		return node.Region
	}
	return node.Zone
}

// GetDomainKind returns the word for a failure domain.
func (t *Topology) GetDomainKind() string {
	if t.SpansRegions {
		return "region"
	}
	return "zone"
}

// updateSpansRegions keeps the value at two regions. Writes then never depend on the first
// node of a second region, and stay in two regions after the nodes of a lost third are drained.
func (t *Topology) updateSpansRegions() {
	var regions []string
	for i := range t.Nodes {
		if node := &t.Nodes[i]; !node.IsDraining && !slices.Contains(regions, node.Region) {
			regions = append(regions, node.Region)
		}
	}
	if t.SpansRegions {
		t.SpansRegions = len(regions) > 1
	} else {
		t.SpansRegions = len(regions) >= MinRegionCount && !slices.Contains(regions, "")
	}
}

// GetMaxVotersPerDomain returns how many of voterCount voters one failure domain may gain. That is
// a minority, even if a voter then stays missing, since nodes that are down count. Only zones
// that have too few nodes for that get more.
func (t *Topology) GetMaxVotersPerDomain(voterCount int) int {
	nodeCounts := map[string]int{}
	for i := range t.Nodes {
		if node := &t.Nodes[i]; !node.IsDraining {
			nodeCounts[t.GetDomain(node)]++
		}
	}
	limit := max(1, voterCount/2)
	for ; limit < voterCount && !t.SpansRegions; limit++ {
		capacity := 0
		for _, nodeCount := range nodeCounts {
			capacity += min(nodeCount, limit)
		}
		if capacity >= voterCount {
			break
		}
	}
	return limit
}
