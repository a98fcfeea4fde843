package store_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// measureCommitDelay makes commitCount read version requests and commits. It returns the longest
// simulated time of one, and the count of the pairs in which one took longer than a proxy explains.
func measureCommitDelay(
	t *testing.T,
	client *store.Connection,
	commitCount int,
) (maxDelay time.Duration, slowCount int) {
	ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
	defer cancel()
	for range commitCount {
		startTime := time.Now()
		at, err := client.GetReadVersion(ctx)
		if err != nil {
			t.Fatal(err)
		}
		versionTime := time.Now()
		// Without mutations it uses no log node, so only the proxy's failure can delay it.
		if _, err := client.Commit(ctx, &kv.CommitRequest{ReadVersion: at.Version, WriteKeys: [][]byte{[]byte("key")}}); err != nil {
			t.Fatal(err)
		}
		delay := max(versionTime.Sub(startTime), time.Since(versionTime))
		if delay > 4*time.Millisecond {
			slowCount++
		}
		maxDelay = max(maxDelay, delay)
		time.Sleep(10 * time.Millisecond)
	}
	return maxDelay, slowCount
}

func TestFailedProxyCostsOneHedge(t *testing.T) {
	runRelayFaults(t, func(t *testing.T, cluster *storetest.Cluster, injectFault relayFault) {
		const commitCount, maxDelay = 200, 12 * time.Millisecond
		client, leader := cluster.Connect("client", storetest.GetZone(0)), cluster.FindLeader()
		directCount := countPackets(cluster.Network, func(packet simnet.Packet) bool {
			return packet.Source == "client" && packet.Destination == leader.Host
		})
		measureCommitDelay(t, client, 10)
		directCount.Store(0)
		if _, slowCount := measureCommitDelay(t, client, commitCount); slowCount > 0 ||
			directCount.Load() > commitCount/10 {
			t.Fatalf(
				"with a working proxy, %d calls were slow, and %d packets went directly",
				slowCount,
				directCount.Load(),
			)
		}

		proxies := client.Locator.GetRelayLayout().ListProxies(wire.Location{Zone: storetest.GetZone(0)}, 0)
		injectFault(cluster.Network, findMachine(cluster, proxies[0]), "client", cluster.Machines[:3])
		directCount.Store(0)
		if delay, slowCount := measureCommitDelay(t, client, 2*commitCount); delay > maxDelay ||
			slowCount > commitCount/20 {
			t.Errorf(
				"with a failed proxy, %d calls were slow, and one took %v; expected at most %v",
				slowCount,
				delay,
				maxDelay,
			)
		}
		if count := directCount.Load(); count > commitCount/4 {
			t.Errorf("%d packets went directly, although a spare proxy works", count)
		}
		if cluster.FindLeader() != leader {
			t.Error("the leader changed")
		}
		cluster.Network.Heal()
	})
}

func TestProxiesDoNotProlongAFailover(t *testing.T) {
	for _, name := range []string{"crash", "pause"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := startRelayCluster(t)
				client, leader := cluster.Connect("client", storetest.GetZone(0)), cluster.FindLeader()
				measureCommitDelay(t, client, 10)
				relayFaults[name](cluster.Network, leader, "", nil)
				if delay, _ := measureCommitDelay(t, client, 10); delay > 500*time.Millisecond {
					t.Errorf("a call took %v", delay)
				}
				directCount := countPackets(cluster.Network, func(packet simnet.Packet) bool {
					return packet.Source == "client" && isHostOf(cluster.Machines[:3], packet.Destination)
				})
				measureCommitDelay(t, client, 100)
				if count := directCount.Load(); count > 30 {
					t.Errorf("%d packets went directly to the voters, so the proxies were taken for failed", count)
				}
				cluster.Network.SetPaused(leader.Host, false)
			})
		})
	}
}
