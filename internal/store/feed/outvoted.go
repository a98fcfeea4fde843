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
func (f *Feed) CountOutvotedSpans(ctx context.Context) (spanCount int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	status, err := locator.CallLeader(ctx, f.locator, wire.GetStatus, struct{}{})
	for _, node := range status.Nodes {
		spanCount += node.OutvotedSpanCount
	}
	return spanCount, err
}
