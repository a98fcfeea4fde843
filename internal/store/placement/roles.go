package placement

import (
	"fmt"
	"slices"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// This file decides whether the cluster can do without a node's log or storage role.

// countOthersWithRole returns the count of nodes other than node that have role and are not draining.
func (c *cluster) countOthersWithRole(node *nodeState, role wire.Role) int {
	return countMatches(c.nodes, func(other *nodeState) bool { return other != node && !other.IsDraining && other.HasRole(role) })
}

// checkRegionWithout returns an error if the region of node needs it in role, for the loss of another region.
func (c *cluster) checkRegionWithout(node *nodeState, role wire.Role) error {
	region := c.Topology.FindRegion(node.Region)
	if region == nil || !node.HasRole(role) {
		return nil
	}
	minCount := 1
	if role == wire.RoleStorage {
		minCount = region.ReplicaCount
	}
	count := countMatches(c.nodes, func(other *nodeState) bool {
		return other != node && other.Region == node.Region && !other.IsDraining && other.HasRole(role)
	})
	if count < minCount {
		return fmt.Errorf("region %s would have %d %s nodes, and needs %d", region.Name, count, role, minCount)
	}
	return nil
}

// checkWritesWithout returns an error unless the other live log nodes can hold new batches.
func (c *cluster) checkWritesWithout(node *nodeState) error {
	var writable []wire.NodeID
	var failedNames []string
	for _, other := range c.nodes {
		if c.isLive(other) && other.report.Log != nil && !other.isLogFailing() {
			writable = append(writable, other.ID)
		} else if other.AcceptsBatches() && other != node {
			failedNames = append(failedNames, other.Name)
		}
	}
	drained := *node.Node
	drained.IsDraining = true
	if wire.NewHolderRule(c.Topology.Apply([]wire.Change{{PutNode: &drained}})).AcceptsHolders(writable) {
		return nil
	}
	return fmt.Errorf("writes would stop without node %q, because the log nodes %q are down or cannot write; start or drain those first", node.Name, failedNames)
}

// needsRole reports whether the cluster would lose more than one copy of anything if node stopped serving role now.
func (c *cluster) needsRole(node *nodeState, role wire.Role) bool {
	switch {
	case role == wire.RoleSequencer:
		return false // Every store node can vote.
	case c.countOthersWithRole(node, role) < c.Topology.ReplicationFactor || c.checkRegionWithout(node, role) != nil:
		return true
	case role == wire.RoleLog:
		return c.Topology.ReplicationFactor == 1 || c.checkWritesWithout(node) != nil || slices.ContainsFunc(c.nodes, func(other *nodeState) bool {
			return other != node && (c.mayLackBatches(other) || (other.HasRole(wire.RoleLog) && (!c.isLive(other) || other.isLogFailing())))
		})
	default:
		return slices.ContainsFunc(c.ranges, func(r *rangeState) bool {
			return slices.Contains(r.Replicas, node.ID) &&
				c.countCurrentCopies(r, subtractIDs(r.Replicas, []wire.NodeID{node.ID})) < max(1, c.Topology.ReplicationFactor-1)
		})
	}
}
