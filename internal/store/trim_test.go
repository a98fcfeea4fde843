package store_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// longAbsence exceeds the shortest default rebuild delay, and the time for which the commit log is kept after it.
const longAbsence = 4 * time.Minute

var threeStorageNodes = storetest.Options{NodeCount: 6, StorageNodeCount: 3}

// Two replicas are absent with intact disks. Only the disk of the last current one is lost.
func TestTrimmingLeavesEachWriteOnTwoDisks(t *testing.T) {
	runLoadedCluster(t, threeStorageNodes, func(t *testing.T, cluster *storetest.Cluster, keys []string) {
		absent, last := cluster.Machines[3:5], cluster.Machines[5]
		crashMachines(absent)
		time.Sleep(longAbsence)
		replaceDisks(last)
		startMachines(absent)
		time.Sleep(time.Minute)
		expectReadableKeys(t, cluster, keys...)
	})
}

// All replicas are down with intact disks. Other storage nodes lose their disks one at a time, minutes apart.
func TestAbsentReplicasDependOnNoOtherStorageNode(t *testing.T) {
	runLoadedCluster(t, threeStorageNodes, func(t *testing.T, cluster *storetest.Cluster, keys []string) {
		absent := slices.Clone(cluster.Machines[3:])
		crashMachines(absent)
		time.Sleep(5 * time.Second)
		for index := range 2 {
			cluster.AddMachineWithRoles(storetest.GetZone(index), []wire.Role{wire.RoleStorage})
		}
		time.Sleep(longAbsence)
		for _, machine := range cluster.Machines[6:] {
			replaceDisks(machine)
			time.Sleep(longAbsence)
		}
		startMachines(absent)
		time.Sleep(time.Minute)
		expectReadableKeys(t, cluster, keys...)
	})
}

// The storage nodes restart 150 ms apart without their volumes, and later with them.
// No volume is lost, and no write is made meanwhile. Depending on the phase of placement's rounds, an early node can
// rebuild a range from a late one. Only its temporary disk then has that range, which the runbook's steps recover.
func TestStorageNodesReturnFromUnmountedVolumes(t *testing.T) {
	runLoadedCluster(t, storetest.Options{NodeCount: 9, StorageNodeCount: 6}, func(t *testing.T, cluster *storetest.Cluster, keys []string) {
		time.Sleep(longOutage) // an empty disk can no longer replay the order from its start
		machines := cluster.Machines[3:]
		var volumes []*storetest.Disk
		for _, machine := range machines {
			machine.Shutdown()
			volumes = append(volumes, machine.Disk)
			machine.WipeDisk()
			_ = machine.TryStart() // a refusal is a correct outcome
			time.Sleep(150 * time.Millisecond)
		}
		rebuiltKeys := listKeysReadableAfter(t, cluster, longAbsence, keys)
		if len(rebuiltKeys) == len(keys) {
			t.Fatal("every key is readable without the volumes, so the test checks none of them")
		}
		swapDisks := func(begin, end int) {
			crashMachines(machines[begin:end])
			for index := begin; index < end; index++ {
				machines[index].Disk, volumes[index] = volumes[index], machines[index].Disk
			}
			startMachines(machines[begin:end])
			listKeysReadableAfter(t, cluster, time.Minute, keys)
		}
		swapDisks(0, len(machines))
		isRebuilt := func(key string) bool { return slices.Contains(rebuiltKeys, key) }
		expectReadableKeys(t, cluster, slices.DeleteFunc(slices.Clone(keys), isRebuilt)...)
		for index, machine := range machines {
			isListed := func(status wire.RangeStatus) bool { return slices.Contains(status.Replicas, machine.Name) }
			if slices.ContainsFunc(cluster.GetStatus().UnavailableRanges, isListed) {
				swapDisks(index, index+1)
				swapDisks(index, index+1)
			}
		}
		expectReadableKeys(t, cluster, keys...)
	})
}

// listKeysReadableAfter returns after duration, with the keys whose reads succeeded in its last second.
// It fails the test if one of keys reads as absent.
func listKeysReadableAfter(t *testing.T, cluster *storetest.Cluster, duration time.Duration, keys []string) []string {
	time.Sleep(duration - time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	at, err := cluster.Admin.GetReadVersion(ctx)
	if err != nil {
		t.Fatal(err)
	}
	readable := make([]string, len(keys))
	var readers sync.WaitGroup
	for index, key := range keys {
		readers.Go(func() {
			if values, err := cluster.Admin.Get(ctx, at.Version, [][]byte{[]byte(key)}); err == nil && values[0] == nil {
				t.Errorf("the acknowledged key %q is absent", key)
			} else if err == nil {
				readable[index] = key
			}
		})
	}
	readers.Wait()
	<-ctx.Done()
	return slices.DeleteFunc(readable, func(key string) bool { return key == "" })
}

// The two replicas are up, but on empty disks, when the removed third one returns.
func TestRemovedReplicaKeepsItsRowsWhileNoOtherNodeHasThem(t *testing.T) {
	runLoadedCluster(t, threeStorageNodes, func(t *testing.T, cluster *storetest.Cluster, keys []string) {
		removed := cluster.Machines[3]
		value := writeRandomValues(t, cluster.Admin, keys[:1], 200)[keys[0]]
		time.Sleep(idleFlushInterval)
		removed.Shutdown()
		tablePath, _ := findValueOnDisk(t, removed, value)
		time.Sleep(longAbsence)
		replaceDisks(cluster.Machines[4:]...)
		time.Sleep(10 * time.Second)
		removed.Start()
		time.Sleep(10 * time.Second)
		if len(listTablesWithContent(t, removed, value[100:132])) == 0 {
			t.Errorf("%s has erased %s, the last copy of %q; problems %q", removed.Name, tablePath, keys[0], cluster.GetStatus().Problems)
		}
	})
}

// Two replicas return after a long absence. Once the status is healthy, the storage nodes lose power, and one loses its disk.
func TestReplicaCountsAsCurrentOnlyOnceItsReplayIsFlushed(t *testing.T) {
	runLoadedCluster(t, storetest.Options{NodeCount: 8, StorageNodeCount: 3}, func(t *testing.T, cluster *storetest.Cluster, keys []string) {
		machines := cluster.Machines[5:]
		crashMachines(machines[:2])
		time.Sleep(longAbsence)
		startMachines(machines[:2])
		waitForStatus(t, cluster, "the cluster is healthy and tolerates two failures", func(status wire.ClusterStatus) bool {
			return status.IsHealthy && status.FailureTolerance == 2
		})
		crashMachines(machines)
		machines[2].WipeDisk()
		startMachines(machines)
		time.Sleep(time.Minute)
		expectReadableKeys(t, cluster, keys...)
	})
}
