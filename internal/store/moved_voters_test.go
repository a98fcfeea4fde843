package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// moveMachines crashes machines, and starts them again with port in their addresses.
func moveMachines(cluster *storetest.Cluster, machines []*storetest.Machine, port int) {
	crashMachines(machines)
	cluster.Seeds = slices.Clone(cluster.Seeds)
	for _, machine := range machines {
		machine.SetAddress(fmt.Sprintf("%s:%d", machine.Name, port))
		cluster.Seeds[slices.Index(cluster.Machines, machine)] = machine.Address
	}
	for _, machine := range machines {
		machine.Start()
	}
}

// The leader keeps running, so it appends records that the others lack, and only it can campaign.
func TestMajorityOfVotersCanChangeTheirAddressesTogether(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount, " voters"), func(t *testing.T) {
			runCluster(t, nodeCount, func(t *testing.T, cluster *storetest.Cluster) {
				for round, movesLeader := range []bool{false, true, false} {
					remaining := cluster.FindLeader()
					if movesLeader {
						remaining = cluster.Machines[(slices.Index(cluster.Machines, remaining)+1)%nodeCount]
					}
					moved := slices.DeleteFunc(slices.Clone(cluster.Machines), func(machine *storetest.Machine) bool { return machine == remaining })
					moveMachines(cluster, moved, 7100+round)
					waitForStatus(t, cluster, "the moved nodes have joined", func(wire.ClusterStatus) bool {
						return !slices.ContainsFunc(moved, func(machine *storetest.Machine) bool { return !machine.IsReady() })
					})
					writeKey(t, cluster.Admin, fmt.Sprint("round-", round))
					expectKey(t, cluster.Connect(fmt.Sprint("client-", round), remaining.Zone), "first", true)
				}
			})
		})
	}
}

func TestTwoVotersCanChangeTheirAddressesTogether(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		for round, movedIndexes := range [][]int{{0, 2}, {1, 2}} {
			cluster.Seeds = slices.Clone(cluster.Seeds)
			for _, index := range movedIndexes {
				machine := cluster.Machines[index]
				machine.Crash()
				machine.SetAddress(fmt.Sprintf("%s:%d", machine.Name, 7100+round))
				cluster.Seeds[index] = machine.Address
			}
			for _, index := range movedIndexes {
				cluster.Machines[index].Start()
			}
			time.Sleep(30 * time.Second)
			expectKey(t, cluster.Connect(fmt.Sprint("client-", round), cluster.Machines[0].Zone), "first", true)
		}
	})
}
