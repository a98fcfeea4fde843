package store_test

import (
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// loseRangeMoves recovers from a voter that has missed two splits, and the replacement of each of replaced.
func loseRangeMoves(t *testing.T, cluster *storetest.Cluster, keys []string, replaced []*storetest.Machine) {
	survivor := cluster.Machines[2]
	survivor.Crash()
	if err := cluster.Admin.SplitAt(t.Context(), [][]byte{[]byte(keys[0] + "-"), []byte(keys[1] + "-")}); err != nil {
		t.Fatal(err)
	}
	for _, machine := range replaced {
		cluster.AddMachineWithRoles(machine.Zone, machine.Roles)
		time.Sleep(5 * time.Second)
		drainUntilRemoved(t, cluster, machine.Name)
	}
	time.Sleep(idleFlushInterval)
	crashMachines(cluster.Machines)
	forceRecovery(t, cluster, survivor, true)
}

func expectOldAndNewKeys(t *testing.T, cluster *storetest.Cluster, keys []string) {
	t.Helper()
	waitUntilSettled(t, cluster)
	for _, key := range keys {
		writeKey(t, cluster.Admin, key+"-new")
		expectReadableKeys(t, cluster, key, key+"-new")
	}
	cluster.CompareReplicas()
}

func TestAcceptedDivergenceRestoresTheTopology(t *testing.T) {
	runLoadedCluster(t, storetest.Options{NodeCount: 9, StorageNodeCount: 6}, func(t *testing.T, cluster *storetest.Cluster, keys []string) {
		loseRangeMoves(t, cluster, keys, cluster.Machines[4:5])
		waitUntilSettled(t, cluster)
		drainUntilRemoved(t, cluster, cluster.Machines[5].Name)
		expectOldAndNewKeys(t, cluster, keys)
	})
}

func TestRetainedRowsSurviveADiskError(t *testing.T) {
	runLoadedCluster(t, storetest.Options{NodeCount: 6, StorageNodeCount: 3}, func(t *testing.T, cluster *storetest.Cluster, keys []string) {
		loseRangeMoves(t, cluster, keys, cluster.Machines[3:6])
		time.Sleep(time.Minute)
		keeper := cluster.Machines[6]
		var hasFailed atomic.Bool
		keeper.Disk.InjectErrors(func(operation storetest.Operation, name string) bool {
			return operation == storetest.OperationSync && path.Ext(name) == ".sst" && !hasFailed.Swap(true)
		})
		time.Sleep(wire.FlushInterval + 10*time.Second)
		if !hasFailed.Load() {
			t.Fatal("no flush has failed")
		}
		if _, err := locator.CallLeader(t.Context(), cluster.Admin.Locator, wire.AcceptOutdated, wire.AcceptRequest{NodeName: keeper.Name, IsConfirmed: true}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Second)
		expectReadableKeys(t, cluster, keys...)
	})
}

func TestRangesThatLostRecordsMovedFromAllReplicasCanBeAccepted(t *testing.T) {
	runLoadedCluster(t, storetest.Options{NodeCount: 6, StorageNodeCount: 3}, func(t *testing.T, cluster *storetest.Cluster, keys []string) {
		loseRangeMoves(t, cluster, keys, cluster.Machines[3:6])
		time.Sleep(time.Minute)
		if cluster.GetStatus().UnavailableRangeCount == 0 {
			t.Fatal("the former replicas still have every range")
		}
		for _, machine := range []*storetest.Machine{cluster.Machines[3], cluster.Machines[6]} {
			_, err := locator.CallLeader(t.Context(), cluster.Admin.Locator, wire.AcceptOutdated, wire.AcceptRequest{NodeName: machine.Name, IsConfirmed: true})
			if isRefused := rpc.GetStatus(err) == rpc.StatusRefused; isRefused != (machine == cluster.Machines[3]) {
				t.Fatalf("accepting %s returned %v, expected a refusal only for the node without the rows", machine.Name, err)
			}
		}
		expectOldAndNewKeys(t, cluster, keys)
	})
}
