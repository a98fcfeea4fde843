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
	// activity wakes ProbePeers.
	activity chan struct{}
}

// NewPeers returns the view of the node at address, which is alone until SetNodes.
func NewPeers(store kv.Store, address string) *Peers {
	peers := &Peers{store: store, address: address, addressHash: xxh3.HashString(address)}
	peers.activity = make(chan struct{}, 1)
	peers.others.Store(new([]*Peer))
	return peers
}

// CountNodes returns the number of live API nodes, this one included.
func (p *Peers) CountNodes() int { return 1 + len(*p.others.Load()) }

// FindOwner returns the owner of a queue by rendezvous hashing, or nil for this node.
func (p *Peers) FindOwner(queueID uint64) *Peer {
	var encodedID [8]byte
	binary.BigEndian.PutUint64(encodedID[:], queueID)
	var owner *Peer
	highestScore := xxh3.HashSeed(encodedID[:], p.addressHash)
	for _, peer := range *p.others.Load() {
		if score := xxh3.HashSeed(encodedID[:], peer.addressHash); score > highestScore && !peer.isSuspended() {
			owner, highestScore = peer, score
		}
	}
	return owner
}

// SetNodes replaces the other live nodes, and ends the calls to those that are gone. Its calls must not overlap.
func (p *Peers) SetNodes(nodes []heartbeat.Node) {
	others := make([]*Peer, len(nodes))
	for i, node := range nodes {
		others[i] = p.getOrCreatePeer(node.Address)
	}
	for _, peer := range *p.others.Swap(&others) {
		if !slices.Contains(others, peer) {
			peer.Suspend()
		}
	}
}

func (p *Peers) getOrCreatePeer(address string) *Peer {
	known := *p.others.Load()
	if i := slices.IndexFunc(known, func(peer *Peer) bool { return peer.Address == address }); i >= 0 {
		return known[i]
	}
	peer := &Peer{Address: address, activity: p.activity, addressHash: xxh3.HashString(address)}
	peer.resume()
	return peer
}
