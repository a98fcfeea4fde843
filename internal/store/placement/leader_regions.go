package placement

import (
	"context"
	"slices"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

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
