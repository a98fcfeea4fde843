package store_test

import (
	"errors"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

func TestEmptySeedsOfARunningMinorityRefuseInitialization(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, cluster *storetest.Cluster) {
		replaceDisks(cluster.Machines[:3]...)
		time.Sleep(2 * time.Second)
		if err := store.Initialize(t.Context(), cluster.Admin.Transport, cluster.Seeds[:3]); !errors.Is(err, store.ErrInitialized) {
			t.Errorf("error %v; expected ErrInitialized", err)
		}
	})
}

func TestSecondClusterAdoptsNoNodeOrClientOfTheFirst(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, cluster *storetest.Cluster) {
		crashMachines(cluster.Machines)
		seeds, others := cluster.Machines[:3], cluster.Machines[3:]
		var volumes []*storetest.Disk
		for _, machine := range seeds {
			volumes = append(volumes, machine.Disk)
		}
		replaceDisks(seeds...)
		secondClient := cluster.Connect("second", "")
		if err := store.Initialize(t.Context(), secondClient.Transport, cluster.Seeds[:3]); err != nil {
			t.Fatal(err)
		}
		writeKey(t, secondClient, "second")
		startMachines(others)
		time.Sleep(5 * time.Second)
		if nodeCount := len(secondClient.ListNodes()); nodeCount != len(seeds) {
			t.Errorf("the second cluster has %d nodes; expected %d", nodeCount, len(seeds))
		}
		if isFound, err := findKey(t, cluster.Admin, "first"); err == nil {
			t.Errorf("the second cluster answered a client of the first, with isFound=%t", isFound)
		}

		crashMachines(seeds)
		for index, machine := range seeds {
			machine.Disk = volumes[index]
		}
		startMachines(seeds)
		expectKey(t, cluster.Admin, "first", true)
		waitUntilSettled(t, cluster)
	})
}
