//go:build fdb

package fdb_test

import (
	"context"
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
func TestRestoreIsPendingUntilTheNextMetadataChange(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	database := startPrivateCluster(ctx, t)
	store := fdb.NewCommandStore(database, nil)
	defer store.Close()
	getRestoreVersion := func() kv.Version {
		for {
			version, err := store.PrepareRestoredData(ctx)
			if err == nil {
				return version
			}
			laminatest.RequireNoError(t, ctx.Err())
		}
	}
	changeMetadata := func() {
		laminatest.RequireNoError(t, kv.RunTransaction(ctx, store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			transaction.Request.ChangesMetadata = true
			return nil
		}))
	}
	laminatest.RequireEqual(t, "restore version of an empty cluster", getRestoreVersion(), 0)
	changeMetadata()
	laminatest.RequireEqual(t, "restore version after a metadata change", getRestoreVersion(), 0)

	// This is the last write of fdbrestore.
	_, err := database.Transact(func(transaction foundationdb.Transaction) (any, error) {
		transaction.SetVersionstampedValue(foundationdb.Key("\xff/metadataVersion"), make([]byte, kv.VersionstampSize+4))
		return nil, nil
	})
	laminatest.RequireNoError(t, err)
	restoreVersion := getRestoreVersion()
	laminatest.RequireEqual(t, "a restore is pending", restoreVersion != 0, true)
	laminatest.RequireEqual(t, "restore version of a second call", getRestoreVersion(), restoreVersion)
	const versionsPerYear = 365 * 24 * 3600 * 1_000_000
	laminatest.RequireEqual(t, "years of versions after the restore", (getReadVersion(t, store).Version-restoreVersion)/versionsPerYear, 10)
	changeMetadata()
	laminatest.RequireEqual(t, "restore version after its completion", getRestoreVersion(), 0)
}
