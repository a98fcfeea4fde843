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
		answerLate := func(_ []byte, reply rpc.Reply) { time.AfterFunc(latency, func() { reply.Send(nil) }) }
		router := startRouter(t, answerLate, answerLate)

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

// The calls that a relay gets before its failure is known can far exceed hedgeBurst.
func TestCallsBehindASilentRelayNeedNoBudget(t *testing.T) {
	for _, latency := range []time.Duration{time.Millisecond, 70 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const callCount, callInterval = 3000, 500 * time.Microsecond
			var isSilent atomic.Bool
			answerDirectly := func(_ []byte, reply rpc.Reply) { time.AfterFunc(latency, func() { reply.Send(nil) }) }
			router := startRouter(t, answerDirectly, func(request []byte, reply rpc.Reply) {
				if !isSilent.Load() {
					answerDirectly(request, reply)
				}
			})
			durations := make(chan time.Duration, 2*callCount)
			for index := range 2 * callCount {
				isSilent.Store(index >= callCount)
				startTime := time.Now()
				router.Start("leader:1", wire.MethodSubmit, nil, func([]byte, error) { durations <- time.Since(startTime) })
				time.Sleep(callInterval)
			}
			var maxDuration time.Duration
			for range 2 * callCount {
				maxDuration = max(maxDuration, <-durations)
			}
			// The first hedge and the verdict on the relay take two hedge delays, and a deferred call notices within a third.
			if limit := 4 * router.getRoute(routeKey{"leader:1", wire.MethodSubmit}).getHedgeDelay(); maxDuration > limit {
				t.Errorf("with a direct latency of %v a call took %v, expected at most %v", latency, maxDuration, limit)
			}
		})
	}
}

// startRouter returns a Router whose calls of wire.MethodSubmit to "leader:1" go through "relay:1".
func startRouter(t *testing.T, handleSubmit, handleForward rpc.Handler) *Router {
	network := simnet.New(1)
	startServer := func(host string, method rpc.Method, handler rpc.Handler) {
		server := rpc.NewServer(network.NewHost(host).Listen(host + ":1"))
		t.Cleanup(func() { server.Close() })
		server.Handle(method, handler)
	}
	startServer("leader", wire.MethodSubmit, handleSubmit)
	startServer("relay", wire.MethodForward, handleForward)
	client := rpc.NewClient(network.NewHost("client").Dial)
	t.Cleanup(func() { client.Close() })
	calls := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "calls"}, []string{"event"})
	return newRouter(client, func(string) []string { return []string{"relay:1"} }, calls)
}
