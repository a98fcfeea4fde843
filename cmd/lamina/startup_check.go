package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/api"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

const (
	formatRetryDelay     = 20 * time.Millisecond
	restoreCheckInterval = 250 * time.Millisecond
	formatCheckInterval  = 5 * time.Second
)

// startupCheck keeps an API node from using the store until it knows that no later
// release has, and that no restore is still filling it. The node listens meanwhile, since the store may be down for long.
type startupCheck struct {
	handler api.Handler
	store   kv.Store
	// group gets the id of an external store before opened is closed. The built-in store's connection learns its own.
	group  *rpc.Group
	opened chan struct{}
	// isRestoring means that the check will not pass for long, so calls do not wait for it.
	isRestoring atomic.Bool
	// checked is closed once the check has passed, or a restore is known to delay it.
	checked chan struct{}
}

func newStartupCheck(handler api.Handler, store kv.Store) *startupCheck {
	return &startupCheck{handler: handler, store: store, group: &rpc.Group{}, opened: make(chan struct{}), checked: make(chan struct{})}
}

// run closes opened once the check passes, and keeps checking. It returns catalog.ErrNewerFormat, or nil when ctx ends.
func (c *startupCheck) run(ctx context.Context) error {
	isOpen, markChecked := false, sync.OnceFunc(func() { close(c.checked) })
	for delay := time.Duration(0); wait.Sleep(ctx, delay); {
		attemptContext, cancel := context.WithTimeout(ctx, kv.TransactionLifetime)
		var err error
		if !isOpen {
			err = restore.CheckComplete(attemptContext, c.store)
		}
		if err == nil {
			err = catalog.ClaimFormat(attemptContext, c.store)
		}
		cancel()
		if store, isExternal := c.store.(restore.ExternalStore); isExternal && err == nil {
			err = c.checkExternalStore(ctx, store, isOpen)
		}
		switch {
		case errors.Is(err, catalog.ErrNewerFormat):
			return err
		case isOpen:
		case errors.Is(err, restore.ErrIncomplete):
			c.isRestoring.Store(true)
			markChecked()
			delay = restoreCheckInterval
		case err != nil:
			delay = formatRetryDelay
		default:
			c.isRestoring.Store(false)
			markChecked()
			close(c.opened)
			isOpen, delay = true, formatCheckInterval
		}
	}
	return nil
}

func (c *startupCheck) checkExternalStore(ctx context.Context, store restore.ExternalStore, isOpen bool) error {
	if !isOpen {
		// Its duration grows with the table count, so it has no timeout.
		if err := restore.CompleteExternalRestore(ctx, store); err != nil {
			return err
		}
	}
	// A later node may take a change of the store for a restore, and replace the id.
	groupID, err := restore.ClaimGroupID(ctx, store)
	if err == nil {
		c.group.SetID(groupID)
	}
	return err
}

// waitUntilOpen returns false if ctx ends first.
func (c *startupCheck) waitUntilOpen(ctx context.Context) bool { return waitUntilClosed(ctx, c.opened) }

func waitUntilClosed(ctx context.Context, channel <-chan struct{}) bool {
	select {
	case <-channel: // Unlike the select below, this takes no lock once channel is closed.
		return true
	default:
	}
	select {
	case <-channel:
		return true
	case <-ctx.Done():
		return false
	}
}

// Handle implements api.Handler. If the check does not pass, ctx has ended, so the
// handler reaches no store and answers as it does for an unreachable one.
func (c *startupCheck) Handle(ctx context.Context, request *protocol.Request, buffer []byte) protocol.Response {
	waitUntilClosed(ctx, c.checked)
	if c.isRestoring.Load() {
		return protocol.EncodeError(request, table.Errorf(table.CodeUnavailable, "This attempt wrote nothing: %v", restore.ErrIncomplete), buffer)
	}
	return c.handler.Handle(ctx, request, buffer)
}

// checkReady succeeds if the check has passed and the store answers.
func (c *startupCheck) checkReady(ctx context.Context) error {
	if !c.waitUntilOpen(ctx) {
		return fmt.Errorf("%w: %w", kv.ErrUnavailable, ctx.Err())
	}
	_, err := c.store.GetReadVersion(ctx)
	return err
}
