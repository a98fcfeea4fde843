package store_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// expectPromptCommits fails the test unless each of many commits ends within timeout of simulated time.
func expectPromptCommits(t *testing.T, client kv.Store, timeout time.Duration, beforeCommit func(index int)) {
	t.Helper()
	for index := range 20 {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		err := kv.RunTransaction(ctx, client, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			beforeCommit(index)
			transaction.Write(kv.Set(fmt.Appendf(nil, "key-%d", index), []byte("value")))
			return nil
		})
		cancel()
		if err != nil {
			t.Fatalf("commit %d returned %v", index, err)
		}
		time.Sleep(30 * time.Millisecond)
	}
}

func TestCommitLeavesAPausedRelay(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, cluster *storetest.Cluster) {
		client, leader := cluster.Connect("client", ""), cluster.FindLeader()
		cluster.Network.Block("client", leader.Host)
		writeKey(t, client, "second")
		expectPromptCommits(t, client, 2*time.Second, func(index int) {
			if index != 10 {
				return
			}
			relay, _, _ := client.Locator.RouteCall(leader.Address, 0, nil)
			cluster.Network.SetPaused(cluster.Machines[slices.Index(cluster.Seeds, relay)].Host, true)
		})
		cluster.Network.Heal()
	})
}

func TestFollowerThatCannotReachTheLeaderIsNoRelay(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		client, leader := cluster.Connect("client", ""), cluster.FindLeader()
		followers := slices.DeleteFunc(slices.Clone(cluster.Machines), func(machine *storetest.Machine) bool { return machine == leader })
		cluster.Network.Block("client", leader.Host)
		followers[0].GetServer().Handle(wire.MethodRelay, func([]byte, rpc.Reply) {}) // as if its own connection to the leader hung
		cluster.Network.SetDelay(followers[0].Host, time.Millisecond)
		writeKey(t, client, "second")
		expectPromptCommits(t, client, 900*time.Millisecond, func(int) {})
	})
}
