package hotkey

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// A heartbeat's value is heartbeatVersion, the 8-byte store time of its write, and the
// node's Identity as JSON. Version 1 had no Identity.
const (
	heartbeatVersion    = 2
	heartbeatHeaderSize = 9
	// HeartbeatInterval is how often a node must call Peers.Refresh.
	HeartbeatInterval = time.Second
	heartbeatTimeout  = 4 * HeartbeatInterval
	// heartbeatRetention is how long the status lists a node that has died.
	heartbeatRetention = 15 * time.Minute
)

// Identity names an API node to operators.
type Identity struct {
	Name   string `json:"name"`
	Region string `json:"region,omitempty"`
	Zone   string `json:"zone"`
}

// Heartbeat is the last one of an API node.
type Heartbeat struct {
	Identity
	Age time.Duration
}

// IsLive reports whether the node still sends heartbeats.
func (h Heartbeat) IsLive() bool { return h.Age < heartbeatTimeout }

// Peers is one node's view of the live API nodes, kept through heartbeat keys.
type Peers struct {
	store       kv.Store
	address     string
	identity    Identity
	addressHash uint64
	others      atomic.Pointer[[]*Peer]
	// activity wakes ProbePeers.
	activity chan struct{}
}

// NewPeers returns the view of the node at address, which is alone until Refresh.
func NewPeers(store kv.Store, address string, identity Identity) *Peers {
	peers := &Peers{store: store, address: address, identity: identity, addressHash: xxh3.HashString(address), activity: make(chan struct{}, 1)}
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

// Refresh reads the other nodes' heartbeats, writes this node's, and clears
// those older than heartbeatRetention.
func (p *Peers) Refresh(ctx context.Context) error {
	return kv.RunTransaction(ctx, p.store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		prefix, now := keys.Heartbeat(""), transaction.At.StoreTime
		// Outside the read set: heartbeats must not abort each other.
		results, err := p.store.GetRanges(ctx, transaction.At.Version, []kv.RangeRead{{Range: kv.PrefixRange(prefix)}})
		if err != nil {
			return err
		}
		var others []*Peer
		for _, row := range results[0].Rows {
			address := string(row.Key[len(prefix):])
			heartbeat, ok := decodeHeartbeat(row.Value, now)
			if address == p.address || !ok {
				continue
			}
			if heartbeat.IsLive() {
				others = append(others, p.getOrCreatePeer(address))
			} else if heartbeat.Age > heartbeatRetention {
				transaction.Write(kv.Clear(row.Key).WithoutConflict())
			}
		}
		for _, peer := range *p.others.Swap(&others) {
			if !slices.Contains(others, peer) {
				peer.Suspend()
			}
		}
		transaction.Write(kv.Set(keys.Heartbeat(p.address), encodeHeartbeat(p.identity, now)).WithoutConflict())
		return nil
	})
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

// ClearHeartbeat withdraws this node, so that the others stop forwarding to it.
func (p *Peers) ClearHeartbeat(ctx context.Context) error {
	return kv.RunTransaction(ctx, p.store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		transaction.Write(kv.Clear(keys.Heartbeat(p.address)).WithoutConflict())
		return nil
	})
}

func encodeHeartbeat(identity Identity, now time.Duration) []byte {
	encoded, _ := json.Marshal(identity) // It has only strings.
	return append(binary.BigEndian.AppendUint64([]byte{heartbeatVersion}, uint64(now)), encoded...)
}

// decodeHeartbeat returns false for a value of an unknown format.
func decodeHeartbeat(value []byte, now time.Duration) (heartbeat Heartbeat, ok bool) {
	if len(value) < heartbeatHeaderSize || value[0] > heartbeatVersion {
		return heartbeat, false
	}
	heartbeat.Age = now - time.Duration(binary.BigEndian.Uint64(value[1:]))
	return heartbeat, len(value) == heartbeatHeaderSize || json.Unmarshal(value[heartbeatHeaderSize:], &heartbeat.Identity) == nil
}

// ReadHeartbeats returns each API node's Heartbeat, by peer address.
// A node that has died is included for heartbeatRetention.
func ReadHeartbeats(ctx context.Context, store kv.Store) (heartbeats map[string]Heartbeat, err error) {
	prefix := keys.Heartbeat("")
	err = kv.RunTransaction(ctx, store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		result, err := transaction.GetRange(ctx, kv.RangeRead{Range: kv.PrefixRange(prefix)})
		heartbeats = map[string]Heartbeat{}
		for _, row := range result.Rows {
			if heartbeat, ok := decodeHeartbeat(row.Value, transaction.At.StoreTime); ok {
				heartbeats[string(row.Key[len(prefix):])] = heartbeat
			}
		}
		return err
	})
	return heartbeats, err
}
