package wire

import "slices"

// A failure domain is a set of nodes that the cluster can lose at once: a region if
// Topology.SpansRegions, and otherwise a zone. Three rules give every commit a copy outside each:
//
//   - A batch is durable in two domains before its order record commits (IsSafePlacement, UnlistedHolder).
//   - The voters are spread over the domains, and no region gains a majority (GetMaxVotersPerDomain).
//   - The commit log is kept until replicas in two domains have flushed it (package placement).
//     Only zones have an exception, for a log that would otherwise stop commits.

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

// GetMaxVotersPerDomain returns how many of voterCount voters one failure domain may gain. For
// a region that is a minority, even if a voter then stays missing. A zone has no limit, because
// the missing voter would lower the tolerance of node failures (journal/regions.md).
func (t *Topology) GetMaxVotersPerDomain(voterCount int) int {
	if t.SpansRegions {
		return max(1, voterCount/2)
	}
	return voterCount
}
