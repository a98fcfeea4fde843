package feed

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// ListClockJumps implements kv.ChangeFeed.
func (f *Feed) ListClockJumps(ctx context.Context) ([]kv.ClockJump, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*callTimeout)
	defer cancel()
	return locator.CallLeader(ctx, f.locator, wire.ListClockJumps, struct{}{})
}
