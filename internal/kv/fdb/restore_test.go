//go:build fdb

package fdb_test

import (
	"context"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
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
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	laminatest.RequireNoError(t, err)
	address, directory := listener.Addr().String(), t.TempDir()
	clusterFile := filepath.Join(directory, "fdb.cluster")
	laminatest.RequireNoError(t, listener.Close())
	laminatest.RequireNoError(t, os.WriteFile(clusterFile, []byte("lamina:test@"+address), 0o600))
	server := exec.CommandContext(ctx, "fdbserver", "-C", clusterFile, "-p", address, "-d", directory, "-L", directory)
	laminatest.RequireNoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	laminatest.RequireNoError(t, exec.CommandContext(ctx, "fdbcli", "-C", clusterFile, "--exec", "configure new single memory").Run())
	database, err := fdb.OpenDatabase(clusterFile)
	laminatest.RequireNoError(t, err)
	return database
}

// The test is not parallel, because OpenDatabase is not safe for concurrent use.
func TestRestoreAdvancesTheVersionByTheAgeOfItsBackup(t *testing.T) {
	const day = 24 * time.Hour
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	database := startPrivateCluster(ctx, t)
	// runNode starts a node on a day, and waits for its clock sample. It returns the node's version in days.
	runNode := func(dayNumber time.Duration, expectsRestore, changesMetadata bool) kv.Version {
		t.Helper()
		now := func() time.Time { return time.Now().Add(dayNumber * day) }
		store := fdb.NewStore(database, nil, fdb.WallClock{MachineName: "a", Now: now}, slog.New(slog.DiscardHandler))
		defer store.Close()
		start, err := store.GetReadVersion(ctx)
		laminatest.RequireNoError(t, err)
		restoreVersion, err := store.GetPendingRestore(ctx)
		laminatest.RequireNoError(t, err)
		laminatest.RequireEqual(t, "a restore is pending", restoreVersion != 0, expectsRestore)
		laminatest.RequireNoError(t, kv.RunTransaction(ctx, store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			transaction.Request.ChangesMetadata = changesMetadata
			return nil
		}))
		for sampleVersion := kv.Version(0); sampleVersion < start.Version; time.Sleep(10 * time.Millisecond) {
			samples, err := store.Get(ctx, getReadVersion(t, store).Version, [][]byte{[]byte("\xfewa")})
			laminatest.RequireNoError(t, err)
			if samples[0] != nil {
				sampleVersion = kv.Versionstamp(samples[0][1:]).Version()
			}
		}
		return start.Version / kv.Version(day.Microseconds())
	}
	laminatest.RequireEqual(t, "days of an empty cluster", runNode(0, false, true), 0)
	laminatest.RequireEqual(t, "days after a restart", runNode(10, false, false), 0)

	// This is the last write of fdbrestore.
	_, err := database.Transact(func(transaction foundationdb.Transaction) (any, error) {
		transaction.SetVersionstampedValue(foundationdb.Key("\xff/metadataVersion"), make([]byte, kv.VersionstampSize+4))
		return nil, nil
	})
	laminatest.RequireNoError(t, err)
	laminatest.RequireEqual(t, "days after the restore of a backup of day 10", runNode(13, true, false), 7)
	laminatest.RequireEqual(t, "days after a later start", runNode(20, true, true), 7)
	laminatest.RequireEqual(t, "days after the restore's completion", runNode(30, false, false), 7)
}
