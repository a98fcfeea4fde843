package status

import (
	"cmp"
	"maps"
	"slices"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const actionRegionDown string = "Start its nodes, or repair the network to it. Restart no node in another region meanwhile. " +
	"If it is destroyed, follow docs/operate/regions.md."

// addDownRegions lists first each region that has lost all its store nodes, since that causes the other problems.
func (r *Report) addDownRegions(seen *observation) {
	isUpByRegion := map[string]bool{}
	for _, node := range r.Nodes {
		// A running node is also silent until it has reported to a new leader.
		isDown := node.State == stateDown || (node.State == stateSilent && seen.answers[node.Address].err != nil)
		isUpByRegion[node.Region] = isUpByRegion[node.Region] || !isDown
	}
	if !slices.Contains(slices.Collect(maps.Values(isUpByRegion)), true) {
		return // The fault may be in the collector's own network.
	}
	effects := r.Details
	r.Details = nil
	for _, region := range slices.Sorted(maps.Keys(isUpByRegion)) {
		if region != "" && !isUpByRegion[region] {
			r.DownRegions = append(r.DownRegions, region)
			r.addProblem(actionRegionDown, "region %s is down: none of its store nodes answers", region)
		}
	}
	r.Details = append(r.Details, effects...)
}

// addAPIRegionWarnings checks the API nodes that serve against the regions of the store,
// whose leader judges the loss of a region only by the store nodes.
func (r *Report) addAPIRegionWarnings() {
	if len(r.Regions) == 0 {
		return
	}
	var outsideNames []string
	regions := map[string]bool{}
	for _, node := range r.APINodes {
		if node.isOutOfService() {
			continue
		}
		regions[node.Region] = true
		hasLocalReplicas := func(region wire.RegionStatus) bool {
			return region.Name == node.Region && (region.ReplicaCount == nil || *region.ReplicaCount > 0)
		}
		if !slices.ContainsFunc(r.Regions, hasLocalReplicas) {
			outsideNames = append(outsideNames, cmp.Or(node.Name, node.Address))
		}
	}
	if len(outsideNames) > 0 {
		r.addWarning("Run each beside storage nodes, with their --region.",
			"API nodes that are in no region with replicas, and so read across regions: %s", joinNames(outsideNames))
	}
	r.Regions = slices.Clone(r.Regions)
	for index := range r.Regions {
		if region := &r.Regions[index]; len(regions) == 1 && regions[region.Name] {
			region.CanBeLost, region.Risk = false, cmp.Or(region.Risk, "it has the only API nodes that serve")
			r.addWarning("Run API nodes in a second region.", "every API node is in region %s, so its loss stops every call", region.Name)
		}
	}
}
