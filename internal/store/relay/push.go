package relay

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// A flush to fewer than minRelayedPushCount storage nodes saves too few packets to pay for the hop.
	minRelayedPushCount = 16
	// Of the relayed pushes to one node, one in probePeriod is a call, whose reply tests the relay.
	probePeriod = 32
)

// Push is an encoded list of slices for the storage node at Address.
type Push struct {
	Address string
	Slices  []byte
}

// Pusher sends the slices of a log node. It is safe for concurrent use.
type Pusher struct {
	router    *Router
	getLayout func() *Layout
}

// NewPusher returns the Pusher of the log node with id.
func NewPusher(client *rpc.Client, getLayout func() *Layout, id wire.NodeID, registerer prometheus.Registerer) Pusher {
	listRelays := func(destination string) []string { return getLayout().ListPushRelays(id, destination) }
	return Pusher{getLayout: getLayout, router: newRouter(client, listRelays, registerer, prometheus.CounterOpts{
		Name: "lamina_log_relayed_pushes_total",
		Help: "Pushes of slices that were sent through a storage node, and those of them that were hedged.",
	})}
}

// SendPushes copies and queues the pushes of one flush. A storage node may receive its
// slices twice, and pulls them if they are late.
func (p Pusher) SendPushes(pushes []Push) {
	usesRelays := len(pushes) >= minRelayedPushCount || p.getLayout().isForced
	for _, push := range pushes {
		if !usesRelays || !p.relayPush(push) {
			_ = p.router.client.Send(push.Address, wire.MethodPushSlices, push.Slices)
		}
	}
}

// relayPush returns false if no relay has taken push. The relay does not decompress it.
func (p Pusher) relayPush(push Push) bool {
	r := p.router
	relay := r.chooseRelay(push.Address)
	if relay == "" {
		return false
	}
	if r.getRoute(routeKey{push.Address, wire.MethodPushSlices}).pushCount.Add(1)%probePeriod == 0 {
		r.Start(push.Address, wire.MethodPushSlices, push.Slices, func([]byte, error) {})
		return true
	}
	block := rpc.AppendCompressed(nil, push.Slices)
	request := wire.RelayRequest{Destination: push.Address, Method: wire.MethodPushSlices, Payload: block}
	if r.client.Send(relay, wire.MethodForwardCompressed, request.Encode()) != nil {
		r.selector.RecordFailure(relay)
		return false
	}
	r.relayedCalls.Inc()
	return true
}
