// Package relay lets store nodes pass on messages for others, so that the packets of the
// sequencer do not grow with the size of a cluster. docs/design/relays.md has the design.
//
// A relay is a hint. It creates no message, and a node that uses one also has a direct path, which it
// takes after a hedge delay. A relay adds no message between regions.
package relay

import (
	"math"
	"slices"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// MinStorageNodeCount is the size from which a cluster uses relays. The count of its
	// clients is not in the topology, and is assumed to grow with it.
	MinStorageNodeCount = 48
	// A sender whose first maxChoiceCount relays have all failed calls directly.
	maxChoiceCount = 3
)

// Layout assigns the relays of one topology. Every process derives it for itself, and two may disagree.
// It is immutable.
type Layout struct {
	topology       *wire.Topology
	isForced       bool
	nodesByAddress map[string]*wire.Node
	// groups maps each storage node to some of its zone, which share an order relay. It is empty in a small cluster.
	// Every list of nodes is sorted by ID.
	groups          map[wire.NodeID][]*wire.Node
	groupIndexes    map[wire.NodeID]int
	storageByRegion map[string][]*wire.Node
	// proxies has the addresses of the live log nodes of each zone, and with an empty Zone those
	// of each region. It is empty in a small cluster.
	proxies map[wire.Location][]string
}

// NewLayout returns the Layout of topology. With isForced, relays are used at any size and load.
func NewLayout(topology *wire.Topology, isForced bool) *Layout {
	l := &Layout{
		topology: topology, nodesByAddress: make(map[string]*wire.Node, len(topology.Nodes)),
		groups: map[wire.NodeID][]*wire.Node{}, storageByRegion: map[string][]*wire.Node{},
		proxies: map[wire.Location][]string{}, groupIndexes: map[wire.NodeID]int{}, isForced: isForced,
	}
	storageByZone, storageCount := map[wire.Location][]*wire.Node{}, 0
	for i := range topology.Nodes {
		node := &topology.Nodes[i]
		l.nodesByAddress[node.Address] = node
		if location := node.GetLocation(); node.HasRole(wire.RoleStorage) {
			storageByZone[location] = append(storageByZone[location], node)
			l.storageByRegion[node.Region] = append(l.storageByRegion[node.Region], node)
			storageCount++
		}
	}
	if isForced || storageCount >= MinStorageNodeCount {
		for _, nodes := range storageByZone {
			l.addGroups(nodes)
		}
		l.addProxies()
	}
	return l
}

// HasProxies reports whether the cluster is large enough for relays, or is treated as such.
func (l *Layout) HasProxies() bool { return len(l.proxies) > 0 }

func (l *Layout) addProxies() {
	for i := range l.topology.Nodes {
		if node := &l.topology.Nodes[i]; node.AcceptsBatches() && !node.IsDown {
			for _, location := range slices.Compact([]wire.Location{node.GetLocation(), {Region: node.Region}}) {
				l.proxies[location] = append(l.proxies[location], node.Address)
			}
		}
	}
}

// ListProxies returns the addresses of the proxies for the client with clientID at location, the best first.
// The clients of a zone share the square root of its log nodes, or else of their region's. The others are spares.
func (l *Layout) ListProxies(location wire.Location, clientID uint64) (proxies []string) {
	addresses := l.proxies[location]
	if len(addresses) == 0 {
		addresses = l.proxies[wire.Location{Region: location.Region}]
	}
	activeCount := computeSquareRoot(len(addresses))
	for i := range min(len(addresses), maxChoiceCount) {
		proxies = append(proxies, addresses[(int(clientID%uint64(activeCount))+i*activeCount)%len(addresses)])
	}
	return proxies
}

// ListPushRelays returns the addresses of the storage nodes through which the log node with senderID can push
// to the one at destination, the best first. They are of its group, whose members divide the log nodes of a zone.
func (l *Layout) ListPushRelays(senderID wire.NodeID, destination string) (relays []string) {
	sender, recipient := l.topology.FindNode(senderID), l.FindNode(destination)
	if sender == nil || recipient == nil || len(l.groups[recipient.ID]) < 2 {
		return nil
	}
	members := l.groups[recipient.ID][1:] // the first is the order relay
	start := max(slices.Index(l.proxies[sender.GetLocation()], sender.Address), 0)
	for i := 0; i < len(members) && len(relays) < maxChoiceCount; i++ {
		if member := members[(start+i)%len(members)]; !member.IsDown {
			relays = append(relays, member.Address)
		}
	}
	return relays
}

// addGroups divides nodes so that a group has about as many members as there are groups.
func (l *Layout) addGroups(nodes []*wire.Node) {
	groups := make([][]*wire.Node, computeSquareRoot(len(nodes)))
	for index, node := range nodes {
		groups[index%len(groups)] = append(groups[index%len(groups)], node)
	}
	for index, node := range nodes {
		l.groups[node.ID], l.groupIndexes[node.ID] = groups[index%len(groups)], index%len(groups)
	}
}

// GetGroupIndex returns the position of the group of the storage node with id among those of its zone.
// In a small cluster each node is its own group.
func (l *Layout) GetGroupIndex(id wire.NodeID) int {
	if index, hasGroup := l.groupIndexes[id]; hasGroup {
		return index
	}
	return int(id)
}

// IsForced reports whether a node should behave as in a large and busy cluster.
func (l *Layout) IsForced() bool { return l.isForced }

func computeSquareRoot(count int) int { return int(math.Sqrt(float64(count))) }

// GetTopology returns the topology of l.
func (l *Layout) GetTopology() *wire.Topology { return l.topology }

// FindNode returns the node at address, or nil.
func (l *Layout) FindNode(address string) *wire.Node { return l.nodesByAddress[address] }

// HasLiveVoter reports whether one of the addresses in voters is that of a node in region that is not down.
func (l *Layout) HasLiveVoter(region string, voters []string) bool {
	return slices.ContainsFunc(voters, func(address string) bool {
		node := l.FindNode(address)
		return node != nil && node.Region == region && !node.IsDown
	})
}

// FindOrderRelay returns the address of the storage node that passes the order records to the
// node with id, or "" if a voter does. In a region with no live voter, one node receives them for all.
//
// Invariant: a node's relay has a lower ID, so there is no cycle even if the nodes' layouts differ.
func (l *Layout) FindOrderRelay(id wire.NodeID, voters []string) string {
	address := findLivePredecessor(l.groups[id], id)
	if self := l.topology.FindNode(id); address == "" && self != nil && !l.HasLiveVoter(self.Region, voters) {
		return findLivePredecessor(l.storageByRegion[self.Region], id)
	}
	return address
}

// findLivePredecessor returns the address of the first of nodes that is not down, if its ID is below id.
func findLivePredecessor(nodes []*wire.Node, id wire.NodeID) string {
	index := slices.IndexFunc(nodes, func(node *wire.Node) bool { return !node.IsDown })
	if index < 0 || nodes[index].ID >= id {
		return ""
	}
	return nodes[index].Address
}
