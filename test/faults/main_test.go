package faults

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"
)

// waitTimeout detects a cluster that makes no progress. It is not a speed target.
const waitTimeout = 90 * time.Second

var (
	isFullSet  bool
	seed       uint64
	executable string
)

func TestMain(m *testing.M) {
	if err := runTests(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
}

func runTests(m *testing.M) (err error) {
	selection := os.Getenv("LAMINA_TEST_FAULTS")
	if isFullSet = selection == "full"; !isFullSet && selection != "" {
		return fmt.Errorf("LAMINA_TEST_FAULTS is %q, expected full or no value", selection)
	}
	if seed, err = strconv.ParseUint(cmp.Or(os.Getenv("LAMINA_TEST_SEED"), "1"), 10, 64); err != nil {
		return fmt.Errorf("LAMINA_TEST_SEED: %w", err)
	}
	directory, err := os.MkdirTemp("", "lamina-build-")
	if err != nil {
		return err
	}
	executable = filepath.Join(directory, "lamina")
	m.Run() // the test binary exits with this result when TestMain returns
	return os.RemoveAll(directory)
}

var buildExecutable = sync.OnceValue(func() error {
	// The test cache tracks only the files that this process opens. Listing the
	// server's sources makes a change to them invalidate a cached result.
	for _, root := range []string{"../../cmd", "../../internal"} {
		if err := filepath.WalkDir(root, func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return err
		}
	}
	if output, err := exec.Command("go", "build", "-o", executable, "../../cmd/lamina").CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	return nil
})

func requireFullSet(t *testing.T) {
	if !isFullSet {
		t.Skip("set LAMINA_TEST_FAULTS=full to run this test")
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// waitUntil polls check until it returns nil.
func waitUntil(t *testing.T, description string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v waiting for %s: %v", waitTimeout, description, err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}
