package store_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestBatchOnDrainedLogNodesDoesNotCommit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := storetest.Start(t, storetest.Options{NodeCount: 6, GetRoles: func(index int) []wire.Role {
			if index < 3 {
				return []wire.Role{wire.RoleLog}
			}
			return []wire.Role{wire.RoleSequencer, wire.RoleStorage}
		}})
		staleClient, drained := cluster.Connect("stale", ""), cluster.Machines[:3]
		writeKey(t, staleClient, "first")
		staleClient.Locator.Close() // Its topology no longer changes.
		expectAbort := func(stage string) {
			t.Helper()
			at, err := staleClient.GetReadVersion(t.Context())
			if err == nil {
				_, err = staleClient.Commit(t.Context(), &kv.CommitRequest{ReadVersion: at.Version, Mutations: []kv.Mutation{kv.Set([]byte("stale"), []byte("value"))}})
			}
			if !kv.IsAborted(err) {
				t.Errorf("a commit on %s holders returned error %v; expected an abort", stage, err)
			}
		}

		for _, machine := range drained {
			cluster.AddMachineWithRoles(machine.Zone, machine.Roles)
		}
		time.Sleep(time.Second)
		for _, machine := range drained {
			if _, err := locator.CallLeader(t.Context(), cluster.Admin.Locator, wire.Drain, machine.Name); err != nil {
				t.Fatal(err)
			}
		}
		expectAbort("draining")
		time.Sleep(3 * idleFlushInterval)
		if nodeCount := len(cluster.GetStatus().Nodes); nodeCount != 6 {
			t.Fatalf("%d nodes remain after the drains; expected 6", nodeCount)
		}
		expectAbort("removed")
		writeKey(t, cluster.Admin, "second")

		crashMachines(cluster.Machines)
		startMachines(cluster.Machines[3:])
		expectKey(t, cluster.Admin, "first", true)
		expectKey(t, cluster.Admin, "second", true)
		expectKey(t, cluster.Admin, "stale", false)
	})
}
