package store_test

import (
	"errors"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestLeaderRejectsOnlyADrainThatItHasNotProposed(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, cluster *storetest.Cluster) {
		waitUntilSettled(t, cluster)
		leader, address := cluster.FindLeader(), cluster.Admin.Locator.GetLeader()
		expectStatus := func(address string, expected rpc.Status) {
			t.Helper()
			_, err := wire.Drain.Call(t.Context(), cluster.Admin.Locator, address, cluster.Machines[5].Name)
			if remote, isAnswer := errors.AsType[rpc.RemoteError](err); !isAnswer || remote.Status != expected {
				t.Errorf("%s returned %#v, expected an answer with status %d", address, err, expected)
			}
		}
		for _, voter := range cluster.Admin.Locator.GetVoters() {
			if voter != address {
				expectStatus(voter, rpc.StatusRejected)
			}
		}
		// The leader proposes the drain, and cannot commit it in time.
		for _, machine := range cluster.Machines {
			if machine != leader {
				cluster.Network.Block(machine.Name, leader.Name)
			}
		}
		expectStatus(address, rpc.StatusUnavailable)
		cluster.Network.Heal()
		time.Sleep(time.Second)
	})
}
