package main

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func writeNewerFormat(ctx context.Context, backend kv.Store) error {
	return kv.RunTransaction(ctx, backend, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		transaction.Write(kv.Set(keys.DataFormat(), []byte{99}))
		return nil
	})
}

func TestCommandsRefuseTableDataOfLaterRelease(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	laminatest.RequireNoError(t, devStore{directory: directory, logger: slog.New(slog.DiscardHandler)}.run(t.Context(), writeNewerFormat))
	for _, arguments := range [][]string{{"dev", "--listen=127.0.0.1:0"}, {"verify"}} {
		requireContains(t, runCommand(t, 1, append(arguments, "--data-dir", directory)...), "format version 99", "run a newer release")
	}
}

func TestStartupCheckChangesNothingInStoreOfLaterRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := kvtest.NewModel()
		laminatest.RequireNoError(t, writeNewerFormat(t.Context(), model))
		check := newStartupCheck(protocol.NewHandler(table.NewService(table.Config{Store: model})), model)
		laminatest.RequireEqual(t, "refusal", errors.Is(check.run(t.Context()), catalog.ErrNewerFormat), true)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		response := check.Handle(ctx, &protocol.Request{Operation: "CreateTable", Rights: auth.GrantAll(), Body: []byte(`{"TableName": "accounts", "BillingMode": "PAY_PER_REQUEST",
			"AttributeDefinitions": [{"AttributeName": "id", "AttributeType": "S"}], "KeySchema": [{"AttributeName": "id", "KeyType": "HASH"}]}`)}, nil)
		laminatest.RequireEqual(t, "status", response.Status, http.StatusServiceUnavailable)
		ctx, cancel = context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		laminatest.RequireEqual(t, "the guarded store is unavailable", errors.Is(check.checkReady(ctx), kv.ErrUnavailable), true)
		laminatest.RequireEqual(t, "row count", len(model.ListRows(kv.Range{End: kv.MaxKey})), 1)
	})
}

func TestStartupCheckEndsWhenLaterReleaseStarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := kvtest.NewModel()
		check, result := newStartupCheck(nil, model), make(chan error)
		go func() { result <- check.run(t.Context()) }()
		laminatest.RequireNoError(t, check.checkReady(t.Context()))
		laminatest.RequireEqual(t, "stored version", model.ListRows(kv.PrefixRange(keys.DataFormat()))[0].Value, []byte{4})
		laminatest.RequireNoError(t, writeNewerFormat(t.Context(), model))
		laminatest.RequireEqual(t, "refusal", errors.Is(<-result, catalog.ErrNewerFormat), true)
	})
}

// The first attempt may be in the backup.
func TestRetryDuringARestoreIsAnUnknownOutcome(t *testing.T) {
	check := newStartupCheck(nil, kvtest.NewModel())
	check.isRestoring.Store(true)
	close(check.checked)
	for isRetry, expected := range map[bool]string{false: "ServiceUnavailable", true: "OutcomeUnknown"} {
		response := check.Handle(t.Context(), &protocol.Request{Operation: "PutItem", IsRetry: isRetry}, nil)
		laminatest.RequireEqual(t, "error code", response.ErrorCode, expected)
	}
}
