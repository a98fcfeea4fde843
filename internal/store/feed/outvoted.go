package feed

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/storage"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// ConfirmRows implements kv.ChangeFeed.
func (f *Feed) ConfirmRows(ctx context.Context, version kv.Version, keyRange kv.Range, rows []kv.Row) error {
	return storage.ConfirmRows(ctx, f.transport, f.locator, version, keyRange, rows)
}

// CountOutvotedSpans implements kv.ChangeFeed.
func (f *Feed) CountOutvotedSpans(ctx context.Context) (map[string]int64, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	status, err := locator.CallLeader(ctx, f.locator, wire.GetStatus, struct{}{})
	spanCounts := map[string]int64{}
	for _, node := range status.Nodes {
		if node.OutvotedSpanCount > 0 {
			spanCounts[node.Name] = node.OutvotedSpanCount
		}
	}
	return spanCounts, err
}
