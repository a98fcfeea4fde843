package store_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Such a leader gets no report, so the commit log would grow until it stops all commits.
func TestDedicatedLeaderThatReachesNoLogNodeIsReplaced(t *testing.T) {
	const voterCount = 3
	synctest.Test(t, func(t *testing.T) {
		cluster := storetest.Start(t, storetest.Options{NodeCount: 2 * voterCount, GetRoles: func(index int) []wire.Role {
			if index < voterCount {
				return []wire.Role{wire.RoleSequencer}
			}
			return []wire.Role{wire.RoleLog, wire.RoleStorage}
		}})
		client := cluster.Connect("client", "")
		writeKey(t, client, "before")
		time.Sleep(5 * time.Second)
		leader := cluster.FindLeader()
		for _, machine := range cluster.Machines[voterCount:] {
			cluster.Network.Block(machine.Host, leader.Host)
			cluster.Network.Block(leader.Host, machine.Host)
		}
		time.Sleep(10 * time.Second)
		if cluster.FindLeader() != leader {
			t.Fatal("the leader changed, although no commit has shown that a log node runs")
		}
		for range 20 {
			writeKey(t, client, "during")
			time.Sleep(time.Second)
		}
		if status := cluster.GetStatus(); status.Leader == leader.Host || len(status.Problems) > 0 {
			t.Errorf("the leader is %s, with the problems %q; expected another than %s, and no problem", status.Leader, status.Problems, leader.Host)
		}
	})
}
