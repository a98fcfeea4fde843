package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// The largest tolerated count of nodes is down, and no node can replace their votes. A node
// that restarts then may have lost commits, so the cluster waits until the others return.
func TestRestartWhileAMinorityOfVotersIsDownWaitsForTheirReturn(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		for _, fault := range []string{"crash", "isolation"} {
			t.Run(fmt.Sprintf("%d nodes/%s", nodeCount, fault), func(t *testing.T) {
				runCluster(t, nodeCount, func(t *testing.T, cluster *storetest.Cluster) {
					running, down := cluster.Machines[:nodeCount/2+1], cluster.Machines[nodeCount/2+1:]
					if fault == "crash" {
						crashMachines(down)
						time.Sleep(8 * time.Second)
					} else {
						for _, machine := range down {
							cluster.Network.SetIsolated(machine.Name, true)
						}
						time.Sleep(35 * time.Second)
					}
					writeKey(t, cluster.Admin, "second")
					running[0].Crash()
					running[0].Start()
					if isFound, err := findKey(t, cluster.Admin, "second"); err == nil {
						t.Fatalf("a read succeeded although a restarted voter completes the majority; the key exists: %t", isFound)
					}
					cluster.Network.Heal()
					startMachines(down)
					expectKey(t, cluster.Admin, "second", true)
					time.Sleep(10 * time.Second)
					if status := cluster.GetStatus(); status.ActiveVoterCount != nodeCount {
						t.Errorf("%d voters are active after all nodes returned, expected %d", status.ActiveVoterCount, nodeCount)
					}
				})
			})
		}
	}
}

func TestRolledBackVoterAndReturningVoterFormNoMajority(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		current, rolledBack, returning := cluster.Machines[0], cluster.Machines[1], cluster.Machines[2]
		oldDisk := rolledBack.Disk.CloneAfterPowerLoss(nil)
		returning.Crash()
		time.Sleep(8 * time.Second)
		writeKey(t, cluster.Admin, "second")
		crashMachines([]*storetest.Machine{current, rolledBack})
		rolledBack.Disk = oldDisk
		startMachines([]*storetest.Machine{rolledBack, returning})
		if isFound, err := findKey(t, cluster.Admin, "second"); err == nil {
			t.Fatalf("a read succeeded without the only current disk; the key exists: %t", isFound)
		}
		current.Start()
		expectKey(t, cluster.Admin, "second", true)
	})
}
