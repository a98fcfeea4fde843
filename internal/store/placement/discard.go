package placement

import (
	"errors"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

var errNewLeader = errors.New("the leader has not heard from every node yet")

// planDiscard gives up the lost ranges of the nodes that an operator names. It removes
// their members, which lets those erase their data, and later plans assign them anew.
func (c *cluster) planDiscard(request wire.DiscardRequest) (discarded []wire.RangeStatus, changes []wire.Change, err error) {
	if c.now.Sub(c.startTime) < downTimeout {
		return nil, nil, errNewLeader
	}
	var named []wire.NodeID
	for _, name := range request.NodeNames {
		known := c.Topology.FindNodeByName(name)
		if known == nil {
			return nil, nil, rpc.Refusef("no store node is named %q", name)
		}
		if err := c.checkNotReplaying(c.findNode(known.ID)); err != nil {
			return nil, nil, err
		}
		named = append(named, known.ID)
	}
	for _, r := range c.ranges {
		if len(r.Replicas) == 0 || len(subtractIDs(r.Replicas, named)) > 0 || c.countCurrentCopies(r, slices.Concat(r.Replicas, r.Learners)) > 0 {
			continue
		}
		if err := c.checkNoRetainedKeys(r); err != nil {
			return nil, nil, err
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

// checkNotReplaying returns a refusal if the node may still restore a range by itself.
func (c *cluster) checkNotReplaying(node *nodeState) error {
	if c.isLive(node) && !c.isLost(node) && !c.isCurrent(node) {
		return rpc.Refusef("node %q is catching up and may hold the last copy of a range; wait for it, or stop it first", node.Name)
	}
	return nil
}

// planAcceptance makes the node that an operator names the only replica of its lost ranges.
// The others must go, because a disk that returned would have the writes that are given up.
func (c *cluster) planAcceptance(request wire.AcceptRequest) (response wire.AcceptResponse, changes []wire.Change, err error) {
	if c.now.Sub(c.startTime) < downTimeout {
		return response, nil, errNewLeader
	}
	known := c.Topology.FindNodeByName(request.NodeName)
	if known == nil {
		return response, nil, rpc.Refusef("no store node is named %q", request.NodeName)
	}
	node := c.findNode(known.ID)
	if ranges, restored := c.planRetainedKeys(node); len(ranges) > 0 {
		if request.IsConfirmed {
			changes = restored
			c.recordEvent("an operator has accepted the rows that a node retained in a forced recovery", node.Name)
		}
		return wire.AcceptResponse{Ranges: ranges, HasMissingKeys: true}, changes, nil
	}
	// The node must apply the change from the commit log, also after a crash.
	if !c.isCurrent(node) {
		return response, nil, rpc.Refusef("the storage of node %q does not follow the commit order; start it on its existing directory, and wait a minute", node.Name)
	}
	response.MaxAge = c.getAge(node.getStorage().OldestVersion)
	for _, r := range c.ranges {
		if !slices.Contains(r.Replicas, node.ID) || c.countCurrentCopies(r, slices.Concat(r.Replicas, r.Learners)) > 0 {
			continue
		}
		for _, id := range r.Replicas {
			if err := c.checkNotReplaying(c.findNode(id)); err != nil {
				return response, nil, err
			}
		}
		if err := c.checkNoRetainedKeys(r); err != nil {
			return response, nil, err
		}
		response.Ranges = append(response.Ranges, c.describeRange(r))
		missing := spanset.Set(node.getStorage().Missing).GetOverlapping(kv.Range{Begin: r.Begin, End: r.end})
		response.HasMissingKeys = response.HasMissingKeys || len(missing) > 0
		if request.IsConfirmed {
			changes = append(changes, wire.Change{Assign: &wire.KeyRange{Begin: r.Begin, Replicas: []wire.NodeID{node.ID}}, AcceptsOutdatedRows: true})
			c.recordEvent("an operator has accepted the outdated replicas of a node", node.Name)
		}
	}
	return response, changes, nil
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
