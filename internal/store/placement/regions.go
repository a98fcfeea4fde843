package placement

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// This file decides which regions a cluster spans. A new node joins only in one of them,
// so a misspelt region changes nothing. Any other node waits, until an operator lists its region.

const (
	maxRegionReplicaCount int = 3
	// witnessedReplicaCount is the least count of replicas in a region beside a
	// witness. After the other region's loss, the log is trimmed only on two copies.
	witnessedReplicaCount int = minDurableCopies
	// waitingNodeTimeout exceeds the interval in which a refused node repeats its registration.
	waitingNodeTimeout time.Duration = 5 * time.Second
)

// waitingNode is a running node whose registration was refused for its location.
type waitingNode struct {
	wire.Node
	refusal     error
	refusalTime time.Time
}

// CheckLocation returns an error unless node can be in one cluster with others. An entry
// with node's name is ignored. Nodes may lack a region only while the others do not span
// several regions, so a cluster can get regions by a rolling restart, but never loses them.
func CheckLocation(node *wire.Node, others []wire.Node) error {
	regions := map[string]bool{}
	for _, other := range others {
		if other.Name == node.Name {
			continue
		}
		regions[other.Region] = true
		if other.Zone == node.Zone && node.GetLocation().IsRemote(&other) {
			return fmt.Errorf("zone %q is in region %q on node %q and in region %q on node %q; give each region its own --zone names",
				node.Zone, node.Region, node.Name, other.Region, other.Name)
		}
	}
	if node.Region == "" && len(regions) > 1 && !regions[""] {
		return fmt.Errorf("node %q has no region, but the cluster spans several; start it with --region", node.Name)
	}
	return nil
}

// admitLocation returns a refusal, and remembers node, unless its region and zone fit the cluster.
func (c *cluster) admitLocation(node *wire.Node) error {
	delete(c.waitingNodes, node.Name)
	err := CheckLocation(node, c.Topology.Nodes)
	if err == nil && !c.isInOwnRegion(node) {
		err = fmt.Errorf("the cluster does not span its region %q", node.Region)
	}
	if err == nil {
		return nil
	}
	err = fmt.Errorf("node %s cannot join, because %w", node.Name, err)
	c.waitingNodes[node.Name] = waitingNode{*node, err, c.now}
	return rpc.Refusef("%v. %s", err, actionWaitingNode)
}

// isInOwnRegion reports whether a registering node adds no region to the cluster, or is a member that may get one.
func (c *cluster) isInOwnRegion(node *wire.Node) bool {
	known := c.Topology.FindNodeByName(node.Name)
	if c.Topology.SpansRegions {
		return c.Topology.FindRegion(node.Region) != nil || (known != nil && known.Region == node.Region)
	}
	// A rolling restart gives a cluster its first region.
	return known != nil || node.Region == "" || slices.ContainsFunc(c.nodes, func(other *nodeState) bool {
		return !other.IsDraining && (other.Region == node.Region || (other.Zone == node.Zone && node.Zone != ""))
	})
}

// listWaitingNodes returns the nodes that admitLocation has refused recently, sorted by name.
func (c *cluster) listWaitingNodes() (nodes []wire.Node) {
	maps.DeleteFunc(c.waitingNodes, func(_ string, node waitingNode) bool {
		return c.now.Sub(node.refusalTime) > waitingNodeTimeout
	})
	for _, name := range slices.Sorted(maps.Keys(c.waitingNodes)) {
		nodes = append(nodes, c.waitingNodes[name].Node)
	}
	return nodes
}

// ChooseRegions returns the regions of nodes with their default counts of replicas, or nil unless there are three.
func ChooseRegions(nodes []wire.Node) []wire.Region {
	var regions []wire.Region
	for _, node := range nodes {
		region := wire.Region{Name: node.Region, ReplicaCount: wire.KeepReplicaCount}
		if node.Region == "" {
			return nil
		} else if !node.IsDraining && !slices.Contains(regions, region) {
			regions = append(regions, region)
		}
	}
	if len(regions) != wire.MinRegionCount {
		return nil
	}
	return addDefaultCounts(regions, nodes)
}

// addDefaultCounts makes a region with no storage node a witness. Another gets as many
// replicas as the fewest of a listed one, and at least as many as the layout needs.
func addDefaultCounts(regions []wire.Region, nodes []wire.Node) []wire.Region {
	regions = slices.Clone(regions)
	var listedCounts []int
	minCount := 1
	for i := range regions {
		region := &regions[i]
		hasStorage := slices.ContainsFunc(nodes, func(node wire.Node) bool {
			return node.Region == region.Name && node.HasRole(wire.RoleStorage) && !node.IsDraining
		})
		if region.ReplicaCount == wire.KeepReplicaCount && !hasStorage {
			region.ReplicaCount = 0
		}
		if region.ReplicaCount == 0 {
			minCount = witnessedReplicaCount
		} else if region.ReplicaCount > 0 {
			listedCounts = append(listedCounts, region.ReplicaCount)
		}
	}
	if len(listedCounts) > 0 {
		minCount = max(minCount, slices.Min(listedCounts))
	}
	for i := range regions {
		if regions[i].ReplicaCount == wire.KeepReplicaCount {
			regions[i].ReplicaCount = minCount
		}
	}
	return regions
}

// CheckReplicaCounts returns an error unless three regions with these counts of replicas survive the loss of each.
func CheckReplicaCounts(regions []wire.Region) error {
	witnessCount := countMatches(regions, func(region wire.Region) bool { return region.ReplicaCount == 0 })
	for _, region := range regions {
		switch count := region.ReplicaCount; {
		case count < 0 || count > maxRegionReplicaCount:
			return fmt.Errorf("region %s cannot have %d replicas; choose 0 to %d", region.Name, count, maxRegionReplicaCount)
		case witnessCount > 1:
			return fmt.Errorf("the layout %v has replicas in fewer than two regions, so the loss of a region loses data", regions)
		case witnessCount == 1 && count > 0 && count < witnessedReplicaCount:
			return fmt.Errorf("region %s needs %d replicas beside a witness, because it has the only ones after the other region's loss",
				region.Name, witnessedReplicaCount)
		}
	}
	return nil
}

func (c *Controller) setRegions(ctx context.Context, request wire.RegionsRequest) (regions []wire.Region, err error) {
	err = c.proposeChanges(ctx, func(current *cluster, proposal *wire.Proposal) (err error) {
		proposal.Changes, err = current.planRegions(request)
		regions = current.Topology.Apply(proposal.Changes).Regions
		return err
	})
	return regions, err
}

// planRegions records the regions of request, and drains the nodes of all others.
func (c *cluster) planRegions(request wire.RegionsRequest) ([]wire.Change, error) {
	if len(request.Regions) == 0 {
		return nil, nil
	}
	changes, err := c.buildRegionChanges(request)
	switch {
	case err == nil:
		return changes, nil
	case c.isLeaderNew():
		return nil, errNewLeader // it may not know every waiting node
	default:
		return nil, rpc.Refusef("%v", err)
	}
}

func (c *cluster) buildRegionChanges(request wire.RegionsRequest) ([]wire.Change, error) {
	if c.Topology.ReplicationFactor == 1 {
		return nil, errors.New("the cluster was created without replication, so it cannot span regions")
	}
	isListed := func(name string) bool {
		return slices.ContainsFunc(request.Regions, func(region wire.Region) bool { return region.Name == name })
	}
	waiting := selectMatches(c.listWaitingNodes(), func(node wire.Node) bool { return isListed(node.Region) })
	// remaining holds the nodes that the cluster has once the drains have ended and the waiting nodes have joined.
	remaining := slices.Clone(waiting)
	var drains, relocations []wire.Change
	for _, node := range c.Topology.Nodes {
		switch index := slices.IndexFunc(waiting, func(other wire.Node) bool { return other.Name == node.Name }); {
		case node.Region == "" && node.IsDraining: // its replicas and its vote would count as a region of their own
			return nil, fmt.Errorf("draining node %s has no region; wait until it has left", node.Name)
		case node.Region == "":
			return nil, fmt.Errorf("node %s has no region; restart each store node with --region first", node.Name)
		case node.IsDraining:
		case index >= 0: // planDeferredDrains must not find it in its former region before it registers again
			node.Region, node.Zone = waiting[index].Region, waiting[index].Zone
			relocations = append(relocations, wire.Change{PutNode: &node})
		case isListed(node.Region):
			remaining = append(remaining, node)
		default:
			node.IsDraining = true
			drains = append(drains, wire.Change{PutNode: &node})
		}
	}
	for i := range remaining {
		if err := CheckLocation(&remaining[i], slices.Concat(remaining, c.Topology.Nodes)); err != nil {
			return nil, err
		}
	}
	regions, err := c.resolveRegions(request.Regions, remaining)
	if err == nil {
		err = c.checkLayout(regions, remaining)
	}
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(request.DrainedRegions, isListed); index >= 0 {
		return nil, fmt.Errorf("region %s is both listed and drained", request.DrainedRegions[index])
	}
	for _, region := range request.DrainedRegions {
		if !slices.ContainsFunc(c.Topology.Nodes, func(node wire.Node) bool { return node.Region == region }) {
			return nil, fmt.Errorf("--drain names region %q, which has no store node in the cluster; "+
				"correct the name, or omit it if the region has left", region)
		}
	}
	for _, drain := range drains {
		if region := drain.PutNode.Region; !slices.Contains(request.DrainedRegions, region) {
			return nil, fmt.Errorf("region %s has store nodes, but is not listed; to remove them for good, add --drain %[1]s", region)
		}
	}
	changes := slices.Concat(drains, relocations, []wire.Change{{Regions: regions}})
	if err := c.checkWritesAfter(changes, waiting); err != nil {
		return nil, err
	}
	if len(regions) > 1 && c.checkWritesAfter(changes, nil) != nil {
		return changes[len(drains):], nil // planDeferredDrains follows once the waiting nodes have joined
	}
	return changes, nil
}

// planDeferredDrains drains the nodes of unlisted regions as soon as writes continue without them.
func (p *planner) planDeferredDrains() {
	if !p.Topology.SpansRegions || len(p.changes) > 0 { // an earlier change may put the same node
		return
	}
	var drains []wire.Change
	for _, state := range p.nodes {
		if !state.IsDraining && p.Topology.FindRegion(state.Region) == nil {
			node := *state.Node
			node.IsDraining = true
			drains = append(drains, wire.Change{PutNode: &node})
		}
	}
	if p.checkWritesAfter(drains, nil) == nil {
		p.changes = drains
	}
}

// countNodesOfDrainingRegions returns the node count of each region whose nodes all drain, or wait for planDeferredDrains.
func (c *cluster) countNodesOfDrainingRegions() map[string]int {
	nodeCounts := map[string]int{}
	for _, node := range c.nodes {
		nodeCounts[node.Region]++
	}
	for _, node := range c.nodes {
		isListed := c.Topology.FindRegion(node.Region) != nil
		if isListed || node.Region == "" || (!c.Topology.SpansRegions && !node.IsDraining) {
			delete(nodeCounts, node.Region)
		}
	}
	return nodeCounts
}

// checkWritesAfter returns an error if changes drain a writable log node, and the others cannot hold new batches together with waiting.
func (c *cluster) checkWritesAfter(changes []wire.Change, waiting []wire.Node) error {
	writable := c.listWritableLogNodes(c.nodes)
	drainsWritable := func(change wire.Change) bool {
		return change.PutNode != nil && slices.Contains(writable, change.PutNode.ID)
	}
	if !slices.ContainsFunc(changes, drainsWritable) {
		return nil
	}
	topology := c.Topology.Apply(changes)
	for _, node := range waiting {
		node.ID = topology.LastNodeID + 1
		if known := topology.FindNodeByName(node.Name); known != nil {
			node.ID = known.ID
		}
		topology, writable = topology.Apply([]wire.Change{{PutNode: &node}}), append(writable, node.ID)
	}
	if wire.NewHolderRule(topology).AcceptsHolders(writable) {
		return nil
	}
	failed := selectMatches(topology.Nodes, func(node wire.Node) bool { return node.AcceptsBatches() && !slices.Contains(writable, node.ID) })
	return fmt.Errorf("writes would stop, because the log nodes %q of the listed regions are down or cannot write; "+
		"check the list, or start those first", ListNames(failed))
}

// resolveRegions replaces each wire.KeepReplicaCount in requested.
func (c *cluster) resolveRegions(requested []wire.Region, nodes []wire.Node) ([]wire.Region, error) {
	regions := slices.Clone(requested)
	for index, region := range requested {
		if !slices.ContainsFunc(nodes, func(node wire.Node) bool { return node.Region == region.Name }) {
			return nil, fmt.Errorf("no store node is in region %q; check the name, and start its nodes first", region.Name)
		}
		if slices.ContainsFunc(requested[:index], func(other wire.Region) bool { return other.Name == region.Name }) {
			return nil, fmt.Errorf("region %q is listed twice", region.Name)
		}
		if known := c.Topology.FindRegion(region.Name); known != nil && region.ReplicaCount == wire.KeepReplicaCount {
			regions[index] = *known
		}
	}
	switch factor := c.Topology.ReplicationFactor; {
	case len(regions) == wire.MinRegionCount:
		regions = addDefaultCounts(regions, nodes)
		return regions, CheckReplicaCounts(regions)
	case len(regions) > 1:
		return nil, fmt.Errorf("%d regions are listed; list three to survive the loss of any, or one", len(regions))
	case requested[0].ReplicaCount != wire.KeepReplicaCount && requested[0].ReplicaCount != factor:
		return nil, fmt.Errorf("a cluster in one region has %d replicas", factor)
	default:
		return regions, nil
	}
}

// checkLayout returns an error unless nodes suffice for regions, and survive the loss of each of three.
func (c *cluster) checkLayout(regions []wire.Region, nodes []wire.Node) error {
	factor := c.Topology.ReplicationFactor
	if len(nodes) < c.TargetVoterCount {
		return fmt.Errorf("the listed regions have %d store nodes for %d voters; add nodes first", len(nodes), c.TargetVoterCount)
	}
	for _, role := range []wire.Role{wire.RoleLog, wire.RoleStorage} {
		if count := countMatches(nodes, func(node wire.Node) bool { return node.HasRole(role) }); count < factor {
			return fmt.Errorf("the listed regions have %d %s nodes for %d copies; add nodes first", count, role, factor)
		}
	}
	if len(regions) == 1 {
		return nil
	}
	topology := &wire.Topology{ReplicationFactor: factor, Regions: regions, SpansRegions: true, Nodes: nodes}
	if risk := DescribeLayoutRisk(topology, ListNames(ChooseAcrossDomains(nodes, c.TargetVoterCount))); risk != "" {
		return fmt.Errorf("with the layout %v, %s; add store nodes first", regions, risk)
	}
	return nil
}

// planFirstRegions records the regions of a cluster whose members have been restarted with
// three regions, if `lamina init` would accept them. Its zones then stood for regions.
func (p *planner) planFirstRegions() {
	if p.Topology.SpansRegions {
		return
	}
	if regions := ChooseRegions(p.Topology.Nodes); regions != nil {
		if changes, err := p.buildRegionChanges(wire.RegionsRequest{Regions: regions}); err == nil {
			p.changes = append(p.changes, changes...)
		}
	}
}

// ListNames returns the name of each of nodes.
func ListNames(nodes []wire.Node) []string {
	names := make([]string, len(nodes))
	for i := range nodes {
		names[i] = nodes[i].Name
	}
	return names
}
