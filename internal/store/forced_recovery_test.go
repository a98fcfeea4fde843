package store_test

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/sequencer"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// forceRecovery deletes the sequencer state of every stopped machine but
// survivor, recovers from survivor, and restarts the machines and Cluster.Admin.
func forceRecovery(t *testing.T, cluster *storetest.Cluster, survivor *storetest.Machine, acceptsDivergedStorage bool) {
	t.Helper()
	directory := storetest.GetRoleDirectory(wire.RoleSequencer)
	_, err := sequencer.ForceRecovery(survivor.Disk, directory, sequencer.RecoveryOptions{
		NodeName: survivor.Name, Now: time.Now().Add(time.Second), AcceptsDivergedStorage: acceptsDivergedStorage,
	})
	for _, machine := range cluster.Machines {
		if machine != survivor {
			err = errors.Join(err, machine.Disk.RemoveAll(directory))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	startMachines(cluster.Machines)
	cluster.Admin = cluster.Connect("admin", "")
}

// loseCommit stops the cluster when the other machines have flushed the key "lost" and survivor has not seen it.
func loseCommit(t *testing.T, cluster *storetest.Cluster, survivor *storetest.Machine) {
	cluster.Network.SetIsolated(survivor.Name, true)
	writeKey(t, cluster.Admin, "lost")
	time.Sleep(wire.FlushInterval + time.Second)
	crashMachines(cluster.Machines)
	cluster.Network.Heal()
}

func expectFullRecovery(t *testing.T, cluster *storetest.Cluster) {
	t.Helper()
	expectKey(t, cluster.Admin, "first", true)
	writeKey(t, cluster.Admin, "new")
	for startTime := time.Now(); !cluster.GetStatus().IsHealthy; time.Sleep(time.Second) {
		if time.Since(startTime) > time.Minute {
			t.Fatalf("the cluster stays unhealthy: %v", cluster.GetStatus().Problems)
		}
	}
	expectKey(t, cluster.Admin, "new", true)
	cluster.CompareReplicas()
}

func TestForcedRecoveryRebuildsTheClusterFromOneOfThreeNodes(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		writeKey(t, cluster.Admin, "unflushed")
		time.Sleep(10 * time.Millisecond)
		crashMachines(cluster.Machines)
		cluster.Machines[0].WipeDisk()
		cluster.Machines[1].WipeDisk()
		startMachines(cluster.Machines)
		if _, err := findKey(t, cluster.Admin, "first"); !errors.Is(err, kv.ErrUnavailable) {
			t.Fatalf("error %v before the recovery; expected ErrUnavailable", err)
		}
		crashMachines(cluster.Machines)
		forceRecovery(t, cluster, cluster.Machines[2], false)
		expectFullRecovery(t, cluster)
		expectKey(t, cluster.Admin, "unflushed", true)
	})
}

func TestStorageWithALostCommitAnswersNothingAfterForcedRecovery(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		diverged, survivor := cluster.Machines[:2], cluster.Machines[2]
		loseCommit(t, cluster, survivor)
		forceRecovery(t, cluster, survivor, false)
		for _, machine := range diverged {
			expectKey(t, cluster.Connect("client", machine.Zone), "lost", false)
		}
		for _, machine := range diverged {
			time.Sleep(5 * time.Second)
			machine.Crash()
			machine.WipeDisk()
			machine.Start()
		}
		expectFullRecovery(t, cluster)
		expectKey(t, cluster.Admin, "lost", false)
	})
}

func TestOnlyARecoveryThatAcceptsDivergedStorageRevertsRanges(t *testing.T) {
	for _, acceptsDivergedStorage := range []bool{false, true} {
		t.Run(strconv.FormatBool(acceptsDivergedStorage), func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
				before, err := cluster.Admin.GetReadVersion(t.Context())
				laminatest.RequireNoError(t, err)
				crashMachines(cluster.Machines)
				forceRecovery(t, cluster, cluster.Machines[2], acceptsDivergedStorage)
				expectFullRecovery(t, cluster)
				after, err := cluster.Admin.GetReadVersion(t.Context())
				laminatest.RequireNoError(t, err)
				err = kv.CheckNoReversion(t.Context(), kv.NewTransaction(cluster.Admin, after), before.Version)
				if errors.Is(err, kv.ErrRangesReverted) != acceptsDivergedStorage {
					t.Errorf("CheckNoReversion returned %v, and acceptsDivergedStorage is %v", err, acceptsDivergedStorage)
				}
			})
		})
	}
}

func TestForcedRecoveryCanAcceptDivergedStorage(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, cluster *storetest.Cluster) {
		survivor := cluster.Machines[4] // a voter with no replica
		loseCommit(t, cluster, survivor)
		forceRecovery(t, cluster, survivor, false)
		if isFound, err := findKey(t, cluster.Admin, "first"); err == nil {
			t.Fatalf("key exists: %t; expected an error, since every replica has diverged", isFound)
		}
		crashMachines(cluster.Machines)
		forceRecovery(t, cluster, survivor, true)
		expectFullRecovery(t, cluster)
	})
}

func TestLostBatchIsSkippedOnlyIfTheRecoveryAcceptsIt(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		holders, survivor := cluster.Machines[:2], cluster.Machines[2]
		cluster.Network.Block("admin", survivor.Name)
		writeKey(t, cluster.Admin, "lost")
		cluster.Network.Heal()
		time.Sleep(10 * time.Millisecond)
		crashMachines(cluster.Machines)
		for _, machine := range holders {
			machine.WipeDisk()
		}
		forceRecovery(t, cluster, survivor, false)
		if isFound, err := findKey(t, cluster.Admin, "lost"); err == nil {
			t.Fatalf("key exists: %t; expected an error, since its batch is lost", isFound)
		}
		crashMachines(cluster.Machines)
		forceRecovery(t, cluster, survivor, true)
		expectFullRecovery(t, cluster)
		expectKey(t, cluster.Admin, "lost", false)
	})
}
