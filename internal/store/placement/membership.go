package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// NewGenesis returns the first changes of a cluster. They number nodes from 1, record
// the result of ChooseRegions, and assign the whole key space to storage nodes.
func NewGenesis(nodes []wire.Node, replicationFactor int) []wire.Change {
	changes := []wire.Change{{Initialize: replicationFactor}}
	var candidates []wire.Node
	for i, node := range nodes {
		node.ID, node.ProcessID = wire.NodeID(i+1), 0 // no process has registered yet
		changes = append(changes, wire.Change{PutNode: &node})
		if node.HasRole(wire.RoleStorage) {
			candidates = append(candidates, node)
		}
	}
	if regions := ChooseRegions(nodes); regions != nil {
		changes = append(changes, wire.Change{Regions: regions})
	}
	assignment, replicaCount := &wire.KeyRange{Begin: []byte{}}, new(wire.Topology).Apply(changes).GetReplicaCount()
	for _, node := range ChooseAcrossDomains(candidates, min(replicaCount, len(candidates))) {
		assignment.Replicas = append(assignment.Replicas, node.ID)
	}
	return append(changes, wire.Change{Assign: assignment})
}

// ChooseAcrossDomains takes count of candidates, each the first from the least used region and then zone.
func ChooseAcrossDomains(candidates []wire.Node, count int) (chosen []wire.Node) {
	countByRegion, countByZone := map[string]int{}, map[string]int{}
	for range count {
		next := slices.MinFunc(candidates, func(a, b wire.Node) int {
			return cmp.Or(countByRegion[a.Region]-countByRegion[b.Region], countByZone[a.Zone]-countByZone[b.Zone])
		})
		countByRegion[next.Region]++
		countByZone[next.Zone]++
		chosen = append(chosen, next)
		candidates = selectMatches(candidates, func(node wire.Node) bool { return node.Name != next.Name })
	}
	return chosen
}

func (c *cluster) checkRegistration(node *wire.Node) error {
	if node.Name == "" || node.Address == "" {
		return errors.New("a node needs a name and an address")
	}
	for _, other := range c.nodes {
		hasName, hasAddress := other.Name == node.Name, other.Address == node.Address
		if err := other.CheckNameConflict(node); err != nil {
			return err
		}
		if (hasName || hasAddress) && other.ProcessID != node.ProcessID && other.RegisteredEpoch > node.RegisteredEpoch {
			return fmt.Errorf("node %q registered at epoch %d, after epoch %d of this request", other.Name, other.RegisteredEpoch, node.RegisteredEpoch)
		}
	}
	return nil
}

// planRegistration requires that node has answered at its address.
func (c *cluster) planRegistration(node wire.Node) (wire.NodeID, []wire.Change, error) {
	if err := c.checkRegistration(&node); err != nil {
		return 0, nil, err
	}
	if err := c.admitLocation(&node); err != nil {
		return 0, nil, err
	}
	node.ID, node.IsDown, node.IsDraining, node.GrownEpoch = c.Topology.LastNodeID+1, false, false, 0
	node.RegisteredEpoch = c.Topology.Epoch + 1
	if known := c.Topology.FindNodeByName(node.Name); known != nil {
		state := c.findNode(known.ID)
		state.hasCaughtUp = false
		if known.ProcessID == node.ProcessID && !c.hasLostAddress(state) {
			// The request may be a delayed duplicate, whose response the process never reads.
			node.RegisteredEpoch = known.RegisteredEpoch
		}
		for _, role := range known.Roles {
			if !node.HasRole(role) && c.needsRole(state, role) {
				if c.isLeaderNew() {
					return 0, nil, fmt.Errorf("the new leader does not know yet whether node %q can drop the %s role", node.Name, role)
				}
				node.Roles = append(slices.Clip(node.Roles), role)
			}
		}
		// Even an unchanged node is put again: its log may be empty, and that makes storage flush.
		node.BatchLossVersion = known.BatchLossVersion
		if known.HasRole(wire.RoleLog) {
			node.BatchLossVersion = c.getBatchLossVersion(known, node.DirectoryID)
		}
		node.ID, node.IsDown, node.IsDraining = known.ID, known.IsDown, known.IsDraining
		node.MayLackWrites = known.MayLackWrites
	}
	c.recordEvent("a node registered", node.Name)
	return node.ID, []wire.Change{{PutNode: &node}}, nil
}

// getBatchLossVersion returns the BatchLossVersion of a log node that fails now, or starts on the directory with directoryID.
func (c *cluster) getBatchLossVersion(node *wire.Node, directoryID uint64) kv.Version {
	if node.DirectoryID != 0 && node.DirectoryID != directoryID {
		// A batch in the former directory can be ordered until it expires.
		return c.Version + wire.VersionsIn(kv.TransactionLifetime)
	}
	return max(node.BatchLossVersion, c.Version)
}

func (c *cluster) planDrain(name string) ([]wire.Change, error) {
	known := c.Topology.FindNodeByName(name)
	if known == nil {
		return nil, rpc.Refusef("no store node is named %q", name)
	}
	if known.IsDraining {
		return nil, nil
	}
	remaining := selectMatches(c.nodes, func(node *nodeState) bool { return !node.IsDraining && node.ID != known.ID })
	if len(remaining) < c.TargetVoterCount {
		return nil, rpc.Refusef("draining %q would leave %d store nodes for %d voters; add a node first", name, len(remaining), c.TargetVoterCount)
	}
	state := c.findNode(known.ID)
	for _, role := range []wire.Role{wire.RoleLog, wire.RoleStorage} {
		count := c.countOthersWithRole(state, role)
		if known.HasRole(role) && count < c.Topology.ReplicationFactor {
			return nil, rpc.Refusef("draining %q would leave %d %s nodes for %d copies; add a node first", name, count, role, c.Topology.ReplicationFactor)
		}
		if err := c.checkRegionWithout(state, role); err != nil && !known.IsDown {
			// The error is no refusal: the caller retries, since the node may have just failed.
			return nil, fmt.Errorf("without %q, %w; add a node there first, or change the layout with `lamina regions`", name, err)
		}
	}
	if known.HasRole(wire.RoleLog) && (!known.IsDown || c.isLive(state)) && !state.isLogFailing() {
		// The error is no refusal: the caller retries, since a node may be about to report.
		if err := c.checkWritesWithout(state); err != nil {
			return nil, err
		}
	}
	node := *known
	node.IsDraining = true
	c.recordEvent("a node started draining", name)
	return []wire.Change{{PutNode: &node}}, nil
}

// planNodes updates Node.IsDown and removes drained nodes.
func (p *planner) planNodes() {
	for _, state := range p.nodes {
		node := *state.Node
		switch {
		case p.isDrained(state):
			p.changes = append(p.changes, wire.Change{RemoveNode: node.ID})
			p.recordEvent("a drained node was removed", node.Name)
			continue
		case node.IsDown && p.isLive(state):
			p.recordEvent("a node is up", node.Name)
		case !node.IsDown && p.now.Sub(state.contactTime) >= downTimeout:
			p.recordEvent("a node is down", node.Name)
			if node.HasRole(wire.RoleLog) {
				node.BatchLossVersion = p.getBatchLossVersion(&node, node.DirectoryID)
			}
		default:
			continue
		}
		node.IsDown, node.DownVersion = !node.IsDown, 0
		if node.IsDown {
			node.DownVersion = p.Version
		}
		p.changes = append(p.changes, wire.Change{PutNode: &node})
	}
}

// isDrained reports whether nothing depends on a draining node any more.
func (p *planner) isDrained(node *nodeState) bool {
	if !node.IsDraining || len(node.memberOf) > 0 || p.isVoter(node) {
		return false
	}
	// The removal of a keeper ends its handoff logs. Those of an unavailable range are the
	// only copies of its writes, so a keeper that is down stays for them.
	needsKeeper := func(handoff wire.Handoff) bool {
		return handoff.Keeper == node.ID && (!node.IsDown || p.hasUnavailableRange(p.findNode(handoff.Node)))
	}
	if slices.ContainsFunc(p.Topology.Handoffs, needsKeeper) {
		return false
	}
	lastBatchVersion := node.drainVersion + wire.VersionsIn(kv.TransactionLifetime)
	if log := node.report.Log; log != nil {
		lastBatchVersion = max(lastBatchVersion, log.MaxExpiry)
		// The backup reads only from the nodes of the topology.
		if !node.IsDown && log.HeldVersion != 0 && log.HeldVersion < log.MaxExpiry && p.TrimVersion <= log.HeldVersion+wire.VersionsIn(wire.MaxHoldAge) {
			return false
		}
	}
	return !node.HasRole(wire.RoleLog) || p.TrimVersion >= lastBatchVersion
}

func (c *cluster) isVoter(node *nodeState) bool {
	return slices.Contains(c.VoterNames, node.Name)
}
