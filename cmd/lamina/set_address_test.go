package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestSetAddressChecksItsInput(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	requireContains(t, runCommand(t, 1, "set-address", "--data-dir", directory, "--advertise", "store-1:7000"), "data directory of a store node")
	laminatest.RequireNoError(t, os.WriteFile(filepath.Join(directory, "node.json"), []byte(`{"format_version":1}`), 0o600))
	for _, address := range []string{"store-1", ":7000", "store-1:0", "store-1:70000", "http://store-1:7000"} {
		requireContains(t, runCommand(t, 1, "set-address", "--data-dir", directory, "--advertise", address), "is not HOST:PORT")
	}
	requireContains(t, runCommand(t, 0, "set-address", "--data-dir", directory, "--advertise", "[::1]:7000"), "[::1]:7000")
}
