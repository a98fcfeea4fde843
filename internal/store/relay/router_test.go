package relay

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestRelaysNeedALargeClusterAndALoad(t *testing.T) {
	for _, c := range []struct {
		nodeCount          int
		isBusy, usesRelays bool
	}{{MinStorageNodeCount - 1, true, false}, {MinStorageNodeCount, false, false}, {MinStorageNodeCount, true, true}} {
		synctest.Test(t, func(t *testing.T) {
			topology, voters := buildTopology(1, c.nodeCount)
			layout, sender := NewLayout(topology, false), &topology.Nodes[1]
			getLayout, client := func() *Layout { return layout }, rpc.NewClient(simnet.New(1).NewHost("sender").Dial)
			defer client.Close()

			router := NewProxyRouter(client, getLayout, sender.GetLocation(), 1, func() bool { return c.isBusy })
			proxy := layout.FindNode(router.chooseRelay(voters[0]))
			if (proxy != nil) != c.usesRelays || (proxy != nil && proxy.Zone != sender.Zone) {
				t.Errorf("%+v: a client in %s has the proxy %+v", c, sender.Zone, proxy)
			}

			pushes := make([]Push, minRelayedPushCount)
			for i := range pushes {
				pushes[i].Address = topology.Nodes[1+i].Address
			}
			if !c.isBusy {
				pushes = pushes[1:]
			}
			pusher := NewPusher(client, getLayout, sender.ID, nil)
			pusher.SendPushes(pushes, len(pushes))
			if count := testutil.ToFloat64(pusher.router.relayedCalls); (count > 0) != c.usesRelays {
				t.Errorf("%+v: %v of %d pushes were relayed", c, count, len(pushes))
			}
		})
	}
}

func TestProxiesAreInTheRegionOfTheClient(t *testing.T) {
	topology, _ := buildTopology(3, 90)
	layout := NewLayout(topology, false)
	for _, zone := range []string{"region-1/0", "region-1/unknown", ""} {
		proxies := layout.ListProxies(wire.Location{Region: "region-1", Zone: zone}, 5)
		if len(proxies) != maxChoiceCount {
			t.Errorf("a client in zone %q has the proxies %v", zone, proxies)
		}
		for _, address := range proxies {
			if node := layout.FindNode(address); node.Region != "region-1" {
				t.Errorf("a client in zone %q of region-1 has a proxy in %s", zone, node.Region)
			}
		}
	}
}

func TestSlowDestinationGetsFewCallsTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, callInterval, latency = 1000, 10 * time.Millisecond, 1500 * time.Millisecond
		network := simnet.New(1)
		answerLate := func(_ []byte, reply rpc.Reply) { time.AfterFunc(latency, func() { reply.Send(nil) }) }
		for address, method := range map[string]rpc.Method{"relay": wire.MethodForward, "leader": wire.MethodSubmit} {
			server := rpc.NewServer(network.NewHost(address).Listen(address + ":1"))
			defer server.Close()
			server.Handle(method, answerLate)
		}
		client := rpc.NewClient(network.NewHost("client").Dial)
		defer client.Close()
		calls := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "calls"}, []string{"event"})
		router := newRouter(client, func(string) []string { return []string{"relay:1"} }, calls)

		var successCount atomic.Int64
		sendCalls := func() (hedgeCount float64) {
			for range callCount {
				router.Start("leader:1", wire.MethodSubmit, nil, func(_ []byte, err error) {
					if err == nil {
						successCount.Add(1)
					}
				})
				time.Sleep(callInterval)
			}
			time.Sleep(2 * latency)
			return testutil.ToFloat64(router.hedgedCalls)
		}
		earlierCount := sendCalls() // The hedge delay rises meanwhile.
		if count := sendCalls() - earlierCount; count > callCount/4 || successCount.Load() != 2*callCount {
			t.Errorf("%v of the last %d calls were hedged, and %d succeeded in all", count, callCount, successCount.Load())
		}
	})
}
