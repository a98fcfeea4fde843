package store_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// A later release has raised Pebble's format, and the operator rolls back.
func TestNodeRefusesToStartOnANewerPebbleFormat(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		machine, directory := cluster.Machines[0], storetest.GetRoleDirectory(wire.RoleStorage)
		machine.Shutdown()
		names, err := machine.Disk.List(directory)
		if err != nil {
			t.Fatal(err)
		}
		marker := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "marker.format-version") })]
		if err := machine.Disk.Rename(directory+"/"+marker, directory+"/marker.format-version.000099.099"); err != nil {
			t.Fatal(err)
		}
		if err := machine.TryStart(); err == nil || !strings.Contains(err.Error(), "newer release") {
			t.Fatalf("the start returned %v, expected advice to run a newer release", err)
		}
	})
}

func TestAllReplicasRecoverFromALongPeriodOfReadErrors(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		for _, machine := range cluster.Machines {
			machine.Disk.InjectErrors(storetest.IsTableRead)
		}
		time.Sleep(3 * time.Minute)
		for _, machine := range cluster.Machines {
			machine.Disk.InjectErrors(nil)
		}
		time.Sleep(30 * time.Second)
		expectKey(t, cluster.Admin, "first", true)
	})
}
