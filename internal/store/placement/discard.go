package placement

import (
	"errors"
	"slices"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// planDiscard gives up the lost ranges of the nodes that an operator names. It removes
// their members, which lets those erase their data, and later plans assign them anew.
func (c *cluster) planDiscard(request wire.DiscardRequest) (discarded []wire.RangeStatus, changes []wire.Change, err error) {
	if c.now.Sub(c.startTime) < downTimeout {
		return nil, nil, errors.New("the leader has not heard from every node yet")
	}
	var named []wire.NodeID
	for _, name := range request.NodeNames {
		known := c.Topology.FindNodeByName(name)
		if known == nil {
			return nil, nil, rpc.Refusef("no store node is named %q", name)
		}
		if node := c.findNode(known.ID); c.isLive(node) && node.getStorage() != nil && !c.isLost(node) && !c.isFollowing(node) {
			return nil, nil, rpc.Refusef("node %q is catching up and may hold the last copy of a range; wait for it, or stop it first", name)
		}
		named = append(named, known.ID)
	}
	for _, r := range c.ranges {
		if len(r.Replicas) == 0 || len(subtractIDs(r.Replicas, named)) > 0 || c.countCurrentCopies(r, slices.Concat(r.Replicas, r.Learners)) > 0 {
			continue
		}
		discarded = append(discarded, c.describeRange(r))
		if request.IsConfirmed {
			changes = append(changes, wire.Change{Assign: &wire.KeyRange{Begin: r.Begin}})
			for _, id := range r.Replicas {
				c.recordEvent("an operator has discarded lost ranges of a node", c.findNode(id).Name)
			}
		}
	}
	return discarded, changes, nil
}

// planDiscardedRange gives replicas to a range that has no member. They start empty.
func (p *planner) planDiscardedRange(r *rangeState) {
	r.load, r.reports = wire.Load{}, nil
	if replicas := p.chooseAdditions(r, nil); len(replicas) > 0 {
		for _, id := range replicas {
			p.findNode(id).addLearner(r)
		}
		p.assignMembers(r, replicas, nil)
	}
}
