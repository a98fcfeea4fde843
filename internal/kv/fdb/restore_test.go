//go:build fdb

package fdb_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	foundationdb "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/fdb"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// startPrivateCluster is for a test that causes a recovery, or needs the cluster's metadata key for itself.
func startPrivateCluster(ctx context.Context, t *testing.T) foundationdb.Database {
	t.Helper()
	address, directory := fmt.Sprintf("127.0.0.1:%d", laminatest.ReservePorts(t)), t.TempDir()
	clusterFile := filepath.Join(directory, "fdb.cluster")
	laminatest.RequireNoError(t, os.WriteFile(clusterFile, []byte("lamina:test@"+address), 0o600))
	server := exec.CommandContext(ctx, "fdbserver", "-C", clusterFile, "-p", address, "-d", directory, "-L", directory)
	laminatest.RequireNoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	laminatest.RequireNoError(t, exec.CommandContext(ctx, "fdbcli", "-C", clusterFile, "--exec", "configure new single memory").Run())
	database, err := fdb.OpenDatabase(clusterFile)
	laminatest.RequireNoError(t, err)
	return database
}

const day = 24 * time.Hour

// runNodeOnDay starts a node whose clock is dayCount days ahead, and waits for its clock sample. It returns the node's first version.
func runNodeOnDay(ctx context.Context, t *testing.T, database foundationdb.Database, machineName string, dayCount time.Duration, expectsRestore, changesMetadata bool) kv.Version {
	t.Helper()
	now := func() time.Time { return time.Now().Add(dayCount * day) }
	store := fdb.NewStore(database, nil, fdb.WallClock{MachineName: machineName, Now: now}, slog.New(slog.DiscardHandler))
	defer store.Close()
	start, err := store.GetReadVersion(ctx)
	laminatest.RequireNoError(t, err)
	// FoundationDB can stall for 10 s after the advance, so the read version may expire. A node retries too.
	var restoreVersion kv.Version
	laminatest.RequireNoError(t, kv.RunTransaction(ctx, store, kv.PriorityDefault, func(*kv.Transaction) (err error) {
		restoreVersion, err = store.GetPendingRestore(ctx)
		return err
	}))
	laminatest.RequireEqual(t, "a restore is pending", restoreVersion != 0, expectsRestore)
	laminatest.RequireNoError(t, kv.RunTransaction(ctx, store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		transaction.Request.ChangesMetadata = changesMetadata
		return nil
	}))
	for sampleVersion := kv.Version(0); sampleVersion < start.Version; time.Sleep(10 * time.Millisecond) {
		samples, err := store.Get(ctx, getReadVersion(t, store).Version, [][]byte{[]byte("\xfew" + machineName)})
		if errors.Is(err, kv.ErrVersionTooOld) {
			continue
		}
		laminatest.RequireNoError(t, err)
		if samples[0] != nil {
			sampleVersion = kv.Versionstamp(samples[0][1:]).Version()
		}
	}
	return start.Version
}

// markRestored makes the last write of fdbrestore.
func markRestored(t *testing.T, database foundationdb.Database) {
	t.Helper()
	_, err := database.Transact(func(transaction foundationdb.Transaction) (any, error) {
		transaction.SetVersionstampedValue(foundationdb.Key("\xff/metadataVersion"), make([]byte, kv.VersionstampSize+4))
		return nil, nil
	})
	laminatest.RequireNoError(t, err)
}

// The tests are not parallel, because OpenDatabase is not safe for concurrent use.
func TestRestoreAdvancesTheVersionByTheAgeOfItsBackup(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	database := startPrivateCluster(ctx, t)
	countDays := func(dayCount time.Duration, expectsRestore, changesMetadata bool) kv.Version {
		return runNodeOnDay(ctx, t, database, "a", dayCount, expectsRestore, changesMetadata) / kv.Version(day.Microseconds())
	}
	laminatest.RequireEqual(t, "days of an empty cluster", countDays(-13, false, true), 0)
	laminatest.RequireEqual(t, "days after a restart", countDays(-3, false, false), 0)
	runNodeOnDay(ctx, t, database, "b", -3, false, false)
	runNodeOnDay(ctx, t, database, "slow", -113, false, false)
	markRestored(t, database)
	laminatest.RequireEqual(t, "days after the restore of a backup of day -3", countDays(0, true, false), 4)
	laminatest.RequireEqual(t, "days after a later start", countDays(7, true, true), 4)
	laminatest.RequireEqual(t, "days after the restore's completion", countDays(17, false, false), 4)
}

// logWriter passes each log record to its function.
type logWriter func(record string)

func (w logWriter) Write(record []byte) (int, error) {
	w(string(record))
	return len(record), nil
}

func TestNodeWithWrongClockDoesNotAdvanceTheRestoredVersion(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	database := startPrivateCluster(ctx, t)
	runNodeOnDay(ctx, t, database, "a", -3, false, true)
	markRestored(t, database)
	for _, clockOffset := range []time.Duration{-200 * day, 200 * day} {
		untilWarning, signalWarning := context.WithCancel(ctx)
		logger := slog.New(slog.NewTextHandler(logWriter(func(record string) {
			if strings.Contains(record, "cluster controller") {
				signalWarning()
			}
		}), nil))
		store := fdb.NewStore(database, nil, fdb.WallClock{MachineName: "b", Now: func() time.Time { return time.Now().Add(clockOffset) }}, logger)
		at, err := store.GetReadVersion(untilWarning)
		signalWarning()
		store.Close()
		if err == nil {
			t.Fatalf("a node with clock offset %v serves at version %d", clockOffset, at.Version)
		}
	}
	laminatest.RequireEqual(t, "days after the restore", runNodeOnDay(ctx, t, database, "a", 0, true, true)/kv.Version(day.Microseconds()), 4)
}

// Two new clusters have about the same version, and so stand for two restores of one backup.
func TestSecondRestoreExceedsTheVersionsOfTheFirst(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	startRestoredCluster := func() (foundationdb.Database, kv.Version) {
		database := startPrivateCluster(ctx, t)
		runNodeOnDay(ctx, t, database, "a", 0, false, true)
		markRestored(t, database)
		return database, runNodeOnDay(ctx, t, database, "a", 0, true, true)
	}
	first, firstVersion := startRestoredCluster()
	_, err := first.Transact(func(transaction foundationdb.Transaction) (any, error) {
		version, err := transaction.GetReadVersion().Get()
		if err == nil && kv.Version(version) < firstVersion+100_000_000 { // The write causes a recovery.
			err = transaction.Options().SetAccessSystemKeys()
			transaction.Set(foundationdb.Key("\xff/minRequiredCommitVersion"), binary.LittleEndian.AppendUint64(nil, uint64(version)))
		}
		return nil, err
	})
	laminatest.RequireNoError(t, err)
	lastVersion := runNodeOnDay(ctx, t, first, "a", 0, false, false)
	_, secondVersion := startRestoredCluster()
	laminatest.LogExpectedFailure(t, secondVersion <= lastVersion, fmt.Sprintf("the second cluster starts at version %d, expected one above %d", secondVersion, lastVersion))
}
