package store_test

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestColdStartAfterEverySeedWasReplaced(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		oldSeeds := cluster.Seeds
		for _, machine := range cluster.Machines {
			cluster.CreateMachine(machine.Zone, machine.Roles)
		}
		newSeeds, added := cluster.Seeds[3:], cluster.Machines[3:]
		cluster.Seeds = oldSeeds
		startMachines(added)
		time.Sleep(time.Second)
		for _, machine := range cluster.Machines[:3] {
			drainUntilRemoved(t, cluster, machine.Name)
			machine.Shutdown()
		}

		crashMachines(added)
		cluster.Seeds = newSeeds
		startMachines(added)
		expectKey(t, cluster.Connect("client", ""), "first", true)
	})
}

func TestColdStartWithSeedsThatNeverVoted(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		for _, machine := range cluster.Machines {
			cluster.AddMachineWithRoles(machine.Zone, []wire.Role{wire.RoleStorage})
		}
		time.Sleep(time.Second)

		crashMachines(cluster.Machines)
		cluster.Seeds = cluster.Seeds[3:]
		startMachines(cluster.Machines)
		expectKey(t, cluster.Connect("client", ""), "first", true)
	})
}
