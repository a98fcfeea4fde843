package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestOfflineCommandsCreateNoFilesOfRootForAnotherUser(t *testing.T) {
	t.Parallel()
	const otherUserID = 54321
	directory, certificateDirectory := t.TempDir(), t.TempDir()
	target, certificates, location := "--data-dir="+directory, "--certs-dir="+certificateDirectory, "--backup-url="+t.TempDir()
	runCommand(t, 0, "backup", "init", location)
	runCommand(t, 0, "certs", "create", certificates)
	server, endpoint := startDev(t, directory, location)
	createAccount(t, endpoint)
	laminatest.WaitUntil(t, "a restorable time", func() error { return newProcess(t.Context(), "backup", "verify", location).Run() })
	laminatest.RequireNoError(t, server.stopWithSignal(syscall.SIGTERM))

	// Only root can change a file's owner, and only root is refused.
	lockPath := filepath.Join(directory, "LOCK")
	if os.Geteuid() == 0 && os.Chown(lockPath, otherUserID, -1) == nil {
		for _, arguments := range [][]string{
			{"recover", "--dry-run"}, {"recover", "--accept-data-loss"}, {"relocate", certificates}, {"set-address", "--advertise=store-1:7000"},
			{"verify"}, {"lookup", "credit"}, {"restore", location},
		} {
			requireContains(t, runCommand(t, 1, append(arguments, target)...), "uid 54321", "runs as root")
		}
		laminatest.RequireNoError(t, os.Chown(lockPath, 0, -1))
		// The owner of the directory itself does not count.
		laminatest.RequireNoError(t, os.Chown(directory, otherUserID, -1))
		requireContains(t, runCommand(t, 1, "backup", "init", "--backup-url="+directory), "uid 54321", "runs as root")
	}
	requireContains(t, runCommand(t, 0, "recover", target, "--dry-run"), "Last version:")
	requireContains(t, runCommand(t, 0, "verify", target), "accounts: 1 items")
	requireContains(t, runCommand(t, 1, "set-address", target, "--advertise=store-1:7000"), "lamina dev")
	requireContains(t, runCommand(t, 0, "relocate", target, certificates), "now belongs to cluster")
}
