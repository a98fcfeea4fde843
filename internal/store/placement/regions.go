package placement

import (
	"context"
	"fmt"
	"slices"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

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

func (c *Controller) setLeaderRegions(ctx context.Context, regions []string) (order []string, err error) {
	err = c.proposeChanges(ctx, func(current *cluster, proposal *wire.Proposal) (err error) {
		proposal.Changes, err = planLeaderRegions(current.Topology, regions)
		order = current.Topology.Apply(proposal.Changes).ListLeaderRegions()
		return err
	})
	return order, err
}

func planLeaderRegions(topology *wire.Topology, regions []string) ([]wire.Change, error) {
	known := topology.ListLeaderRegions()
	if len(known) == 0 {
		return nil, rpc.Refusef("the cluster has no regions; start its store nodes with --region")
	}
	for index, region := range regions {
		if !slices.Contains(known, region) {
			return nil, rpc.Refusef("no store node is in region %q; the regions are %q", region, known)
		}
		if slices.Contains(regions[:index], region) {
			return nil, rpc.Refusef("region %q is listed twice", region)
		}
	}
	if len(regions) == 0 || slices.Equal(regions, topology.LeaderRegions) {
		return nil, nil
	}
	return []wire.Change{{LeaderRegions: regions}}, nil
}
