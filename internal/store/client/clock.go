package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// ListClockResets implements kv.Store.
func (c *Client) ListClockResets(ctx context.Context, version kv.Version) ([]kv.ClockReset, error) {
	var status wire.ClockStatus
	err := c.locator.RetryOnLeader(ctx, func(ctx context.Context, leader string) (err error) {
		status, err = wire.GetClock.Call(ctx, c.locator, leader, struct{}{})
		if err == nil && status.Version < version {
			return fmt.Errorf("%s is a deposed leader: its version %d is below %d", leader, status.Version, version)
		}
		return err
	})
	if err != nil {
		return nil, wrapUnavailable(err)
	}
	return slices.DeleteFunc(status.Resets, func(reset kv.ClockReset) bool { return reset.Version > version }), nil
}
