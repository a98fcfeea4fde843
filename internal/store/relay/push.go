package relay

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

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

// Pusher sends the slices of a log node. It is not safe for concurrent use.
type Pusher struct {
	router    *Router
	getLayout func() *Layout
	// packed and encoded are reused for each push.
	packed, encoded []byte
}

// NewPusher returns the Pusher of the log node with id.
func NewPusher(client *rpc.Client, getLayout func() *Layout, id wire.NodeID, registerer prometheus.Registerer) *Pusher {
	listRelays := func(destination string) []string { return getLayout().ListPushRelays(id, destination) }
	calls := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "lamina_log_relayed_pushes_total",
		Help: "Pushes of slices that were sent through a storage node, and those of them that were hedged.",
	}, []string{"event"})
	return &Pusher{getLayout: getLayout, router: newRouter(client, listRelays, calls)}
}

// NewSibling returns a Pusher that sends through client, and shares the metrics of p.
func (p *Pusher) NewSibling(client *rpc.Client) *Pusher {
	return &Pusher{getLayout: p.getLayout, router: newRouter(client, p.router.listRelays, p.router.calls)}
}

// SendPushes copies and queues pushes, which belong to a flush to about recipientCount storage nodes.
// A storage node may receive its slices twice, and pulls them if they are late.
func (p *Pusher) SendPushes(pushes []Push, recipientCount int) {
	usesRelays := recipientCount >= minRelayedPushCount || p.getLayout().isForced
	for _, push := range pushes {
		if !usesRelays || !p.relayPush(push) {
			_ = p.router.client.Send(push.Address, wire.MethodPushSlices, push.Slices)
		}
	}
}

// relayPush returns false if no relay has taken push.
func (p *Pusher) relayPush(push Push) bool {
	r := p.router
	relay := r.chooseRelay(push.Address)
	if relay == "" {
		return false
	}
	if r.getRoute(routeKey{push.Address, wire.MethodPushSlices}).pushCount.Add(1)%probePeriod == 0 {
		r.Start(push.Address, wire.MethodPushSlices, push.Slices, func([]byte, error) {})
		return true
	}
	request := wire.RelayRequest{Destination: push.Address, Method: wire.MethodPushSlices}
	request.Payload = rpc.PackPayload(p.packed, push.Slices)
	p.packed, p.encoded = request.Payload.Data, request.Append(p.encoded[:0])
	if r.client.SendPacked(relay, wire.MethodForward, rpc.PackedPayload{Data: p.encoded}) != nil {
		r.selector.RecordFailure(relay)
		return false
	}
	r.relayedCalls.Inc()
	return true
}
