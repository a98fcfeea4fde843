package storage

import (
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// gainDelay is long enough for log nodes to learn of a topology, and for the
// batches that they have cut for the previous one to be ordered.
const gainDelay = 200 * time.Millisecond

// assignment is a topology and this node's keys in it. It is immutable.
type assignment struct {
	topology *wire.Topology
	owned    spanset.Set
	// received holds the keys whose mutations the node applies. Gained keys join it only
	// after gainDelay, before their copy starts. Until then, the slices that lack them stay usable.
	received ownership
	// next replaces received at nextTime, unless that is zero.
	next     ownership
	nextTime time.Time
}

// ownership holds keys that the node has owned in every epoch from node.GrownEpoch on.
type ownership struct {
	node *wire.Node // not nil if keys is not empty
	keys spanset.Set
}

func newAssignment(topology *wire.Topology, id wire.NodeID) *assignment {
	owned := topology.GetSpans(id)
	return &assignment{topology: topology, owned: owned, received: ownership{topology.FindNode(id), owned}}
}

// applyChanges returns the assignment after an order record, or a itself if it is the same.
func (a *assignment) applyChanges(changes []wire.Change, id wire.NodeID) *assignment {
	isDue := !a.nextTime.IsZero() && !time.Now().Before(a.nextTime)
	if len(changes) == 0 && !isDue {
		return a
	}
	result := newAssignment(a.topology.Apply(changes), id)
	gained := result.owned.SubtractSpans(a.owned)
	if len(gained) > 0 && len(gained.Intersect(getUnassignedSpans(a.topology))) > 0 {
		return result // no copy follows, so no mutation may be skipped
	}
	all, lost := result.received, a.owned.SubtractSpans(result.owned)
	result.received = ownership{a.received.node, a.received.keys.SubtractSpans(lost)}
	result.next, result.nextTime = ownership{a.next.node, a.next.keys.SubtractSpans(lost)}, a.nextTime
	if isDue {
		result.received, result.nextTime = result.next, time.Time{}
	}
	if result.nextTime.IsZero() && len(all.keys.SubtractSpans(result.received.keys)) > 0 {
		result.next, result.nextTime = all, time.Now().Add(gainDelay)
	}
	return result
}

// getUnassignedSpans returns the keys of which no node is a member. They hold no data.
func getUnassignedSpans(topology *wire.Topology) spanset.Set {
	if topology.Epoch == 0 {
		return spanset.Set{{End: kv.MaxKey}}
	}
	var spans []kv.Range
	for index, r := range topology.Ranges {
		if len(r.Replicas)+len(r.Learners) == 0 {
			spans = append(spans, topology.GetBounds(index))
		}
	}
	return spanset.Set{}.AddRanges(spans)
}
