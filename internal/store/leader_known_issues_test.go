package store_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestLeaderThatAcceptsNoNewConnectionIsReplacedBesideADownVoter(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		leader, follower := cluster.FindLeader(), findFollower(cluster)
		follower.Crash()
		cluster.Network.BlockDials(leader.Host)
		client := cluster.Connect("client", "")
		_, err := findKey(t, client, "first")
		for deadline := time.Now().Add(30 * time.Second); err != nil && time.Now().Before(deadline); time.Sleep(time.Second) {
			_, err = findKey(t, client, "first")
		}
		laminatest.LogExpectedFailure(t, err != nil, fmt.Sprintf("a new client's read returned %v after 30 s, expected no error", err))
	})
}

func TestDedicatedLeaderThatReachesOneLogNodeIsReplacedWithoutWrites(t *testing.T) {
	const voterCount = 3
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithDedicatedVoters(t, voterCount)
		client := cluster.Connect("client", "")
		writeKey(t, client, "before")
		time.Sleep(5 * time.Second)
		leader := cluster.FindLeader()
		for _, machine := range cluster.Machines[voterCount+1:] {
			cluster.Network.Block(machine.Host, leader.Host)
			cluster.Network.Block(leader.Host, machine.Host)
		}
		time.Sleep(30 * time.Second)
		status := cluster.GetStatus()
		laminatest.LogExpectedFailure(t, len(status.Problems) > 0, fmt.Sprintf("the leader %s has the problems %q, expected another leader and none", status.Leader, status.Problems))
	})
}

func TestLeaderThatReachesOneReplicaOfARangeIsReplaced(t *testing.T) {
	const voterCount = 5
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithDedicatedVoters(t, voterCount)
		client := cluster.Connect("client", "")
		writeKey(t, client, "before")
		time.Sleep(5 * time.Second)
		leader := cluster.FindLeader()
		replicas := slices.DeleteFunc(cluster.GetStatus().Nodes, func(node wire.NodeStatus) bool { return node.ReplicaCount == 0 })
		for _, machine := range cluster.Machines {
			if slices.ContainsFunc(replicas[:2], func(node wire.NodeStatus) bool { return node.Name == machine.Name }) {
				cluster.Network.Block(machine.Host, leader.Host)
				cluster.Network.Block(leader.Host, machine.Host)
			}
		}
		for range 20 {
			writeKey(t, client, "during")
			time.Sleep(time.Second)
		}
		status := cluster.GetStatus()
		laminatest.LogExpectedFailure(t, len(status.Problems) > 0, fmt.Sprintf("the leader %s has the problems %q, expected another leader and none", status.Leader, status.Problems))
	})
}
