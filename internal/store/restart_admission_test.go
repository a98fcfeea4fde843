package store_test

import (
	"errors"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestIdleClusterRefusesNoWriteAfterAllNodesRestart(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		time.Sleep(wire.FlushInterval * 3 / 2)
		crashMachines(cluster.Machines)
		for _, machine := range cluster.Machines {
			cluster.Network.SetDelay(machine.Name, 40*time.Millisecond) // the replay spans several reports
		}
		startMachines(cluster.Machines)
		for range 50 {
			at, err := cluster.Admin.GetReadVersion(t.Context())
			if err == nil {
				_, err = cluster.Admin.Commit(t.Context(), &kv.CommitRequest{ReadVersion: at.Version, Mutations: []kv.Mutation{kv.Set([]byte("key"), nil)}})
			}
			if errors.Is(err, kv.ErrOverloaded) {
				t.Fatalf("a write was refused: %s", cluster.GetStatus().ThrottleReason)
			}
		}
	})
}
