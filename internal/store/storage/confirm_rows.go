package storage

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// ConfirmRows implements kv.ChangeFeed.ConfirmRows. If most live replicas of a range do not have
// its part of rows, it compares them, so that a wrong one is outvoted before the caller reads again.
func ConfirmRows(ctx context.Context, client *rpc.Client, l *locator.Locator, version kv.Version, span kv.Range, rows []kv.Row) (dispute error) {
	c := &comparison{client: client, locator: l, pageBytes: scrubPageBytes, getVersion: func(context.Context) (kv.Version, error) { return version, nil }}
	for topology := l.GetTopology(); !span.IsEmpty(); {
		index := topology.FindRange(span.Begin)
		part, expected := span.Intersect(topology.GetBounds(index)), rowDigest{}
		for ; len(rows) > 0 && bytes.Compare(rows[0].Key, part.End) < 0; rows = rows[1:] {
			expected.addRow(rows[0].Key, rows[0].Value)
		}
		span.Begin = part.End
		liveIDs := slices.DeleteFunc(slices.Clone(topology.Ranges[index].Replicas), func(id wire.NodeID) bool { return topology.FindNode(id).IsDown })
		// The limit ends the scan of a replica that has more rows.
		if len(liveIDs) <= 1 || c.isDigestOfMajority(ctx, topology, liveIDs, digestRequest{version, part, expected.ByteCount + 1}, expected) {
			continue
		}
		result, _, err := c.comparePage(ctx, topology.GetBounds(index).Intersect(kv.Range{Begin: part.Begin, End: kv.MaxKey}))
		switch {
		case err != nil:
			return fmt.Errorf("most replicas have not confirmed the keys from %s: %w", formatSpan(part), err)
		case len(result.Mismatches) == 0 || result.Mismatches[0].hasMajority:
			return fmt.Errorf("most replicas have not confirmed the keys from %s; their mismatches are %v", formatSpan(part), result.Mismatches)
		default:
			dispute = fmt.Errorf("%w: %v", kv.ErrDisputed, result.Mismatches[0])
		}
	}
	return dispute
}

// isDigestOfMajority reports whether most of the nodes with nodeIDs answer request with expected. It does not wait for the others.
func (c *comparison) isDigestOfMajority(ctx context.Context, topology *wire.Topology, nodeIDs []wire.NodeID, request digestRequest, expected rowDigest) bool {
	ctx, cancel := context.WithTimeout(ctx, kv.TransactionLifetime)
	defer cancel()
	matches := make(chan bool, len(nodeIDs))
	for _, id := range nodeIDs {
		go func() {
			digest, err := methodDigest.Call(ctx, c.client, topology.FindNode(id).Address, request)
			matches <- err == nil && digest.rowDigest == expected
		}()
	}
	matchCount := 0
	for range nodeIDs {
		if <-matches {
			matchCount++
		}
		if 2*matchCount > len(nodeIDs) {
			return true
		}
	}
	return false
}
