package storage

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// suspicionDuration is how long a peer is avoided after a failure or a timeout.
	suspicionDuration = 30 * time.Second
	scanTimeout       = 2 * time.Second
)

// rankPeer returns a lower value for a peer that is more likely to answer soon.
// Suspected peers rank last, in the order of their failures. node may be nil.
func rankPeer(node *wire.Node, zone string, failureTime time.Time, isLastResort bool) int64 {
	switch age := time.Since(failureTime); {
	case age < suspicionDuration:
		return 4 + int64(suspicionDuration-age)
	case node != nil && node.IsDown:
		return 3
	case isLastResort:
		return 2
	case node == nil || node.Zone != zone:
		return 1
	default:
		return 0
	}
}

// getNewestTopology returns the later of known and the locator's topology.
func (s *Storage) getNewestTopology(known *wire.Topology) *wire.Topology {
	if topology := s.config.Locator.GetTopology(); topology.Epoch > known.Epoch {
		return topology
	}
	return known
}

// choosePeer returns the best of candidates that is not in excluded, or nil.
func (s *Storage) choosePeer(topology *wire.Topology, candidates, excluded []wire.NodeID, failureTimes map[wire.NodeID]time.Time) *wire.Node {
	var best *wire.Node
	var bestRank int64
	for _, id := range candidates {
		if node := topology.FindNode(id); node != nil && !slices.Contains(excluded, id) {
			if rank := rankPeer(node, s.config.Zone, failureTimes[id], false); best == nil || rank < bestRank {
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
