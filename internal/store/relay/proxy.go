package relay

import (
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// gatherDelay is how long a proxy waits for further calls. Busy clients send at the same instants.
const gatherDelay = 500 * time.Microsecond

// proxy forwards the calls of several clients together, so that they share packets in both directions.
//
// Invariant: each reply is the destination's answer to that one request, which was forwarded after it
// arrived. A proxy is therefore equivalent to a network that delays or loses messages. A cached or
// shared read version could precede an acknowledged commit.
type proxy struct {
	client         *rpc.Client
	getLayout      func() *Layout
	job            *eventloop.Job
	forwardedCalls prometheus.Counter

	mutex sync.Mutex
	// queue is in the order of arrival, which a client's dependent batches rely on for speed.
	queue []queuedCall
}

type queuedCall struct {
	wire.RelayRequest
	reply rpc.Reply
}

// ServeProxy handles wire.MethodForward on server. It forwards through client, and only to store nodes.
func ServeProxy(server *rpc.Server, client *rpc.Client, getLayout func() *Layout, registerer prometheus.Registerer) {
	p := &proxy{client: client, getLayout: getLayout}
	p.job = client.GetLoop().NewJob(eventloop.PriorityHigh, p.forwardCalls)
	p.forwardedCalls = promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "lamina_proxy_forwarded_calls_total", Help: "Calls of API nodes that this node has forwarded to the sequencer.",
	})
	server.Handle(wire.MethodForward, p.queueCall)
}

func (p *proxy) queueCall(payload []byte, reply rpc.Reply) {
	request, err := wire.DecodeRelayRequest(payload)
	if err == nil && p.getLayout().FindNode(request.Destination) == nil {
		err = fmt.Errorf("the proxy knows no store node at %q", request.Destination)
	}
	if err != nil {
		reply.Fail(err)
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.queue) == 0 {
		p.job.ScheduleAfter(gatherDelay)
	}
	p.queue = append(p.queue, queuedCall{request, reply})
}

func (p *proxy) forwardCalls() {
	p.mutex.Lock()
	calls := p.queue
	p.queue = make([]queuedCall, 0, len(calls))
	p.mutex.Unlock()
	p.forwardedCalls.Add(float64(len(calls)))
	for _, call := range calls {
		p.client.Start(call.Destination, call.Method, call.Payload, call.reply.Finish)
	}
}
