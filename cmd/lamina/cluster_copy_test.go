package main

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/beacon-ledger/lamina/internal/localcluster"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestCommandsOnACopiedDirectoryDoNotReachTheOriginal(t *testing.T) {
	t.Parallel()
	original, copied := t.TempDir(), t.TempDir()
	server := startServer(t, "cluster", "--data-dir", original, "--base-port", strconv.Itoa(laminatest.ReservePorts(t)), "--api-nodes=1", "--store-nodes=1", "--store-arg=--cache-size=64MiB")
	laminatest.WaitForLog(t, server.logPath, "(cluster is running)")
	laminatest.RequireNoError(t, errors.Join(
		os.Symlink(localcluster.GetCertificateDirectory(original), localcluster.GetCertificateDirectory(copied)),
		os.Link(filepath.Join(original, "nodes.json"), filepath.Join(copied, "nodes.json")),
		os.WriteFile(filepath.Join(copied, "LOCK"), nil, 0o600)))
	requireContains(t, runCommand(t, 0, "lookup", "unused", "--data-dir", original, "--timeout=1m"), "NOT_FOUND")
	requireContains(t, runCommand(t, 1, "lookup", "unused", "--data-dir", copied, "--timeout=1s"), "not running")
}
