package hotkey

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/heartbeat"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// Peers is one node's view of the live API nodes.
type Peers struct {
	store       kv.Store
	address     string
	addressHash uint64
	others      atomic.Pointer[[]*Peer]
	// region is that of this node. getOwnerRegion returns the region whose nodes should own the queues, or "".
	region         string
	getOwnerRegion func() string
	// activity wakes ProbePeers.
	activity chan struct{}
}

// NewPeers returns the view of the node at address, which is alone until SetNodes.
func NewPeers(store kv.Store, address string) *Peers {
	peers := &Peers{store: store, address: address, addressHash: xxh3.HashString(address)}
	peers.activity = make(chan struct{}, 1)
	peers.getOwnerRegion = func() string { return "" }
	peers.others.Store(new([]*Peer))
	return peers
}

// PreferRegion gives the queues to the nodes in the result of getOwnerRegion, while one of them answers.
// This node is in region. It must precede any other call.
func (p *Peers) PreferRegion(region string, getOwnerRegion func() string) {
	p.region, p.getOwnerRegion = region, getOwnerRegion
}

// CountNodes returns the number of live API nodes, this one included.
func (p *Peers) CountNodes() int { return 1 + len(*p.others.Load()) }

// FindOwner returns the owner of a queue by rendezvous hashing, or nil for this node.
func (p *Peers) FindOwner(queueID uint64) *Peer {
	var encodedID [8]byte
	binary.BigEndian.PutUint64(encodedID[:], queueID)
	var owner *Peer
	ownerRegion := p.getOwnerRegion()
	getScore := func(addressHash uint64, region string) uint64 {
		score := xxh3.HashSeed(encodedID[:], addressHash) >> 1
		if ownerRegion != "" && region == ownerRegion {
			score |= 1 << 63
		}
		return score
	}
	highestScore := getScore(p.addressHash, p.region)
	for _, peer := range *p.others.Load() {
		if score := getScore(peer.addressHash, peer.region); score > highestScore && !peer.isSuspended() {
			owner, highestScore = peer, score
		}
	}
	return owner
}

// SetNodes replaces the other live nodes, and ends the calls to those that are gone. Its calls must not overlap.
func (p *Peers) SetNodes(nodes []heartbeat.Node) {
	others := make([]*Peer, len(nodes))
	for i, node := range nodes {
		others[i] = p.getOrCreatePeer(node.Address, node.Region)
	}
	for _, peer := range *p.others.Swap(&others) {
		if !slices.Contains(others, peer) {
			peer.Suspend()
		}
	}
}

func (p *Peers) getOrCreatePeer(address, region string) *Peer {
	known := *p.others.Load()
	isSame := func(peer *Peer) bool { return peer.Address == address && peer.region == region }
	if i := slices.IndexFunc(known, isSame); i >= 0 {
		return known[i]
	}
	peer := &Peer{Address: address, region: region, activity: p.activity, addressHash: xxh3.HashString(address)}
	peer.resume()
	return peer
}
