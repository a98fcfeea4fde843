package relay

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Router sends a client's idempotent calls through a proxy, if the cluster has any. It repeats a call directly
// when the proxy fails or is late. It is safe for concurrent use.
//
// Invariant: a caller gets an error only from a direct call, so a failed proxy is never mistaken for a failed destination.
type Router struct {
	client    *rpc.Client
	getLayout func() *Layout
	location  wire.Location
	clientID  uint64
	selector  Selector

	calls                     *prometheus.CounterVec
	proxiedCalls, hedgedCalls prometheus.Counter

	mutex  sync.Mutex
	routes map[routeKey]*route
}

type routeKey struct {
	destination string
	method      rpc.Method
}

// NewRouter returns the Router of a client at location. Its random clientID spreads the clients over the proxies.
func NewRouter(client *rpc.Client, getLayout func() *Layout, location wire.Location, clientID uint64) *Router {
	r := &Router{client: client, getLayout: getLayout, location: location, clientID: clientID, routes: map[routeKey]*route{}}
	r.calls = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "lamina_store_proxy_calls_total",
		Help: "Calls to the sequencer that were sent through a proxy, and those of them that were hedged with a direct call.",
	}, []string{"event"})
	r.proxiedCalls, r.hedgedCalls = r.calls.WithLabelValues("sent"), r.calls.WithLabelValues("hedged")
	return r
}

// GetCollector returns the metrics of r.
func (r *Router) GetCollector() prometheus.Collector { return r.calls }

// ChooseProxy returns the address of the proxy for the next call, or "".
func (r *Router) ChooseProxy() string {
	for address := range r.getLayout().ListProxies(r.location, r.clientID) {
		if r.selector.IsUsable(address) {
			return address
		}
	}
	return ""
}

// Start is rpc.Client.Start. The destination may receive the call more than once.
func (r *Router) Start(destination string, method rpc.Method, payload []byte, done rpc.Callback) {
	proxy := r.ChooseProxy()
	if proxy == "" || proxy == destination {
		r.client.Start(destination, method, payload, done)
		return
	}
	r.proxiedCalls.Inc()
	route := r.getRoute(routeKey{destination, method})
	c := &proxiedCall{
		router: r, route: route, proxy: proxy, done: done,
		request: wire.RelayRequest{Destination: destination, Method: method, Payload: payload},
	}
	encoded := c.request.Encode()
	c.request.Payload = encoded[len(encoded)-len(payload):] // the caller may reuse payload
	c.timer = r.client.GetLoop().NewJob(eventloop.PriorityHigh, c.handleTimeout)
	c.timer.ScheduleAfter(route.getHedgeDelay())
	r.client.Start(proxy, wire.MethodForward, encoded, c.handleProxyReply)
	if route.countCall() {
		c.startDirectCall(func([]byte, error) {})
	}
}

func (r *Router) getRoute(key routeKey) *route {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.routes[key] == nil {
		r.routes[key] = &route{callCount: r.clientID}
	}
	return r.routes[key]
}

// proxiedCall is one call of Router.Start.
type proxiedCall struct {
	router  *Router
	route   *route
	proxy   string
	request wire.RelayRequest
	// timer starts the hedge, and after its success judges the proxy.
	timer *eventloop.Job

	mutex sync.Mutex
	// done is nil once it has been called.
	done                                          rpc.Callback
	isHedged, hasHedgeSucceeded, hasProxyAnswered bool
}

func (c *proxiedCall) startDirectCall(done rpc.Callback) {
	startTime := time.Now()
	c.router.client.Start(c.request.Destination, c.request.Method, c.request.Payload, func(response []byte, err error) {
		if err == nil {
			c.route.addSample(time.Since(startTime))
		}
		done(response, err)
	})
}

// handleProxyReply does not pass on an error, which may be the proxy's own.
func (c *proxiedCall) handleProxyReply(response []byte, err error) {
	if err != nil {
		c.timer.Schedule()
		return
	}
	c.mutex.Lock()
	c.hasProxyAnswered = true
	c.mutex.Unlock()
	c.timer.StopTimer()
	c.finish(response, nil)
}

// handleHedgeReply gives the proxy one more hedge delay. If the destination was slow, its reply follows within that.
func (c *proxiedCall) handleHedgeReply(response []byte, err error) {
	c.mutex.Lock()
	c.hasHedgeSucceeded = err == nil
	isProxyLate := err == nil && !c.hasProxyAnswered
	c.mutex.Unlock()
	if isProxyLate {
		c.timer.ScheduleAfter(c.route.getHedgeDelay())
	}
	c.finish(response, err)
}

func (c *proxiedCall) handleTimeout() {
	c.mutex.Lock()
	needsHedge, hasProxyFailed := !c.hasProxyAnswered && !c.isHedged, !c.hasProxyAnswered && c.hasHedgeSucceeded
	c.isHedged = true
	c.mutex.Unlock()
	if needsHedge {
		c.router.hedgedCalls.Inc()
		c.startDirectCall(c.handleHedgeReply)
	} else if hasProxyFailed {
		c.router.selector.RecordFailure(c.proxy)
	}
}

func (c *proxiedCall) finish(response []byte, err error) {
	c.mutex.Lock()
	done := c.done
	c.done = nil
	c.mutex.Unlock()
	if done != nil {
		done(response, err)
	}
}
