package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

// A moved directory of `lamina dev` is a new cluster.
func TestAdoptChangesNothingWithoutConfirmation(t *testing.T) {
	t.Parallel()
	original, moved, location := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "data"), t.TempDir()
	runCommand(t, 0, "backup", "init", "--backup-url", location)
	server, endpoint := startDev(t, original, "--backup-url", location)
	createAccount(t, endpoint)
	callAPI(t, endpoint, "CreateBackup", "backup", `{"TableName":"accounts","BackupName":"nightly"}`)
	laminatest.WaitUntil(t, "the backup is complete", func() error {
		response, _ := callAPI(t, endpoint, "ListBackups", "list", `{}`)
		return findText(response, "AVAILABLE")
	})
	requireContains(t, runCommand(t, 0, "backup", "adopt", "--data-dir", original), "Backups adopted: 0")
	laminatest.RequireNoError(t, server.stopWithSignal(syscall.SIGTERM))
	laminatest.RequireNoError(t, os.Rename(original, moved))

	startDev(t, moved, "--backup-url", location)
	laminatest.WaitUntil(t, "the backup is inherited", func() error {
		output, _ := newProcess(t.Context(), "backup", "adopt", "--data-dir", moved).CombinedOutput()
		return findText(string(output), "nothing was changed")
	})
	requireContains(t, runCommand(t, 0, "backup", "adopt", "--data-dir", moved, "--yes"), "(nightly) of table accounts", "Backups adopted: 1")
	requireContains(t, runCommand(t, 0, "backup", "adopt", "--data-dir", moved), "Backups adopted: 0")
}

func findText(text, expected string) error {
	if !strings.Contains(text, expected) {
		return fmt.Errorf("%q lacks %q", text, expected)
	}
	return nil
}
