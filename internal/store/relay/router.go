package relay

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Router sends idempotent calls through a relay, if the cluster has any. It repeats a call directly
// when the relay fails or is late. It is safe for concurrent use.
//
// Invariant: a caller gets an error only from a direct call, so a failed relay is never mistaken for a failed destination.
type Router struct {
	client *rpc.Client
	// listRelays returns the candidates for destination, the best first.
	listRelays func(destination string) []string
	selector   Selector

	calls                     *prometheus.CounterVec
	relayedCalls, hedgedCalls prometheus.Counter

	mutex  sync.Mutex
	routes map[routeKey]*route
}

type routeKey struct {
	destination string
	method      rpc.Method
}

// NewProxyRouter returns the Router for a client's calls to the sequencer. The client is at location, and its
// random clientID spreads the clients over the proxies. It uses one only while isBusy returns true: a client
// that does not send on the shared ticks would pay for the hop, and have nothing gathered with its calls.
func NewProxyRouter(
	client *rpc.Client, getLayout func() *Layout, location wire.Location, clientID uint64, isBusy func() bool,
) *Router {
	listProxies := func(string) []string {
		if layout := getLayout(); layout.isForced || isBusy() {
			return layout.ListProxies(location, clientID)
		}
		return nil
	}
	return newRouter(client, listProxies, prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "lamina_store_proxy_calls_total",
		Help: "Calls to the sequencer that were sent through a proxy, and those of them that were hedged.",
	}, []string{"event"}))
}

func newRouter(client *rpc.Client, listRelays func(string) []string, calls *prometheus.CounterVec) *Router {
	r := &Router{client: client, listRelays: listRelays, calls: calls, routes: map[routeKey]*route{}}
	r.relayedCalls, r.hedgedCalls = r.calls.WithLabelValues("sent"), r.calls.WithLabelValues("hedged")
	return r
}

// GetCollector returns the metrics of r.
func (r *Router) GetCollector() prometheus.Collector { return r.calls }

// chooseRelay returns the address of the relay for the next call to destination, or "".
func (r *Router) chooseRelay(destination string) string {
	relays := r.listRelays(destination)
	if index := slices.IndexFunc(relays, r.selector.IsUsable); index >= 0 && relays[index] != destination {
		return relays[index]
	}
	return ""
}

// Start is rpc.Client.Start. The destination may receive the call more than once.
func (r *Router) Start(destination string, method rpc.Method, payload []byte, done rpc.Callback) {
	relay := r.chooseRelay(destination)
	if relay == "" {
		r.client.Start(destination, method, payload, done)
		return
	}
	r.relayedCalls.Inc()
	route := r.getRoute(routeKey{destination, method})
	route.hedges.Deposit(hedgeCreditPerCall)
	c := &relayedCall{
		router: r, route: route, relay: relay, done: done,
		request: wire.RelayRequest{Destination: destination, Method: method, Payload: rpc.PackPayload(nil, payload)},
	}
	c.timer = r.client.GetLoop().NewJob(eventloop.PriorityHigh, c.handleTimeout)
	c.timer.ScheduleAfter(route.getHedgeDelay())
	r.client.StartPacked(relay, wire.MethodForward, rpc.PackedPayload{Data: c.request.Encode()}, c.handleRelayReply)
	if route.countCall() {
		c.startDirectCall(c.handleSampleReply)
	}
}

func (r *Router) getRoute(key routeKey) *route {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.routes[key] == nil {
		r.routes[key] = &route{callCount: rand.Uint64()} // so that the routes take their samples at different times
		r.routes[key].pushCount.Store(rand.Uint64())
	}
	return r.routes[key]
}

// relayedCall is one call of Router.Start.
type relayedCall struct {
	router  *Router
	route   *route
	relay   string
	request wire.RelayRequest
	// timer starts the hedge, and after its success judges the relay.
	timer *eventloop.Job

	mutex sync.Mutex
	// done is nil once it has been called.
	done                                                         rpc.Callback
	isHedged, hasHedgeSucceeded, hasRelayAnswered, hasRelayError bool
}

func (c *relayedCall) startDirectCall(done rpc.Callback) {
	startTime := time.Now()
	c.router.client.StartPacked(
		c.request.Destination,
		c.request.Method,
		c.request.Payload,
		func(response []byte, err error) {
			if err == nil {
				c.route.addSample(time.Since(startTime))
			}
			done(response, err)
		},
	)
}

// handleRelayReply does not pass on an error, which may be the relay's own.
func (c *relayedCall) handleRelayReply(response []byte, err error) {
	c.mutex.Lock()
	c.hasRelayAnswered, c.hasRelayError = err == nil, err != nil
	c.mutex.Unlock()
	if err != nil {
		c.timer.Schedule()
		return
	}
	c.timer.StopTimer()
	c.finish(response, nil)
}

// handleSampleReply passes on a success. The sample usually arrives first, and the
// sequencer answers a batch that it has already ordered without the keys of its conflicts.
func (c *relayedCall) handleSampleReply(response []byte, err error) {
	if err == nil {
		c.finish(response, nil)
	}
}

// handleHedgeReply gives the relay one more hedge delay. If the destination was slow, its reply follows within that.
func (c *relayedCall) handleHedgeReply(response []byte, err error) {
	c.mutex.Lock()
	c.hasHedgeSucceeded = err == nil
	isRelayLate := err == nil && !c.hasRelayAnswered
	c.mutex.Unlock()
	if isRelayLate {
		c.timer.ScheduleAfter(c.route.getHedgeDelay())
	}
	c.finish(response, err)
}

func (c *relayedCall) handleTimeout() {
	c.mutex.Lock()
	needsHedge, hasRelayFailed := !c.hasRelayAnswered && !c.isHedged, !c.hasRelayAnswered && c.hasHedgeSucceeded
	// The budget protects a slow destination, which has not got the calls of a failed relay.
	needsBudget := needsHedge && !c.hasRelayError && c.router.selector.IsUsable(c.relay)
	isDeferred := needsBudget && !c.route.hedges.TryWithdraw(hedgeBurst)
	c.isHedged = !isDeferred
	c.mutex.Unlock()
	switch {
	case isDeferred:
		c.timer.ScheduleAfter(c.route.getHedgeDelay())
	case needsHedge:
		c.router.hedgedCalls.Inc()
		c.startDirectCall(c.handleHedgeReply)
	case hasRelayFailed:
		c.router.selector.RecordFailure(c.relay)
	}
}

func (c *relayedCall) finish(response []byte, err error) {
	c.mutex.Lock()
	done := c.done
	c.done = nil
	c.mutex.Unlock()
	if done != nil {
		done(response, err)
	}
}
