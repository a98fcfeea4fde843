package wire

import (
	"slices"
	"time"
)

// MaxRegionRoundTrip is the round trip between regions that fixed timeouts allow for.
// A longer one costs repeated calls.
const MaxRegionRoundTrip = 80 * time.Millisecond

// Location is where a process runs. Region is empty in a cluster without regions.
// A zone belongs to one region, so nodes with equal zones have equal regions.
type Location struct {
	Region string
	Zone   string
}

// GetLocation returns where n runs.
func (n *Node) GetLocation() Location { return Location{Region: n.Region, Zone: n.Zone} }

// Distance orders nodes by the cost of a message to them.
type Distance int

// The distances, nearest first.
const (
	SameZone Distance = iota
	SameRegion
	OtherRegion
)

// GetDistance returns the distance to node. Without a region on both sides, it is at most SameRegion.
func (l Location) GetDistance(node *Node) Distance {
	switch {
	case l.IsRemote(node):
		return OtherRegion
	case l.Zone != node.Zone:
		return SameRegion
	default:
		return SameZone
	}
}

// IsRemote reports whether node is known to be in another region.
func (l Location) IsRemote(node *Node) bool {
	return l.Region != "" && node.Region != "" && l.Region != node.Region
}

// ListLeaderRegions returns every region that has a node, the best one for the sequencer's leader first: those
// of t.LeaderRegions, then those of t.Regions with a witness last, and then the others in the order of their node ids.
// A region that t.Regions no longer has counts as one of the others. The result is empty in a cluster without regions.
func (t *Topology) ListLeaderRegions() []string {
	var regions []string
	addRegion := func(name string) {
		if name != "" && !slices.Contains(regions, name) &&
			slices.ContainsFunc(t.Nodes, func(node Node) bool { return node.Region == name }) {
			regions = append(regions, name)
		}
	}
	for _, name := range t.LeaderRegions {
		if !t.SpansRegions || t.FindRegion(name) != nil {
			addRegion(name)
		}
	}
	for _, isWitness := range [...]bool{false, true} {
		for _, region := range t.Regions {
			if (region.ReplicaCount == 0) == isWitness {
				addRegion(region.Name)
			}
		}
	}
	for i := range t.Nodes {
		addRegion(t.Nodes[i].Region)
	}
	return regions
}
