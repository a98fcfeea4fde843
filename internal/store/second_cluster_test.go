package store_test

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// The voters start on unmounted volumes and get a restore's cluster, while the nodes with the rows keep running.
func TestRunningNodesIgnoreASecondClusterAtTheirVotersAddresses(t *testing.T) {
	options := storetest.Options{NodeCount: 6, StorageNodeCount: 3}
	runLoadedCluster(t, options, func(t *testing.T, cluster *storetest.Cluster, keys []string) {
		voters, storageMachines := cluster.Machines[:3], cluster.Machines[3:]
		voterRoles, formerLeader := voters[0].Roles, cluster.FindLeader()
		crashMachines(voters)
		var volumes []*storetest.Disk
		var addresses []string
		for _, machine := range voters {
			volumes, machine.Roles = append(volumes, machine.Disk), append(voterRoles[:2:2], storageMachines[0].Roles...)
			if machine != formerLeader {
				addresses = append(addresses, machine.Address)
			}
		}
		setIsolated := func(isIsolated bool) {
			for _, machine := range storageMachines {
				cluster.Network.SetIsolated(machine.Host, isIsolated)
			}
		}
		setIsolated(true)
		replaceDisks(voters...)
		secondClient := cluster.Connect("second", "")
		const firstVersion kv.Version = 1 << 40
		if err := store.InitializeAbove(t.Context(), secondClient.Transport, append(addresses, formerLeader.Address), firstVersion); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Minute) // trims the second order
		if _, err := findKey(t, secondClient, "second"); err != nil {
			t.Fatal(err)
		}
		setIsolated(false)
		time.Sleep(time.Minute)

		crashMachines(voters)
		for index, machine := range voters {
			machine.Disk, machine.Roles = volumes[index], voterRoles
		}
		startMachines(voters)
		time.Sleep(10 * time.Second)
		expectReadableKeys(t, cluster, keys...)
	})
}
