package placement

import (
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// findRetainedKeys returns the keys of r that node has in wire.StorageReport.Retained, and that all running replicas lack.
func (c *cluster) findRetainedKeys(r *rangeState, node *nodeState) spanset.Set {
	if !c.isFollowing(node) || countMatches(r.Replicas, func(id wire.NodeID) bool { return c.isFollowing(c.findNode(id)) }) == 0 {
		return nil
	}
	keys := spanset.Set(node.getStorage().Retained).Intersect(spanset.Set{kv.Range{Begin: r.Begin, End: r.end}})
	for _, id := range r.Replicas {
		if storage := c.findNode(id).getStorage(); storage != nil {
			keys = keys.Intersect(storage.Missing)
		}
	}
	return keys
}

// planRetainedKeys makes node the only replica of each result of findRetainedKeys.
func (c *cluster) planRetainedKeys(node *nodeState) (ranges []wire.RangeStatus, changes []wire.Change) {
	for _, r := range c.ranges {
		keys := c.findRetainedKeys(r, node)
		if len(keys) > 0 {
			ranges = append(ranges, c.describeRange(r))
		}
		for _, span := range keys {
			changes = append(changes, wire.Change{Split: span.Begin}, wire.Change{Split: span.End},
				wire.Change{Assign: &wire.KeyRange{Begin: span.Begin, Replicas: []wire.NodeID{node.ID}}, AcceptsOutdatedRows: true})
		}
	}
	return ranges, changes
}

// checkNoRetainedKeys returns a refusal if a node can still restore keys of r.
func (c *cluster) checkNoRetainedKeys(r *rangeState) error {
	for _, node := range c.nodes {
		if len(c.findRetainedKeys(r, node)) > 0 {
			return rpc.Refusef("node %q has rows that the replicas lack since the forced recovery; run `lamina accept-outdated %[1]s` first", node.Name)
		}
	}
	return nil
}
