package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestDevExitsWithoutItsSequencerDirectory(t *testing.T) {
	t.Parallel()
	directory := createDevStore(t, 0)
	laminatest.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "sequencer")))
	requireContains(t, runCommand(t, 1, "dev", "--listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0", "--data-dir", directory), "sequencer directory is missing")
}

func TestDevExitsIfItsStorageCannotOpen(t *testing.T) {
	t.Parallel()
	directory := createDevStore(t, 0)
	paths, err := filepath.Glob(filepath.Join(directory, "storage", "MANIFEST-*"))
	laminatest.RequireNoError(t, err)
	for _, path := range paths {
		laminatest.RequireNoError(t, os.Truncate(path, 0))
	}
	requireContains(t, runCommand(t, 1, "dev", "--listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0", "--data-dir", directory), "MANIFEST-", "restore a backup")
	requireContains(t, runCommand(t, 1, "verify", "--data-dir", directory), "restore a backup")
}
