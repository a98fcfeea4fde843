package wire

import (
	"fmt"
	"slices"
)

// Region is one of the regions that a cluster spans.
type Region struct {
	Name string `json:"name"`
	// ReplicaCount is the count of replicas that each range has in the region.
	// It is 0 for a witness, which only votes and holds batches.
	ReplicaCount int `json:"replica_count"`
}

// KeepReplicaCount is the ReplicaCount in a RegionsRequest that selects the region's current count, or else a default.
const KeepReplicaCount int = -1

// String returns the form that `lamina regions` accepts.
func (r Region) String() string { return fmt.Sprintf("%s=%d", r.Name, r.ReplicaCount) }

// RegionsRequest replaces Topology.Regions, unless Regions is empty.
type RegionsRequest struct {
	// Regions has three elements, or one for a cluster that stops spanning regions.
	Regions []Region `json:"regions"`
	// DrainedRegions must name each other region that has a node which is not draining yet.
	DrainedRegions []string `json:"drained_regions,omitempty"`
}

// FindRegion returns the element of t.Regions with name, or nil.
func (t *Topology) FindRegion(name string) *Region {
	if index := slices.IndexFunc(t.Regions, func(region Region) bool { return region.Name == name }); index >= 0 {
		return &t.Regions[index]
	}
	return nil
}

// GetReplicaCount returns the count of replicas that each range should have. It is at least t.ReplicationFactor.
func (t *Topology) GetReplicaCount() int {
	count := 0
	for _, region := range t.Regions {
		count += region.ReplicaCount
	}
	return max(count, t.ReplicationFactor)
}

// GetRegionReplicaCount returns the count of replicas that each range should have in the region with name.
// Unless the cluster spans regions, that is all of them.
func (t *Topology) GetRegionReplicaCount(name string) int {
	if !t.SpansRegions {
		return t.ReplicationFactor
	}
	if region := t.FindRegion(name); region != nil {
		return region.ReplicaCount
	}
	return 0
}

// AcceptsReplicas reports whether ranges may be assigned to node.
func (t *Topology) AcceptsReplicas(node *Node) bool {
	return node.HasRole(RoleStorage) && !node.IsDraining && t.GetRegionReplicaCount(node.Region) > 0
}

// HasWitness reports whether only two of the cluster's regions hold replicas.
func (t *Topology) HasWitness() bool {
	return slices.ContainsFunc(t.Regions, func(region Region) bool { return region.ReplicaCount == 0 })
}
