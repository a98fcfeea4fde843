package main

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func createDevStore(t *testing.T, firstVersion kv.Version) (directory string) {
	created := devStore{directory: t.TempDir(), logger: slog.New(slog.DiscardHandler), firstVersion: firstVersion}
	laminatest.RequireNoError(t, created.run(t.Context(), func(context.Context, kv.Store) error { return nil }))
	return created.directory
}

func TestCommandsRefuseAnIncompleteRestore(t *testing.T) {
	t.Parallel()
	directory := createDevStore(t, 1<<30)
	for _, arguments := range [][]string{{"verify"}, {"lookup", "payment-1"}} {
		requireContains(t, runCommand(t, 1, append(arguments, "--data-dir", directory, "--timeout=1m")...), "is being restored")
	}
}

// unreadableStore answers no range read, as if no replica were running.
type unreadableStore struct{ kv.Store }

func (unreadableStore) GetRanges(ctx context.Context, _ kv.Version, _ []kv.RangeRead) ([]kv.RangeResult, error) {
	<-ctx.Done()
	return nil, errors.Join(kv.ErrUnavailable, ctx.Err())
}

func TestVerificationEndsWithoutTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if result, err := verifyStore(t.Context(), unreadableStore{kvtest.NewModel()}, nil, false, time.Second); err == nil || result.IsComplete {
			t.Errorf("result %+v and error %v, expected an incomplete verification", result, err)
		}
	})
}
