package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

func TestClientThatCannotReachTheLeaderIsServed(t *testing.T) {
	for name, blocksRequests := range map[string]bool{"requests": true, "replies": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
				client, leader, term := cluster.Connect("client", ""), cluster.FindLeader(), cluster.GetStatus().Term
				expectKey(t, client, "first", true)
				if blocksRequests {
					cluster.Network.Block("client", leader.Host)
				} else {
					cluster.Network.Block(leader.Host, "client")
				}
				writeKey(t, client, "second")
				writeKey(t, cluster.Admin, "third")
				expectKey(t, client, "third", true)
				expectKey(t, cluster.Connect("client", ""), "second", true)
				if status, err := client.GetStatus(t.Context()); err != nil || status.Term != term {
					t.Errorf("the status has term %d, error %v; expected term %d", status.Term, err, term)
				}

				cluster.Network.Heal()
				time.Sleep(time.Second)
				writeKey(t, client, "fourth")
				for _, machine := range cluster.Machines {
					if machine != leader {
						cluster.Network.Block("client", machine.Host)
					}
				}
				cluster.Admin = client
				if status := cluster.GetStatus(); status.Leader != leader.Name {
					t.Errorf("with no relay in reach, the leader is %q; expected %q", status.Leader, leader.Name)
				}
			})
		})
	}
}

func TestLeaderThatAcceptsNoNewConnectionIsReplaced(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		cluster.Network.BlockDials(cluster.FindLeader().Host)
		client := cluster.Connect("client", "")
		expectKey(t, client, "first", true)
		writeKey(t, client, "second")
		term := cluster.GetStatus().Term
		time.Sleep(20 * time.Second)
		expectKey(t, client, "second", true)
		if actual := cluster.GetStatus().Term; actual != term {
			t.Errorf("the term is %d, expected the leader of term %d to stay", actual, term)
		}
	})
}

func TestFollowerThatOpensNoConnectionDeposesNoLeader(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount, " voters"), func(t *testing.T) {
			runCluster(t, nodeCount, func(t *testing.T, cluster *storetest.Cluster) {
				follower, term := findFollower(cluster), cluster.GetStatus().Term
				cluster.Network.BlockOutgoingDials(follower.Host)
				for _, machine := range cluster.Machines {
					if machine != follower {
						cluster.Network.Block("client", machine.Host)
					}
				}
				client := cluster.Connect("client", "")
				for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); {
					if _, err := findKey(t, client, "first"); err == nil {
						t.Fatal("the client read a key, expected no route to the leader")
					}
				}
				if actual := cluster.GetStatus().Term; actual != term {
					t.Errorf("the term is %d, expected the leader of term %d to stay", actual, term)
				}
			})
		})
	}
}

func TestLeadershipPassesToAVoterThatAcceptsConnections(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, cluster *storetest.Cluster) {
		leader, follower, term := cluster.FindLeader(), findFollower(cluster), cluster.GetStatus().Term
		for _, machine := range cluster.Machines {
			if machine == leader || machine == follower {
				cluster.Network.BlockDials(machine.Host)
			} else {
				cluster.Network.SetDelay(machine.Host, 60*time.Millisecond) // gives follower the highest match index
			}
		}
		client := cluster.Connect("client", "")
		expectKey(t, client, "first", true)
		writeKey(t, client, "second")
		if actual := cluster.GetStatus().Term; actual != term+1 {
			t.Errorf("the term is %d, expected one election after term %d", actual, term)
		}
	})
}

func TestLeaderThatAcceptsNoNewConnectionIsReplacedBesideARestartedVoter(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		leader, follower := cluster.FindLeader(), findFollower(cluster)
		follower.Crash()
		cluster.Network.BlockDials(leader.Host)
		follower.Start()
		client := cluster.Connect("client", "")
		_, err := findKey(t, client, "first")
		for deadline := time.Now().Add(30 * time.Second); err != nil && time.Now().Before(deadline); time.Sleep(time.Second) {
			_, err = findKey(t, client, "first")
		}
		if err != nil {
			t.Fatalf("a new client's read returned %v after 30 s, expected no error", err)
		}
		writeKey(t, client, "second")
	})
}

func TestFollowerThatOpensNoConnectionDeposesNoLeaderBesideAFailedVoter(t *testing.T) {
	for name, isRestarted := range map[string]bool{"it stays down": false, "it restarts": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
				leader, follower, term := cluster.FindLeader(), findFollower(cluster), cluster.GetStatus().Term
				failed := cluster.Machines[slices.IndexFunc(cluster.Machines, func(machine *storetest.Machine) bool { return machine != leader && machine != follower })]
				cluster.Network.BlockOutgoingDials(follower.Host)
				cluster.Network.Block("client", leader.Host)
				cluster.Network.Block("client", failed.Host)
				client := cluster.Connect("client", "")
				expectNoRoute := func() {
					for deadline := time.Now().Add(25 * time.Second); time.Now().Before(deadline); {
						if _, err := findKey(t, client, "first"); err == nil {
							t.Fatal("the client read a key, expected no route to the leader")
						}
					}
				}
				failed.Crash()
				expectNoRoute()
				if isRestarted {
					failed.Start()
				}
				expectNoRoute()
				if actual := cluster.GetStatus().Term; actual != term {
					t.Errorf("the term is %d, expected the leader of term %d to stay", actual, term)
				}
			})
		})
	}
}

func findFollower(cluster *storetest.Cluster) *storetest.Machine {
	return cluster.Machines[(slices.Index(cluster.Machines, cluster.FindLeader())+1)%3]
}
