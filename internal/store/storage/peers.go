package storage

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/peerhealth"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const scanTimeout = 2 * time.Second

// getNewestTopology returns the later of known and the locator's topology.
func (s *Storage) getNewestTopology(known *wire.Topology) *wire.Topology {
	if topology := s.config.Locator.GetTopology(); topology.Epoch > known.Epoch {
		return topology
	}
	return known
}

// choosePeer returns the best of candidates that is not in excluded, or nil.
func (s *Storage) choosePeer(topology *wire.Topology, candidates, excluded []wire.NodeID, health *peerhealth.Tracker) *wire.Node {
	var best *wire.Node
	var bestRank int64
	for _, id := range candidates {
		if node := topology.FindNode(id); node != nil && !slices.Contains(excluded, id) {
			if rank := health.RankPeer(node.Address, node.IsDown, node.Zone != s.config.Zone); best == nil || rank < bestRank {
				best, bestRank = node, rank
			}
		}
	}
	return best
}

// callScan runs one scan on node.
func callScan(ctx context.Context, client *rpc.Client, node *wire.Node, method rpc.Method, scan *wire.ReadOperation) (kv.RangeResult, error) {
	ctx, cancel := context.WithTimeout(ctx, scanTimeout)
	defer cancel()
	var result wire.ReadResult
	response, err := client.Call(ctx, node.Address, method, scan.Append(nil))
	if err == nil {
		result, _, err = wire.DecodeReadResult(response)
	}
	if err == nil && result.Status != wire.ReadRows {
		err = fmt.Errorf("a scan at version %d was refused with read status %d", scan.Version, result.Status)
	}
	if err != nil {
		return kv.RangeResult{}, fmt.Errorf("storage node %s: %w", node.Name, err)
	}
	return result.RangeResult, nil
}
