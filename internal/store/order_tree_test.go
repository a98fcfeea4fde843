package store_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const relayTestLatency = 200 * time.Microsecond

// relayFault makes relay fail for user, whose messages it passes to or from upstream.
type relayFault func(network *simnet.Network, relay *storetest.Machine, user string, upstream []*storetest.Machine)

var relayFaults = map[string]relayFault{
	"crash": func(_ *simnet.Network, relay *storetest.Machine, _ string, _ []*storetest.Machine) { relay.Crash() },
	"pause": func(network *simnet.Network, relay *storetest.Machine, _ string, _ []*storetest.Machine) {
		network.SetPaused(relay.Host, true)
	},
	"delay": func(network *simnet.Network, relay *storetest.Machine, _ string, _ []*storetest.Machine) {
		network.SetDelay(relay.Host, 80*time.Millisecond)
	},
	"partition from its user": func(network *simnet.Network, relay *storetest.Machine, user string, _ []*storetest.Machine) {
		network.Block(relay.Host, user)
	},
	"partition from upstream": func(network *simnet.Network, relay *storetest.Machine, _ string, upstream []*storetest.Machine) {
		for _, source := range upstream {
			network.Block(source.Host, relay.Host)
		}
	},
}

// getSeparateRoles returns the roles of 3 voters, 6 log nodes and then storage nodes.
func getSeparateRoles(index int) []wire.Role {
	switch {
	case index < 3:
		return []wire.Role{wire.RoleSequencer}
	case index < 9:
		return []wire.Role{wire.RoleLog}
	}
	return []wire.Role{wire.RoleStorage}
}

// startRelayCluster starts a cluster with 2 log and 2 storage nodes in each zone.
func startRelayCluster(t *testing.T) *storetest.Cluster {
	cluster := storetest.Start(t, storetest.Options{NodeCount: 15, GetRoles: getSeparateRoles, ForcesRelays: true})
	time.Sleep(3 * time.Second)
	writeKey(t, cluster.Admin, "first")
	return cluster
}

// runRelayFaults runs scenario on a new cluster for each of relayFaults.
func runRelayFaults(t *testing.T, scenario func(*testing.T, *storetest.Cluster, relayFault)) {
	for name, fault := range relayFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { scenario(t, startRelayCluster(t), fault) })
		})
	}
}

// countPackets returns the count of the packets that match from now on. Each packet then takes relayTestLatency.
func countPackets(network *simnet.Network, matches func(simnet.Packet) bool) *atomic.Int64 {
	count := new(atomic.Int64)
	network.SetLatencyModel(func(packet simnet.Packet) time.Duration {
		if matches(packet) {
			count.Add(1)
		}
		return relayTestLatency
	})
	return count
}

func isHostOf(machines []*storetest.Machine, host string) bool {
	return slices.ContainsFunc(machines, func(machine *storetest.Machine) bool { return machine.Host == host })
}

func findMachine(cluster *storetest.Cluster, address string) *storetest.Machine {
	return cluster.Machines[slices.Index(cluster.Seeds, address)]
}

// findRelayedNode returns a storage node and its order relay, which is a replica of the key "key".
func findRelayedNode(t *testing.T, cluster *storetest.Cluster) (node, relay *storetest.Machine) {
	locator := cluster.Admin.Locator
	layout, topology := locator.GetRelayLayout(), locator.GetTopology()
	for _, candidate := range topology.Nodes {
		parent := layout.FindNode(layout.FindOrderRelay(candidate.ID, locator.GetVoters()))
		if parent != nil && topology.Ranges[topology.FindRange([]byte("key"))].HasMember(parent.ID) {
			return findMachine(cluster, candidate.Address), findMachine(cluster, parent.Address)
		}
	}
	t.Fatal("no storage node has an order relay")
	return nil, nil
}

// measureOrderDelay returns the longest simulated time until node served the version of one of commitCount commits.
func measureOrderDelay(
	t *testing.T,
	cluster *storetest.Cluster,
	node *storetest.Machine,
	commitCount int,
) (maxDelay time.Duration) {
	for range commitCount {
		writeKey(t, cluster.Admin, "key")
		at, err := cluster.Admin.GetReadVersion(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		startTime, operation := time.Now(), wire.ReadOperation{Version: at.Version}
		operation.Begin = []byte("key")
		response, err := cluster.Admin.Transport.Call(
			t.Context(),
			node.Address,
			wire.MethodRead,
			operation.Append(nil),
		)
		if result, _, _ := wire.DecodeReadResult(response); err != nil || result.Status == wire.ReadBehind {
			t.Fatalf("a read at version %d returned status %d, error %v", at.Version, result.Status, err)
		}
		maxDelay = max(maxDelay, time.Since(startTime))
		time.Sleep(10 * time.Millisecond)
	}
	return maxDelay
}

func TestFailedOrderRelayCostsOneHedge(t *testing.T) {
	runRelayFaults(t, func(t *testing.T, cluster *storetest.Cluster, injectFault relayFault) {
		const commitCount, maxDelay = 100, 30 * time.Millisecond
		node, relay := findRelayedNode(t, cluster)
		voters, leader := cluster.Machines[:3], cluster.FindLeader()
		directCount := countPackets(cluster.Network, func(packet simnet.Packet) bool {
			// A node subscribes on a connection that it opens. A follower's own carries only its probes.
			return packet.Destination == node.Host && packet.Source != leader.Host && isHostOf(voters, packet.Source) && !packet.IsFromDialer
		})
		expectRelayedRecords := func() {
			t.Helper()
			directCount.Store(0)
			if delay := measureOrderDelay(t, cluster, node, commitCount); delay > maxDelay ||
				directCount.Load() > commitCount/10 {
				t.Fatalf(
					"with a working relay, the delay was %v and the followers sent %d packets",
					delay,
					directCount.Load(),
				)
			}
		}
		expectRelayedRecords()

		injectFault(cluster.Network, relay, node.Host, voters)
		if delay := measureOrderDelay(t, cluster, node, 4*commitCount); delay > maxDelay {
			t.Errorf("with a failed relay, the delay was %v, expected at most %v", delay, maxDelay)
		}
		if count := directCount.Load(); count < commitCount {
			t.Errorf("with a failed relay, the followers sent %d packets, expected the records of %d commits", count, 4*commitCount)
		}

		cluster.Network.Heal()
		cluster.Network.SetPaused(relay.Host, false)
		relay.Start()
		time.Sleep(10 * time.Second)
		expectRelayedRecords()
	})
}

func TestOrderReturnsToTheVoterOfTheRegion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := storetest.Start(t, storetest.Options{NodeCount: 15, GetRoles: getSeparateRoles, RegionCount: 3})
		time.Sleep(3 * time.Second)
		voters, leader := cluster.Machines[:3], cluster.FindLeader()
		index := slices.IndexFunc(voters, func(voter *storetest.Machine) bool { return voter != leader })
		local, node := voters[index], cluster.Machines[9+index]
		remoteCount := countPackets(cluster.Network, func(packet simnet.Packet) bool {
			isRemoteFollower := packet.Source != local.Host && packet.Source != leader.Host
			return packet.Destination == node.Host && isRemoteFollower && isHostOf(voters, packet.Source)
		})
		cluster.Network.Block(local.Host, node.Host)
		measureOrderDelay(t, cluster, node, 50)
		if remoteCount.Load() < 25 {
			t.Fatalf("while cut off from its voter, the node received %d packets of another", remoteCount.Load())
		}
		cluster.Network.Heal()
		time.Sleep(2 * time.Second)
		remoteCount.Store(0)
		measureOrderDelay(t, cluster, node, 100)
		if count := remoteCount.Load(); count > 10 {
			t.Errorf("the node received %d packets from another region, although its own voter works", count)
		}
	})
}
