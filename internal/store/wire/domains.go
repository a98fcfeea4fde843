package wire

// A failure domain is a set of nodes that the cluster can lose at once: a region if
// Topology.SpansRegions, and otherwise a zone. Three rules give every commit a copy outside each:
//
//   - A batch is durable in two domains before its order record commits (IsSafePlacement, UnlistedHolder).
//   - The voters are spread over the domains, and no region gains a majority (GetMaxVotersPerDomain).
//   - The commit log is kept until replicas in two domains have flushed it (package placement).
//     Zones, and two regions beside a witness, have an exception for a log that would otherwise stop commits.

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

// GetMaxVotersPerDomain returns how many of voterCount voters one failure domain may gain. For
// a region that is a minority, even if a voter then stays missing. A zone has no limit, because
// the missing voter would lower the tolerance of node failures (journal/regions.md).
func (t *Topology) GetMaxVotersPerDomain(voterCount int) int {
	if t.SpansRegions {
		return max(1, voterCount/2)
	}
	return voterCount
}
