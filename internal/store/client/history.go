package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// This file reads the sequencer's lists of the operators' commands and of its restarts.

// ListClockResets implements kv.Store.
func (c *Client) ListClockResets(ctx context.Context, version kv.Version) ([]kv.ClockReset, error) {
	status, err := callLeaderAt(ctx, c, wire.GetClock, version, func(status wire.ClockStatus) kv.Version { return status.Version })
	return slices.DeleteFunc(status.Resets, func(reset kv.ClockReset) bool { return reset.Version > version }), err
}

// ListIncarnations implements kv.Store.
func (c *Client) ListIncarnations(ctx context.Context, version kv.Version) ([]kv.Incarnation, error) {
	list, err := c.fetchIncarnationList(ctx, version)
	return slices.DeleteFunc(list.Incarnations, func(listed kv.Incarnation) bool { return listed.Version > version }), err
}

// ListRestarts implements kv.Store.
func (c *Client) ListRestarts(ctx context.Context, version kv.Version) ([]kv.Restart, error) {
	list, err := c.fetchIncarnationList(ctx, version)
	return slices.DeleteFunc(list.Restarts, func(listed kv.Restart) bool { return listed.LastVersion >= version }), err
}

func (c *Client) fetchIncarnationList(ctx context.Context, minVersion kv.Version) (wire.IncarnationList, error) {
	return callLeaderAt(ctx, c, wire.ListIncarnations, minVersion, func(list wire.IncarnationList) kv.Version { return list.Version })
}

// callLeaderAt returns a response of a leader that has applied minVersion, or the zero one with an error.
func callLeaderAt[Response any](
	ctx context.Context, c *Client, method rpc.JSONMethod[struct{}, Response],
	minVersion kv.Version, getVersion func(Response) kv.Version,
) (accepted Response, err error) {
	err = c.locator.RetryOnLeader(ctx, func(ctx context.Context, leader string) error {
		response, err := method.Call(ctx, c.locator, leader, struct{}{})
		if err != nil {
			return err
		}
		if version := getVersion(response); version < minVersion {
			return fmt.Errorf("%s is a deposed leader: its version %d is below %d", leader, version, minVersion)
		}
		accepted = response
		return nil
	})
	if err != nil {
		return accepted, wrapUnavailable(err)
	}
	return accepted, nil
}
