package store_test

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// The lost records move ranges to a new node and away from a drained one.
func TestAcceptedDivergenceRestoresTheTopology(t *testing.T) {
	runLoadedCluster(t, storetest.Options{NodeCount: 9, StorageNodeCount: 6}, func(t *testing.T, cluster *storetest.Cluster, keys []string) {
		survivor := cluster.Machines[2]
		survivor.Crash()
		if err := cluster.Admin.SplitAt(t.Context(), [][]byte{[]byte(keys[0] + "-"), []byte(keys[1] + "-")}); err != nil {
			t.Fatal(err)
		}
		cluster.AddMachine()
		drainUntilRemoved(t, cluster, cluster.Machines[4].Name)
		time.Sleep(idleFlushInterval)
		crashMachines(cluster.Machines)

		forceRecovery(t, cluster, survivor, true)
		waitUntilSettled(t, cluster)
		drainUntilRemoved(t, cluster, cluster.Machines[5].Name)
		waitUntilSettled(t, cluster)
		for _, key := range keys {
			writeKey(t, cluster.Admin, key+"-new")
			expectReadableKeys(t, cluster, key, key+"-new")
		}
		cluster.CompareReplicas()
	})
}
