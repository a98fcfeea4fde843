package store_test

import (
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

func TestFailedPushRelayCostsOnePull(t *testing.T) {
	runRelayFaults(t, func(t *testing.T, cluster *storetest.Cluster, injectFault relayFault) {
		const commitCount, maxDelay = 100, 6 * time.Millisecond
		// The order relay of a group gets its pushes through another member.
		relay, node := findRelayedNode(t, cluster)
		logNodes := slices.Clone(cluster.Machines[3:9])
		// Each packet from a storage node to a log node is a pull or the reply to a probe.
		pullCount := countPackets(cluster.Network, func(packet simnet.Packet) bool {
			return packet.Source == node.Host && isHostOf(logNodes, packet.Destination)
		})
		if delay := measureOrderDelay(t, cluster, node, commitCount); delay > maxDelay/3 ||
			pullCount.Load() > commitCount/10 {
			t.Fatalf("with a working relay, the delay was %v, with %d pulls", delay, pullCount.Load())
		}
		injectFault(cluster.Network, relay, node.Host, logNodes)
		pullCount.Store(0)
		if delay := measureOrderDelay(t, cluster, node, 4*commitCount); delay > maxDelay {
			t.Errorf("with a failed relay, the delay was %v, expected at most %v", delay, maxDelay)
		}
		if count := pullCount.Load(); count > 2*commitCount {
			t.Errorf("%d of %d slices were pulled, so the log nodes have kept the failed relay", count, 4*commitCount)
		}
		cluster.Network.Heal()
	})
}
