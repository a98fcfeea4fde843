package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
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

func TestOperatorRestoresATableWithoutRecovery(t *testing.T) {
	t.Parallel()
	directory, backupDirectory := t.TempDir(), t.TempDir()
	target, location := "--data-dir="+directory, "--backup-url="+backupDirectory
	server, endpoint := startDev(t, directory, location)
	requireContains(t, runCommand(t, 0, "backup", "init", location), "is ready")
	createAccount(t, endpoint)
	creditAccount(t, endpoint)
	laminatest.WaitUntil(t, "the first snapshot, before which CreateBackup must be retried", func() error {
		response, _ := callAPI(t, endpoint, "CreateBackup", "backup", `{"TableName":"accounts","BackupName":"saved"}`)
		if strings.HasPrefix(response, "503 ") || strings.Contains(response, "#OutcomeUnknown") {
			return errors.New(response)
		}
		if !strings.HasPrefix(response, "200 ") {
			t.Fatalf("CreateBackup returned %s", response)
		}
		return nil
	})
	var manifests []string
	laminatest.WaitUntil(t, "the on-demand backup", func() error { return findFiles(&manifests, 1, backupDirectory, "manifests", "*[0-9a-f]") })
	second := regexp.MustCompile(`table accounts at (\S+),`).FindStringSubmatch(runCommand(t, 0, "backup", "list", location))[1]
	callAPI(t, endpoint, "DeleteTable", "delete", `{"TableName":"accounts"}`)

	requireContains(t, runCommand(t, 1, "backup", "restore-table", target, "--table=absent", "--target-table=copy"), `no table named "absent"`)
	requireContains(t, runCommand(t, 1, "backup", "restore-table", target, "--table=accounts", "--time", second, "--target-table=?"), "targetTableName")
	requireContains(t, runCommand(t, 0, "backup", "restore-table", target, "--table=accounts", "--time", second, "--target-table=accounts"), "is active")
	requireBalance(t, endpoint)
	requireContains(t, runCommand(t, 0, "backup", "restore-table", target, "--backup-id", filepath.Base(manifests[0]), "--target-table=copy"), "is active")
	requireContains(t, runCommand(t, 0, "backup", "snapshot", target), "Requested")
	laminatest.WaitUntil(t, "the second snapshot", func() error { return findFiles(new([]string), 2, backupDirectory, "snapshots", "*", "*") })
	laminatest.RequireNoError(t, server.stopWithSignal(syscall.SIGTERM))

	laminatest.RequireNoError(t, os.RemoveAll(filepath.Join(backupDirectory, "checkpoints")))
	requireContains(t, runCommand(t, 1, "backup", "verify", location), "checkpoints/", "does not exist")
	requireContains(t, runCommand(t, 0, "backup", "list", location), "Restorable: 20", "Problem: ")
	output, err := newProcess(t.Context(), "restore", location, "--data-dir", t.TempDir()).CombinedOutput()
	laminatest.RequireNoError(t, err)
	requireContains(t, string(output), "may have been longer", "Restored")
	for _, name := range []string{"snapshots", "ranges", "logs"} {
		laminatest.RequireNoError(t, os.RemoveAll(filepath.Join(backupDirectory, name)))
	}
	requireContains(t, runCommand(t, 1, "backup", "verify", location), "holds no backup of a cluster")
}

// findFiles fails unless the pattern that elements form has minCount matches.
func findFiles(matches *[]string, minCount int, elements ...string) (err error) {
	*matches, err = filepath.Glob(filepath.Join(elements...))
	if err == nil && len(*matches) < minCount {
		err = fmt.Errorf("the files are %v, expected %d", *matches, minCount)
	}
	return err
}

func TestCopyOfDevDirectoryHasItsOwnBackup(t *testing.T) {
	t.Parallel()
	original, copied, backupDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	runCommand(t, 0, "backup", "init", "--backup-url", backupDirectory)
	location := blob.NewDirectory(vfs.Default, backupDirectory)
	runUntilSourceCount := func(directory string, expected int) {
		server := startServer(t, "dev", "--data-dir", directory, "--listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0", "--backup-url", backupDirectory)
		laminatest.WaitUntil(t, "the expected number of backup sources", func() error {
			chains, err := archive.FindChains(t.Context(), location)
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
