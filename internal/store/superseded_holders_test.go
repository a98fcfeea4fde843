package store_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestBatchOnSupersededLogNodesDoesNotCommit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := storetest.Start(t, storetest.Options{NodeCount: 6, GetRoles: func(index int) []wire.Role {
			if index < 3 {
				return []wire.Role{wire.RoleLog}
			}
			return []wire.Role{wire.RoleSequencer, wire.RoleStorage}
		}})
		staleClient := cluster.Connect("stale", "")
		writeKey(t, staleClient, "first")
		waitUntilSettled(t, cluster)
		staleClient.Locator.Close() // Its topology no longer changes.
		for _, superseded := range cluster.Machines[:3] {
			for _, machine := range cluster.Machines[3:6] {
				cluster.Network.Block(superseded.Host, machine.Host)
			}
			time.Sleep(5 * time.Second)
			replacement := cluster.CreateMachine(superseded.Zone, superseded.Roles)
			replacement.Name = superseded.Name
			replacement.Start()
			waitUntilSettled(t, cluster)
		}

		at, err := staleClient.GetReadVersion(t.Context())
		if err == nil {
			_, err = staleClient.Commit(t.Context(), &kv.CommitRequest{ReadVersion: at.Version, Mutations: []kv.Mutation{kv.Set([]byte("stale"), []byte("value"))}})
		}
		if !kv.IsAborted(err) {
			t.Errorf("a commit on superseded holders returned error %v; expected an abort", err)
		}
		writeKey(t, cluster.Admin, "second")
		expectReadableKeys(t, cluster, "first", "second")
	})
}
