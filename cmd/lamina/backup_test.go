package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestDevIsRestoredFromItsDefaultBackup(t *testing.T) {
	t.Parallel()
	source, target := t.TempDir(), t.TempDir()
	location := "--backup-url=" + filepath.Join(source, localBackupDirectory)
	server, endpoint := startDev(t, source)
	createAccount(t, endpoint)
	requireContains(t, runCommand(t, 0, "status", "--data-dir", source, "--wait=1m"), "there is no continuous backup")
	requireContains(t, runCommand(t, 1, "restore", location, "--data-dir", target), "holds no backup")
	callAPI(t, endpoint, "UpdateContinuousBackups", "enable", `{"TableName":"accounts","PointInTimeRecoverySpecification":{"PointInTimeRecoveryEnabled":true}}`)
	laminatest.WaitUntil(t, "a restorable time", func() error {
		return newProcess(t.Context(), "backup", "verify", location).Run()
	})
	laminatest.RequireNoError(t, server.stopWithSignal(syscall.SIGTERM))

	requireContains(t, runCommand(t, 0, "backup", "list", location), "Restorable: 20")
	requireContains(t, runCommand(t, 0, "backup", "verify", location), "Table accounts: 1 items", "The backup restores to 20")
	requireContains(t, runCommand(t, 1, "restore", location, "--data-dir", target, "--time=2001-01-01T00:00:00Z"), "the location restores 20")
	requireContains(t, runCommand(t, 1, "restore", location, "--data-dir", target, "--time=14:30"), "--time expects")
	requireContains(t, runCommand(t, 1, "restore", location, "--data-dir", source), "already initialized")
	requireContains(t, runCommand(t, 0, "restore", location, "--data-dir", target), "Restored", "tokens are recognized")
	requireContains(t, runCommand(t, 1, "restore", location, "--data-dir", target), "already holds a complete restore")
	_, endpoint = startDev(t, target)
	creditAccount(t, endpoint)
	requireBalance(t, endpoint)

	snapshotFiles, err := filepath.Glob(filepath.Join(source, localBackupDirectory, "ranges", "*", "*", "*"))
	laminatest.RequireNoError(t, err)
	laminatest.RequireNoError(t, os.Truncate(snapshotFiles[0], 20))
	requireContains(t, runCommand(t, 1, "backup", "verify", location), "damaged", filepath.Base(snapshotFiles[0]), "truncated")
}

func TestCopyOfDevDirectoryHasItsOwnBackup(t *testing.T) {
	t.Parallel()
	original, copied, backupDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	location := blob.NewDirectory(vfs.Default, backupDirectory)
	runUntilSourceCount := func(directory string, expected int) {
		server := startServer(t, "dev", "--data-dir", directory, "--listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0", "--backup-url", backupDirectory)
		laminatest.WaitUntil(t, "the expected number of backup sources", func() error {
			chains, err := archive.ListChains(t.Context(), location)
			sources := map[string]bool{}
			for _, chain := range chains {
				if chain.FirstTime != 0 {
					sources[chain.Source] = true
				}
			}
			if err == nil && len(sources) != expected {
				err = fmt.Errorf("the sources are %v, expected %d", sources, expected)
			}
			return err
		})
		laminatest.RequireNoError(t, server.stopWithSignal(syscall.SIGTERM))
	}
	runUntilSourceCount(original, 1)
	laminatest.RequireNoError(t, exec.CommandContext(t.Context(), "cp", "-a", original+"/.", copied).Run())
	runUntilSourceCount(copied, 2)
}

func TestHalfRestoredClusterServesNothing(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	created := devStore{directory: directory, logger: slog.New(slog.DiscardHandler), firstVersion: 1 << 40}
	laminatest.RequireNoError(t, created.run(t.Context(), func(context.Context, kv.Store) error { return nil }))
	_, endpoint := startDev(t, directory)
	response, _ := callAPI(t, endpoint, "ListTables", "", `{}`)
	requireContains(t, response, "ServiceUnavailable", "is being restored")
	requireContains(t, runCommand(t, 1, "status", "--data-dir", directory), "its restore is not complete")
}
