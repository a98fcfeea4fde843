package store_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func startWithDedicatedVoters(t *testing.T, voterCount int) *storetest.Cluster {
	return storetest.Start(t, storetest.Options{NodeCount: 2 * voterCount, GetRoles: func(index int) []wire.Role {
		if index < voterCount {
			return []wire.Role{wire.RoleSequencer}
		}
		return []wire.Role{wire.RoleLog, wire.RoleStorage}
	}})
}

func cutLinks(cluster *storetest.Cluster, voter *storetest.Machine, machines ...*storetest.Machine) {
	for _, machine := range machines {
		cluster.Network.Block(machine.Host, voter.Host)
		cluster.Network.Block(voter.Host, machine.Host)
	}
}

func expectHealthySuccessor(t *testing.T, cluster *storetest.Cluster, formerLeader *storetest.Machine) {
	t.Helper()
	if status := cluster.GetStatus(); status.Leader == formerLeader.Name || len(status.Problems) > 0 {
		t.Errorf("the leader %s has the problems %q, expected another leader and none", status.Leader, status.Problems)
	}
}

// Such a leader gets no report, so the commit log would grow until it stops all commits.
func TestDedicatedLeaderThatReachesNoLogNodeIsReplaced(t *testing.T) {
	const voterCount = 3
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithDedicatedVoters(t, voterCount)
		client := cluster.Connect("client", "")
		writeKey(t, client, "before")
		time.Sleep(5 * time.Second)
		leader := cluster.FindLeader()
		cutLinks(cluster, leader, cluster.Machines[voterCount:]...)
		for range 20 {
			writeKey(t, client, "during")
			time.Sleep(time.Second)
		}
		expectHealthySuccessor(t, cluster, leader)
	})
}

func TestLeaderStaysWhileNodesAreDown(t *testing.T) {
	const voterCount = 3
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithDedicatedVoters(t, voterCount)
		term := cluster.GetStatus().Term
		for _, machine := range cluster.Machines[voterCount:] {
			cluster.Network.SetIsolated(machine.Host, true)
			time.Sleep(2300 * time.Millisecond)
		}
		time.Sleep(10 * time.Second)
		cluster.Network.Heal()
		time.Sleep(10 * time.Second)
		if actual := cluster.GetStatus().Term; actual != term {
			t.Errorf("the term is %d, expected the leader of term %d to stay", actual, term)
		}
	})
}

func TestLeadersThatReachNoLogNodeCauseFewElections(t *testing.T) {
	const voterCount = 3
	for name, test := range map[string]struct{ connectedIndex, maxElectionCount int }{
		"only the first follower reaches them":  {0, 1},
		"only the second follower reaches them": {1, 1},
		"no voter reaches them":                 {-1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := startWithDedicatedVoters(t, voterCount)
				client := cluster.Connect("client", "")
				writeKey(t, client, "before")
				time.Sleep(5 * time.Second)
				leader, term := cluster.FindLeader(), cluster.GetStatus().Term
				followers := slices.DeleteFunc(slices.Clone(cluster.Machines[:voterCount]), func(voter *storetest.Machine) bool { return voter == leader })
				for index, voter := range append(followers, leader) {
					if index == test.connectedIndex {
						cluster.Network.SetDelay(voter.Host, 60*time.Millisecond) // gives it the lowest match index
						continue
					}
					cutLinks(cluster, voter, cluster.Machines[voterCount:]...)
				}
				for range 45 {
					writeKey(t, client, "during")
					time.Sleep(time.Second)
				}
				if electionCount := int(cluster.GetStatus().Term - term); electionCount > test.maxElectionCount {
					t.Errorf("%d elections, expected at most %d", electionCount, test.maxElectionCount)
				}
				if actual := cluster.FindLeader(); test.connectedIndex >= 0 && actual != followers[test.connectedIndex] {
					t.Errorf("the leader is %s, expected %s", actual.Name, followers[test.connectedIndex].Name)
				}
			})
		})
	}
}

func TestDedicatedLeaderThatReachesOneLogNodeIsReplaced(t *testing.T) {
	const voterCount = 3
	for name, test := range map[string]struct{ cutOffCount, expectedElectionCount int }{
		"it reaches one log node":  {2, 1},
		"it reaches two log nodes": {1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := startWithDedicatedVoters(t, voterCount)
				client := cluster.Connect("client", "")
				writeKey(t, client, "before")
				time.Sleep(5 * time.Second)
				leader, term := cluster.FindLeader(), cluster.GetStatus().Term
				cutLinks(cluster, leader, cluster.Machines[voterCount:voterCount+test.cutOffCount]...)
				for range 30 {
					writeKey(t, client, "during")
					time.Sleep(time.Second)
				}
				status := cluster.GetStatus()
				if electionCount := int(status.Term - term); electionCount != test.expectedElectionCount {
					t.Errorf("%d elections, expected %d", electionCount, test.expectedElectionCount)
				}
				if test.expectedElectionCount > 0 && len(status.Problems) > 0 {
					t.Errorf("the leader %s has the problems %q, expected none", status.Leader, status.Problems)
				}
			})
		})
	}
}

func TestDedicatedLeaderThatReachesOneLogNodeIsReplacedWithoutWrites(t *testing.T) {
	const voterCount = 3
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithDedicatedVoters(t, voterCount)
		client := cluster.Connect("client", "")
		writeKey(t, client, "before")
		time.Sleep(5 * time.Second)
		leader := cluster.FindLeader()
		cutLinks(cluster, leader, cluster.Machines[voterCount+1:]...)
		time.Sleep(30 * time.Second)
		expectHealthySuccessor(t, cluster, leader)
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
				cutLinks(cluster, leader, machine)
			}
		}
		for range 20 {
			writeKey(t, client, "during")
			time.Sleep(time.Second)
		}
		expectHealthySuccessor(t, cluster, leader)
	})
}

// Such a voter deposes the leader with its higher term, and then loses the election.
func TestLeaderDoesNotTransferToAVoterThatReachesNoMajority(t *testing.T) {
	const voterCount = 5
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithDedicatedVoters(t, voterCount)
		time.Sleep(5 * time.Second)
		leader, term := cluster.FindLeader(), cluster.GetStatus().Term
		isLeader := func(machine *storetest.Machine) bool { return machine == leader }
		followers := slices.DeleteFunc(slices.Clone(cluster.Machines[:voterCount]), isLeader)
		cutLinks(cluster, followers[0], followers[1:]...)
		for _, voter := range append(followers[1:], leader) { // followers[0] still reaches the most nodes
			cutLinks(cluster, voter, cluster.Machines[voterCount+1:]...)
		}
		time.Sleep(12 * time.Second)
		if actual := cluster.GetStatus().Term; actual != term {
			t.Errorf("the term is %d, expected the leader of term %d to stay", actual, term)
		}
	})
}
