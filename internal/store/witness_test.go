package store_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

var witnessLayout = storetest.Options{NodeCount: 6, RegionCount: 3, ReplicaCounts: []int{2, 2, 0}}

func TestWitnessHasTheWritesThatAReturningRegionHasMissed(t *testing.T) {
	runClusterWithOptions(t, witnessLayout, func(t *testing.T, cluster *storetest.Cluster) {
		waitUntilSettled(t, cluster)
		absent := listMachinesIn(cluster, storetest.GetRegion(0))
		setMachinesIsolated(cluster, absent, true)
		writeKey(t, cluster.Admin, "missed")
		time.Sleep(3 * wire.FlushInterval)
		destroyMachines(cluster, listMachinesIn(cluster, storetest.GetRegion(1)))
		setMachinesIsolated(cluster, absent, false)
		waitForStatus(t, cluster, "the returned region is current", func(status wire.ClusterStatus) bool {
			return status.UnavailableRangeCount+status.UnknownRangeCount == 0
		})
		expectKey(t, cluster.Admin, "missed", true)
	})
}

// The writes exceed the size of a disk, and overwrite one key.
func TestWritesContinueBesideAWitnessAfterTheLogHasFilled(t *testing.T) {
	const valueBytes = 50_000
	options := witnessLayout
	options.DiskBytes = 40 << 20
	runClusterWithOptions(t, options, func(t *testing.T, cluster *storetest.Cluster) {
		waitUntilSettled(t, cluster)
		destroyMachines(cluster, listMachinesIn(cluster, storetest.GetRegion(0)))
		source, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
		for index := range 3 * options.DiskBytes / valueBytes / 2 {
			_, _ = source.Read(value)
			err := runTransaction(t, cluster.Admin, func(_ context.Context, transaction *kv.Transaction) error {
				transaction.Write(kv.Set([]byte("overwritten"), value))
				return nil
			})
			if err != nil {
				t.Fatalf("write %d: %v; the problems are %q", index, err, cluster.GetStatus().Problems)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}
