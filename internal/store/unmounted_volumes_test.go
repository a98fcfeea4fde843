package store_test

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Three nodes are rebuilt in turn under their mount points, and then all return to their volumes at once.
func TestOutdatedVolumesOfAllReplicasAnswerNoRead(t *testing.T) {
	for name, options := range map[string]storetest.Options{"all roles": {NodeCount: 3}, "storage role": threeStorageNodes} {
		t.Run(name, func(t *testing.T) {
			runLoadedCluster(t, options, func(t *testing.T, cluster *storetest.Cluster, keys []string) {
				machines := cluster.Machines[len(cluster.Machines)-3:]
				otherDisks := make([]*storetest.Disk, len(machines))
				for index, machine := range machines {
					machine.Crash()
					otherDisks[index] = machine.Disk
					replaceDisks(machine)
					time.Sleep(5 * time.Second)
					waitUntilSettled(t, cluster)
				}
				writeKey(t, cluster.Admin, "new")
				time.Sleep(2 * idleFlushInterval)
				swapDisks := func() {
					crashMachines(machines)
					for index, machine := range machines {
						machine.Disk, otherDisks[index] = otherDisks[index], machine.Disk
					}
					startMachines(machines)
					time.Sleep(10 * time.Second)
				}

				swapDisks()
				if isFound, err := findKey(t, cluster.Connect("client", ""), "new"); err == nil && !isFound {
					t.Error("an acknowledged key is absent, expected it or an error")
				}
				swapDisks()
				expectReadableKeys(t, cluster, append(keys, "new")...)
			})
		})
	}
}

// Nodes on outdated directories skip to the newest version and flush it, without the rows of any range.
func TestOutdatedDirectoriesOfAllReplicasKeepTheCommitLog(t *testing.T) {
	runLoadedCluster(t, threeStorageNodes, func(t *testing.T, cluster *storetest.Cluster, keys []string) {
		machines := cluster.Machines[3:]
		var otherDisks []*storetest.Disk
		for _, machine := range machines {
			otherDisks = append(otherDisks, machine.Disk.CloneAfterPowerLoss(nil))
		}
		cloneVersion := cluster.GetStatus().Version
		writeKey(t, cluster.Admin, "new")
		waitForStatus(t, cluster, "the trim version passes the clones", func(status wire.ClusterStatus) bool { return status.TrimVersion > cloneVersion })
		for _, duration := range []time.Duration{longOutage, idleFlushInterval} {
			crashMachines(machines)
			for index, machine := range machines {
				machine.Disk, otherDisks[index] = otherDisks[index], machine.Disk
			}
			startMachines(machines)
			time.Sleep(duration)
		}
		expectReadableKeys(t, cluster, append(keys, "new")...)
	})
}
