package store_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestDrainWaitsWhileWritesDependOnTheNode(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, cluster *storetest.Cluster) {
		down, drained := cluster.Machines[1], cluster.Machines[2] // The two others share a zone.
		down.Crash()
		time.Sleep(5 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := locator.CallLeader(ctx, cluster.Admin.Locator, wire.Drain, drained.Name); err == nil || !strings.Contains(err.Error(), down.Name) {
			t.Errorf("the drain returned error %v; expected one that names %s", err, down.Name)
		}
		time.Sleep(time.Second)
		writeKey(t, cluster.Admin, "second")

		down.Start()
		drainUntilRemoved(t, cluster, drained.Name)
		expectKey(t, cluster.Admin, "second", true)
	})
}

func TestNodesKeepTheRolesThatTheClusterDependsOn(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, cluster *storetest.Cluster) {
		crashMachines(cluster.Machines)
		replicas := cluster.Machines[:3]
		for _, machine := range replicas {
			machine.Roles = []wire.Role{wire.RoleSequencer}
		}
		startMachines(cluster.Machines)
		expectKey(t, cluster.Admin, "first", true)

		restartAlone := func(machine *storetest.Machine, expected ...wire.Role) {
			t.Helper()
			waitUntilSettled(t, cluster)
			machine.Shutdown()
			machine.Roles = []wire.Role{wire.RoleSequencer}
			machine.Start()
			time.Sleep(time.Second)
			if roles := findNodeStatus(cluster.GetStatus(), machine.Name).Roles; !slices.Equal(roles, expected) {
				t.Fatalf("%s has the roles %v; expected %v", machine.Name, roles, expected)
			}
		}
		for _, machine := range replicas {
			restartAlone(machine, wire.RoleSequencer)
		}
		restartAlone(cluster.Machines[3], wire.RoleSequencer, wire.RoleLog, wire.RoleStorage) // one of the last three
		expectKey(t, cluster.Admin, "first", true)
	})
}

func TestNodeThatRefusesConnectionsDoesNotJoin(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		for _, machine := range cluster.Machines {
			cluster.CreateMachine(machine.Zone, machine.Roles).StartClone(false) // Nothing listens at its advertised address.
		}
		time.Sleep(5 * time.Second)
		if nodeCount := len(cluster.GetStatus().Nodes); nodeCount != 3 {
			t.Errorf("the cluster has %d nodes; expected 3", nodeCount)
		}
		cluster.Machines[0].Shutdown()
		writeKey(t, cluster.Admin, "second")
	})
}
