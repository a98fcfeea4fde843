package main

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func startDev(t *testing.T, directory string, arguments ...string) (server serverProcess, endpoint string) {
	t.Helper()
	server = startServer(t, append([]string{"dev", "--data-dir", directory, "--listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0", "--log-level=debug", "--request-timeout=30s"}, arguments...)...)
	return server, laminatest.WaitForEndpoint(t, server.logPath)
}

func TestDevKeepsItemsAndTokensAfterSIGKILL(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	server, endpoint := startDev(t, directory)
	createAccount(t, endpoint)
	requireContains(t, server.stopWithSignal(syscall.SIGKILL).Error(), "killed")
	_, endpoint = startDev(t, directory)
	requireBalance(t, endpoint)
	creditAccount(t, endpoint)
	requireBalance(t, endpoint)
}

func TestCommandsUseDirectoryOfRunningAndStoppedDev(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	target := "--data-dir=" + directory
	server, endpoint := startDev(t, directory)
	createAccount(t, endpoint)
	callAPI(t, endpoint, "DeleteItem", "declined", `{`+accountKey+`, "ConditionExpression": "attribute_not_exists(balance)"}`)
	checkCommands := func() {
		requireContains(t, runCommand(t, 0, "lookup", "credit", target), "COMMITTED", `{"balance":{"N":"25"}}`)
		requireContains(t, runCommand(t, 0, "lookup", "declined", target, "--json"), `"status":"REJECTED"`, `"code":"ConditionalCheckFailed"`)
		requireContains(t, runCommand(t, 0, "lookup", "unused", target), "NOT_FOUND")
		requireContains(t, runCommand(t, 0, "verify", target), "accounts: 1 items", "Replicas: 0 mismatches", "OK")
		requireContains(t, runCommand(t, 1, "verify", "missing-table", target), "incomplete", "not found")
		requireContains(t, runCommand(t, 1, "cluster", target), "choose another --data-dir")
	}
	requireContains(t, runCommand(t, 1, "dev", target, "--listen=127.0.0.1:0"), "another process")
	requireContains(t, runCommand(t, 0, "status", target, "--wait=1m"), "HEALTHY", "leader dev")
	checkCommands()
	requireContains(t, runCommand(t, 0, "lookup", "credit", "--endpoint", endpoint), "COMMITTED", "Time: 20", "Tables: accounts", `{"balance":{"N":"25"}}`)
	requireContains(t, runCommand(t, 1, "lookup", "", "--endpoint", endpoint), "ValidationException: The token must not be empty")
	laminatest.RequireNoError(t, server.stopWithSignal(syscall.SIGTERM))
	requireContains(t, runCommand(t, 1, "status", target), "is not running")
	checkCommands()

	laminatest.RequireNoError(t, devStore{directory: directory, logger: slog.New(slog.DiscardHandler)}.run(t.Context(), corruptItems))
	requireContains(t, runCommand(t, 1, "verify", target), "item cannot be decoded", "problems found: 1")
}

func corruptItems(ctx context.Context, backend kv.Store) error {
	return kv.RunTransaction(ctx, backend, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		tables, err := catalog.List(ctx, transaction, "", 0)
		if err != nil {
			return err
		}
		result, err := transaction.GetRange(ctx, kv.RangeRead{Range: kv.PrefixRange(keys.ItemPrefix(tables[0].ID))})
		for _, row := range result.Rows {
			transaction.Write(kv.Set(row.Key, []byte{0}))
		}
		return err
	})
}

func TestCallsReachLogAndStatusPageWithoutItemData(t *testing.T) {
	t.Parallel()
	server, endpoint := startDev(t, t.TempDir())
	createAccount(t, endpoint)
	_, requestID := callAPI(t, endpoint, "GetItem", "", `{`+accountKey+`}`)
	var snapshot string
	laminatest.WaitUntil(t, "the status has the read and the write", func() error {
		creditAccount(t, endpoint)
		requireBalance(t, endpoint)
		snapshot, _ = sendRequest(t, http.MethodGet, laminatest.WaitForLog(t, server.logPath, ` url=(\S+)`)+"/status.json", "", http.Header{})
		if regexp.MustCompile(`"(reads|writes)":0[,}]|p99_seconds":null`).MatchString(snapshot) {
			return errors.New(snapshot)
		}
		return nil
	})
	requireContains(t, snapshot, `"traffic":{"reads":`, "leader dev", `"cells":["accounts",`)
	log := laminatest.ReadFile(t, server.logPath)
	requireContains(t, log, "request_id="+requestID+" operation=GetItem status=200")
	if strings.Contains(log+snapshot, "private-account") {
		t.Errorf("an item's key is in the log or the status:\n%s\n%s", log, snapshot)
	}
}
