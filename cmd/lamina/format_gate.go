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
	"github.com/beacon-ledger/lamina/internal/backup/restore"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/wait"
)

const (
	formatRetryDelay     = 20 * time.Millisecond
	restoreCheckInterval = 250 * time.Millisecond
	formatCheckInterval  = 5 * time.Second
)

// formatGate keeps an API node from using the store until it knows that no later
// release has, and that no restore is still filling it. The node listens meanwhile, since the store may be down for long.
type formatGate struct {
	handler api.Handler
	store   kv.Store
	opened  chan struct{}
	// isRestoring means that the gate stays closed for long, so calls do not wait for it.
	isRestoring atomic.Bool
	// checked is closed once the gate is open, or a restore is known to keep it closed.
	checked chan struct{}
}

func newFormatGate(handler api.Handler, store kv.Store) *formatGate {
	return &formatGate{handler: handler, store: store, opened: make(chan struct{}), checked: make(chan struct{})}
}

// run opens the gate, and keeps checking. It returns catalog.ErrNewerFormat, or nil when ctx ends.
func (g *formatGate) run(ctx context.Context) error {
	isOpen, markChecked := false, sync.OnceFunc(func() { close(g.checked) })
	for delay := time.Duration(0); wait.Sleep(ctx, delay); {
		attemptContext, cancel := context.WithTimeout(ctx, kv.TransactionLifetime)
		var err error
		if !isOpen {
			err = restore.CheckComplete(attemptContext, g.store)
		}
		if err == nil {
			err = catalog.ClaimFormat(attemptContext, g.store)
		}
		cancel()
		switch {
		case errors.Is(err, catalog.ErrNewerFormat):
			return err
		case isOpen:
		case errors.Is(err, restore.ErrIncomplete):
			g.isRestoring.Store(true)
			markChecked()
			delay = restoreCheckInterval
		case err != nil:
			delay = formatRetryDelay
		default:
			g.isRestoring.Store(false)
			markChecked()
			close(g.opened)
			isOpen, delay = true, formatCheckInterval
		}
	}
	return nil
}

// waitUntilOpen returns false if ctx ends first.
func (g *formatGate) waitUntilOpen(ctx context.Context) bool { return waitUntilClosed(ctx, g.opened) }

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

// Handle implements api.Handler. If the gate stays closed, ctx has ended, so the
// handler reaches no store and answers as it does for an unreachable one.
func (g *formatGate) Handle(ctx context.Context, request *protocol.Request, buffer []byte) protocol.Response {
	waitUntilClosed(ctx, g.checked)
	if g.isRestoring.Load() {
		code := table.CodeUnavailable
		if request.IsRetry && request.IsWrite() {
			code = table.CodeOutcomeUnknown // an earlier attempt may be in the backup
		}
		return protocol.EncodeError(request, table.Errorf(code, "This attempt wrote nothing: %v", restore.ErrIncomplete), buffer)
	}
	return g.handler.Handle(ctx, request, buffer)
}

// checkReady succeeds if the gate is open and the store answers.
func (g *formatGate) checkReady(ctx context.Context) error {
	_, err := g.guardStore().GetReadVersion(ctx)
	return err
}

// guardStore returns the store for work that starts before the gate opens.
func (g *formatGate) guardStore() kv.Store { return guardedStore{g.store, g} }

// guardedStore gives out no version, and so starts no transaction, until gate is open.
type guardedStore struct {
	kv.Store
	gate *formatGate
}

func (s guardedStore) GetReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	return s.getVersion(ctx, s.Store.GetReadVersion)
}

func (s guardedStore) GetRecentReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	return s.getVersion(ctx, s.Store.GetRecentReadVersion)
}

func (s guardedStore) getVersion(ctx context.Context, get func(context.Context) (kv.ReadVersion, error)) (kv.ReadVersion, error) {
	if !s.gate.waitUntilOpen(ctx) {
		return kv.ReadVersion{}, fmt.Errorf("%w: %w", kv.ErrUnavailable, ctx.Err())
	}
	return get(ctx)
}
