package store_test

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestClusterRecoversFromNamesThatLedToOtherNodes(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, cluster *storetest.Cluster) {
		crashMachines(cluster.Machines)
		aliases := map[string]string{}
		for index, address := range cluster.Seeds {
			aliases[address] = cluster.Seeds[(index+3)%len(cluster.Seeds)]
		}
		cluster.Network.SetAliases(aliases)
		startMachines(cluster.Machines)
		time.Sleep(5 * time.Second)
		cluster.Network.SetAliases(nil)
		time.Sleep(5 * time.Second)
		expectKey(t, cluster.Admin, "first", true)
		waitUntilSettled(t, cluster)
	})
}

func TestSeedsMayBeOtherNamesOfNodes(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		crashMachines(cluster.Machines)
		startMachines(cluster.Machines)
		cluster.Network.SetAliases(map[string]string{"service:7000": cluster.Seeds[0]})
		cluster.Seeds = []string{"service:7000"}
		machine := cluster.AddMachine()
		cluster.Seeds = cluster.Seeds[:1]
		expectKey(t, cluster.Connect("client", machine.Zone), "first", true)
		waitForStatus(t, cluster, "the new node has joined", func(wire.ClusterStatus) bool { return machine.IsReady() })
	})
}

func TestSecondClusterAtAStorageNodesAddressAnswersNoRead(t *testing.T) {
	runClusterWithOptions(t, storetest.Options{NodeCount: 6, StorageNodeCount: 3}, func(t *testing.T, cluster *storetest.Cluster) {
		crashMachines(cluster.Machines[3:])
		self, host := cluster.Machines[5].Node, cluster.Network.NewHost("second")
		self.Name, self.Roles = "second", []wire.Role{wire.RoleSequencer, wire.RoleLog, wire.RoleStorage}
		node, err := store.Open(store.Config{
			Self: self, ClusterID: cluster.Machines[5].ClusterID, Listener: host.Listen(self.Address), Dial: host.Dial,
			FS: storetest.NewDisk(), Directory: dataDirectory, CacheBytes: 4 << 20, WallClock: time.Now, Logger: slog.New(slog.DiscardHandler),
		})
		laminatest.RequireNoError(t, err)
		defer node.Close()
		secondClient := store.Connect(cluster.Network.NewHost("second-client").Dial, []string{self.Address}, wire.Location{})
		defer secondClient.Close()
		at, err := cluster.Admin.GetReadVersion(t.Context())
		laminatest.RequireNoError(t, err)
		// The second cluster's node then has the versions at which the first cluster reads.
		laminatest.RequireNoError(t, secondClient.InitializeAndWait(t.Context(), []string{self.Address}, at.Version+kv.Version(time.Second/time.Microsecond)))
		writeKey(t, secondClient, "second")
		time.Sleep(3 * time.Second)

		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		at, err = cluster.Admin.GetReadVersion(ctx)
		laminatest.RequireNoError(t, err)
		if values, err := cluster.Admin.Get(ctx, at.Version, [][]byte{[]byte("first"), []byte("second")}); err == nil {
			t.Errorf("a read returned %q, although all replicas are down", values)
		}
	})
}

func TestCopyWithTheOriginalConfigurationLeadsNoClientToTheOriginal(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, original *storetest.Cluster) {
		copied := copyCluster(original)
		for i, machine := range original.Machines {
			copied.configs[i].Self.Address, copied.configs[i].Seeds = machine.Address, original.Seeds
		}
		laminatest.RequireNoError(t, copied.startNodes(t))
		if _, err := findKey(t, copied.connect(t), "first"); err == nil {
			t.Error("a client of the copy read a key, which only the original can serve")
		}
	})
}

func TestNodeThatHasRestartedOnAFullDiskCanMove(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		machine := cluster.Machines[0]
		machine.Shutdown()
		machine.Disk.SetFreeBytes(0)
		machine.Start()
		waitForStatus(t, cluster, "the node has joined", func(wire.ClusterStatus) bool { return machine.IsReady() })
		machine.Shutdown()
		machine.Disk.SetFreeBytes(1 << 30)
		machine.Address = machine.Name + ":7100"
		laminatest.RequireNoError(t, store.SetAddress(machine.Disk, dataDirectory, machine.Address, false))
		laminatest.RequireNoError(t, machine.TryStart())
	})
}

func TestMovedDirectoryReplacesItsNodeUnlessThatHasRunSince(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		machine := cluster.Machines[0]
		machine.Shutdown()
		outdated := machine.Disk.CloneAfterPowerLoss(nil)
		machine.Start()
		waitForStatus(t, cluster, "the node has joined", func(wire.ClusterStatus) bool { return machine.IsReady() })
		machine.Shutdown()
		current := machine.Disk
		startMoved := func(disk *storetest.Disk, allowsOutdated bool) error {
			machine.Disk, machine.Address = disk, machine.Name+":7100"
			laminatest.RequireNoError(t, store.SetAddress(disk, dataDirectory, machine.Address, allowsOutdated))
			err := machine.TryStart()
			if err == nil {
				waitForStatus(t, cluster, "the moved node has joined", func(wire.ClusterStatus) bool { return machine.IsReady() })
				machine.Shutdown()
			}
			return err
		}
		if err := startMoved(outdated, false); err == nil || !strings.Contains(err.Error(), "--allow-outdated") {
			t.Fatalf("error %v; expected a refusal that names --allow-outdated", err)
		}
		laminatest.RequireNoError(t, startMoved(current, false))
		laminatest.RequireNoError(t, startMoved(outdated, true))
	})
}
