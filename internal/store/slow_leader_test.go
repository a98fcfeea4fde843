package store_test

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLeaderThatDataNodesCannotConnectToIsReplaced(t *testing.T) {
	const voterCount = 3
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithDedicatedVoters(t, voterCount)
		time.Sleep(5 * time.Second)
		leader := cluster.FindLeader()
		cluster.Network.BlockDials(leader.Host)
		for _, machine := range cluster.Machines[voterCount:] {
			cluster.Network.ResetOutgoingConnections(machine.Host)
		}
		time.Sleep(10 * time.Second)
		if cluster.FindLeader() == leader {
			t.Fatalf("%s is still the leader, expected a voter that accepts the data nodes' connections", leader.Name)
		}
		time.Sleep(10 * time.Second)
		expectHealthySuccessor(t, cluster, leader)
	})
}

func TestLeaderWithASlowLinkIsReplaced(t *testing.T) {
	for _, roundTrip := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond, 1100 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := startWithDedicatedVoters(t, 3)
				time.Sleep(5 * time.Second)
				leader := cluster.FindLeader()
				for delay := time.Duration(0); delay <= roundTrip; delay += 100 * time.Millisecond { // too gradual for an election timeout
					cluster.Network.SetDelay(leader.Host, delay)
					time.Sleep(200 * time.Millisecond)
				}
				time.Sleep(10 * time.Second)
				if cluster.FindLeader() == leader {
					t.Fatalf("%s is still the leader, expected a voter with a faster link", leader.Name)
				}
				if mean, _ := writeFor(t, cluster, 3*time.Second); mean > roundTrip/2 {
					t.Errorf("writes take %v, expected less than %v", mean, roundTrip/2)
				}
			})
		})
	}
}

func TestLeaderStaysWhileAllLinksAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithDedicatedVoters(t, 3)
		time.Sleep(5 * time.Second)
		term := cluster.GetStatus().Term
		for index, machine := range cluster.Machines {
			cluster.Network.SetDelay(machine.Host, time.Duration(120+10*index)*time.Millisecond)
		}
		time.Sleep(20 * time.Second)
		if actual := cluster.GetStatus().Term; actual != term {
			t.Errorf("the term is %d, expected the leader of term %d to stay", actual, term)
		}
	})
}
