package store_test

import (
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
