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

// The first start records an address at which the node cannot register.
func TestDirectoryWithoutGenerationJoinsAfterAWrongAddress(t *testing.T) {
	for name, resetGeneration := range map[string]func(*storetest.Machine) error{
		"relocated": func(machine *storetest.Machine) error {
			machine.ClusterID = "relocated" // the simulated network has no TLS to compare cluster ids
			return store.Relocate(machine.Disk, dataDirectory, machine.ClusterID)
		},
		"address file deleted": func(machine *storetest.Machine) error {
			return machine.Disk.RemoveAll(dataDirectory + "/addresses.json")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
				addNonVoter(t, cluster)
				machine := cluster.Machines[3]
				for range 2 {
					restartAndWait(t, cluster, machine)
				}
				machine.Shutdown()
				laminatest.RequireNoError(t, resetGeneration(machine))
				cluster.Network.BlockDials(machine.Host)
				moveMachines(cluster, []*storetest.Machine{machine}, 7100)
				time.Sleep(10 * time.Second)
				if machine.IsReady() {
					t.Fatal("the node has joined, expected the leader not to reach its address")
				}
				machine.Shutdown()
				cluster.Network.Heal()
				machine.Address = machine.Name + ":7200"
				machine.Start()
				waitForStatus(t, cluster, "the node has joined", func(wire.ClusterStatus) bool { return machine.IsReady() })
			})
		})
	}
}
