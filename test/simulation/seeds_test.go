package simulation

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/test/history"
)

// A run with a backup draws no clock fault. The seeds below firstBackupSeed have none, so they all keep theirs.
const (
	fixedSeedCount  = 14
	firstBackupSeed = 10
)

var (
	firstSeed       = flag.Uint64("first-seed", 0, "the first seed")
	seedCount       = flag.Uint64("seed-count", 0, "the count of seeds that TestSeedRange runs")
	seedTimeout     = flag.Duration("seed-timeout", 3*time.Minute, "the real time after which TestSeedRange ends a seed, for a busy loop or a deadlock on a mutex")
	outputDirectory = flag.String("output-directory", os.TempDir(), "the directory for the event logs and histories of failed seeds")

	causePattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE| +\w+\.go:\d+: ).{0,400}`)
)

func TestMain(m *testing.M) {
	if flag.Parse(); *seedCount == 0 {
		// A bubble has little parallelism, and idle threads slow each step of its clock.
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 2))
	}
	m.Run()
}

func TestRandomFaults(t *testing.T) {
	for offset := range uint64(fixedSeedCount) {
		seed := *firstSeed + offset
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runSeed(t, seed) })
		})
	}
}

// TestSeedRange runs each seed in its own process, so that a panic or a hang fails only that seed.
func TestSeedRange(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("set -seed-count to run a range of seeds")
	}
	executable, err := os.Executable()
	if err = cmp.Or(err, os.MkdirAll(*outputDirectory, 0o755)); err != nil {
		t.Fatal(err)
	}
	var failureCount atomic.Uint64
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		group.Go(func() error {
			command := exec.CommandContext(t.Context(), executable, fmt.Sprintf("-test.run=^TestRandomFaults$/^seed=%d$", seed),
				fmt.Sprintf("-first-seed=%d", seed), "-events", "-test.timeout="+seedTimeout.String(), "-output-directory="+*outputDirectory)
			command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=200")
			output, err := command.CombinedOutput()
			if err == nil {
				return nil
			}
			failureCount.Add(1)
			path := filepath.Join(*outputDirectory, fmt.Sprintf("seed-%d.log", seed))
			fmt.Printf("FAILED seed %d (%s): %s\n", seed, path, cmp.Or(string(causePattern.Find(output)), err.Error()))
			return os.WriteFile(path, output, 0o644)
		})
	}
	if err := group.Wait(); err != nil {
		t.Error(err)
	}
	fmt.Printf("%d of %d seeds from %d failed\n", failureCount.Load(), *seedCount, *firstSeed)
	if failureCount.Load() > 0 {
		t.Fail()
	}
}

// saveHistory returns a sentence that says where the history is.
func saveHistory(recorded *history.History) string {
	path := filepath.Join(*outputDirectory, fmt.Sprintf("seed-%d.history.jsonl", recorded.Seed))
	if err := recorded.WriteFile(path); err != nil {
		return fmt.Sprintf("saving the history failed: %v", err)
	}
	return "the history is in " + path
}
