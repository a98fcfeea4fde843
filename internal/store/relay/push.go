package relay

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Of the messages of Router.Send to one destination, one in probePeriod is a call, whose reply tests the relay.
const probePeriod = 32

// NewPushRouter returns the Router for the slices that the log node with id pushes to storage nodes.
func NewPushRouter(
	client *rpc.Client,
	getLayout func() *Layout,
	id wire.NodeID,
	registerer prometheus.Registerer,
) *Router {
	listRelays := func(destination string) []string { return getLayout().ListPushRelays(id, destination) }
	return newRouter(client, listRelays, registerer, prometheus.CounterOpts{
		Name: "lamina_log_relayed_pushes_total",
		Help: "Pushes of slices that were sent through a storage node, and those of them that were hedged.",
	})
}

// Send is rpc.Client.Send for a message that the destination fetches itself if it is late. The
// destination may receive it more than once. The relay does not decompress it.
func (r *Router) Send(destination string, method rpc.Method, payload []byte) {
	relay := r.chooseRelay(destination)
	switch {
	case relay == "":
		_ = r.client.Send(destination, method, payload)
	case r.getRoute(routeKey{destination, method}).messageCount.Add(1)%probePeriod == 0:
		r.Start(destination, method, payload, func([]byte, error) {})
	default:
		r.relayedCalls.Inc()
		request := wire.RelayRequest{
			Destination: destination,
			Method:      method,
			Payload:     rpc.AppendCompressed(nil, payload),
		}
		if r.client.Send(relay, wire.MethodForwardCompressed, request.Encode()) != nil {
			r.selector.RecordFailure(relay)
			_ = r.client.Send(destination, method, payload)
		}
	}
}
