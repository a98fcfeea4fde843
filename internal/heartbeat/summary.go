package heartbeat

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// summaryFormatVersion is stored. A summary of another version counts as absent.
const summaryFormatVersion = 1

// loadLifetime is the age up to which a heartbeat's load, or a summary, counts.
const loadLifetime time.Duration = 5 * Interval / 2

// summary describes the heartbeats at ReadVersion, with its writer's newer one.
type summary struct {
	Version     int           `json:"version"`
	WriterID    uint64        `json:"writer_id"`
	ReadVersion kv.Version    `json:"read_version"`
	StoreTime   time.Duration `json:"store_time"`
	// NodesHash changes whenever a node with an address joins, dies or is forgotten.
	NodesHash uint64 `json:"nodes_hash"`
	Load      Load   `json:"load,omitzero"`
}

// readSummary returns the zero summary unless the stored one is recent.
func readSummary(ctx context.Context, store kv.Store, at kv.ReadVersion) (stored summary, err error) {
	values, err := store.Get(ctx, at.Version, [][]byte{keys.LoadSummary()})
	if err != nil || json.Unmarshal(values[0], &stored) != nil {
		return summary{}, err
	}
	if stored.Version != summaryFormatVersion || (at.StoreTime-stored.StoreTime).Abs() > loadLifetime {
		return summary{}, nil
	}
	return stored, nil
}

// ReadNodesHash returns a value that changes with the result of ReadAll, apart from ages and loads.
// It is 0 if that is unknown.
func ReadNodesHash(ctx context.Context, store kv.Store) (uint64, error) {
	at, err := store.GetReadVersion(ctx)
	if err != nil {
		return 0, err
	}
	stored, err := readSummary(ctx, store, at)
	return stored.NodesHash, err
}

// scanResult is one node's view of all heartbeats.
type scanResult struct {
	peers     []Node
	peerLoad  Load
	nodesHash uint64
	// expiredKeys are those of heartbeats that no one needs any more.
	expiredKeys [][]byte
	// expiredNodes are the nodes with an address among those.
	expiredNodes []Heartbeat
	// own is the heartbeat under this node's key, or nil.
	own *Heartbeat
}

// scanHeartbeats reads every heartbeat, and counts self as live whatever is stored under ownKey.
func scanHeartbeats(
	ctx context.Context, store kv.Store, at kv.ReadVersion, self Node, ownKey []byte,
) (scanResult, error) {
	var scan scanResult
	prefix := keys.Heartbeat("")
	results, err := store.GetRanges(ctx, at.Version, []kv.RangeRead{
		{Range: kv.PrefixRange(prefix)}, {Range: kv.PrefixRange(keys.LoadSummary())},
	})
	if err != nil {
		return scan, err
	}
	scan.nodesHash = hashNode(self, true)
	for _, row := range append(results[0].Rows, results[1].Rows...) {
		if bytes.Equal(row.Key, keys.LoadSummary()) {
			continue
		}
		heartbeat, ok := decodeHeartbeat(row.Value, at.StoreTime)
		if bytes.Equal(row.Key, ownKey) {
			scan.own = new(heartbeat)
			continue
		}
		address, hasAddress := bytes.CutPrefix(row.Key, prefix)
		switch {
		case (ok && heartbeat.Age > retention) || (!hasAddress && (!ok || !heartbeat.IsLive())):
			scan.expiredKeys = append(scan.expiredKeys, row.Key)
			if hasAddress {
				scan.expiredNodes = append(scan.expiredNodes, heartbeat)
			}
		case ok && hasAddress:
			node := Node{heartbeat.Identity, string(address)}
			scan.nodesHash += hashNode(node, heartbeat.IsLive())
			if heartbeat.IsLive() {
				scan.peers = append(scan.peers, node)
			}
		}
		if ok && heartbeat.Age <= loadLifetime {
			scan.peerLoad.addLoad(heartbeat.Load, 1)
		}
	}
	return scan, nil
}

// hashNode returns the term of node in summary.NodesHash.
func hashNode(node Node, isLive bool) uint64 {
	if node.Address == "" {
		return 0
	}
	return xxh3.Hash(fmt.Appendf(nil, "%q %t", node, isLive))
}
