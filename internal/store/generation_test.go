package store_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// generationTimeout exceeds the interval at which a running node raises its directory's generation.
const generationTimeout = 65 * time.Second

func findFollower(cluster *storetest.Cluster) *storetest.Machine {
	return cluster.Machines[(slices.Index(cluster.Machines, cluster.FindLeader())+1)%3]
}

func restartAndWait(t *testing.T, cluster *storetest.Cluster, machine *storetest.Machine) {
	t.Helper()
	machine.Shutdown()
	machine.Start()
	waitForStatus(t, cluster, machine.Name+" has joined", func(wire.ClusterStatus) bool { return machine.IsReady() })
}

func TestOutdatedCopyReplacesNoNodeOfTheOriginal(t *testing.T) {
	for name, runOriginal := range map[string]func(*testing.T, *storetest.Cluster) *storetest.Machine{
		"a restarted leader": func(t *testing.T, original *storetest.Cluster) *storetest.Machine {
			for _, machine := range original.Machines[:3] {
				restartAndWait(t, original, machine)
			}
			return original.FindLeader()
		},
		"a restarted non-voter": func(t *testing.T, original *storetest.Cluster) *storetest.Machine {
			restartAndWait(t, original, original.Machines[3])
			return original.Machines[3]
		},
		"a follower that kept running": func(_ *testing.T, original *storetest.Cluster) *storetest.Machine {
			time.Sleep(generationTimeout)
			return findFollower(original)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, original *storetest.Cluster) {
				addNonVoter(t, original)
				copied := copyCluster(original)
				for i := range copied.configs {
					copied.configs[i].Seeds = original.Seeds
				}
				machine := runOriginal(t, original)
				machine.Crash()
				index := slices.Index(original.Machines, machine)
				for range 2 { // a supervisor restarts the copy
					t.Logf("starting the copy: error %v", copied.startNodes(t))
					if _, err := findKey(t, copied.connect(t), "first"); err == nil {
						t.Fatal("a client of the copy read a key, which only the original can serve")
					}
					closeNode := copied.closeFunctions[index]
					copied.closeFunctions[index] = nil
					if err := closeNode(); !errors.Is(err, store.ErrOutdatedCopy) {
						t.Errorf("the copy of %s stopped with error %v, expected ErrOutdatedCopy", machine.Name, err)
					}
					copied.stopNodes()
				}
				restartAndWait(t, original, machine)
			})
		})
	}
}

func TestNodeMovesAfterItsGenerationCouldNotBeWritten(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		machine := findFollower(cluster)
		for deadline := time.Now().Add(generationTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			machine.Disk.SetFreeBytes(0)
		}
		machine.Crash()
		machine.Disk.SetFreeBytes(storetest.DefaultFreeBytes)
		moveMachines(cluster, []*storetest.Machine{machine}, 7100)
		waitForStatus(t, cluster, "the moved node has joined", func(wire.ClusterStatus) bool { return machine.IsReady() })
	})
}

func TestOlderDirectoryMovesOnceItsAddressFileIsDeleted(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		machine := findFollower(cluster)
		snapshot := machine.Disk.CloneAfterPowerLoss(nil)
		restartAndWait(t, cluster, machine)
		machine.Crash()
		machine.Disk = snapshot
		laminatest.RequireNoError(t, snapshot.RemoveAll(dataDirectory+"/addresses.json"))
		moveMachines(cluster, []*storetest.Machine{machine}, 7100)
		waitForStatus(t, cluster, "the moved node has joined", func(wire.ClusterStatus) bool { return machine.IsReady() })
	})
}
