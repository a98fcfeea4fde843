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

// gatherDelay is how long a node waits for further calls. Busy clients send at the same instants.
const gatherDelay = 500 * time.Microsecond

// forwarder passes on the calls of several senders together, so that they share packets in both directions.
// It does not decompress a request.
//
// Invariant: each reply is the destination's answer to that one request, which was forwarded after it
// arrived. A relay is therefore equivalent to a network that delays or loses messages. A cached or
// shared read version could precede an acknowledged commit.
type forwarder struct {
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

// ServeForwarding lets server be a proxy or a push relay. It forwards through client, and only to store nodes.
func ServeForwarding(
	server *rpc.Server,
	client *rpc.Client,
	getLayout func() *Layout,
	registerer prometheus.Registerer,
) {
	f := &forwarder{client: client, getLayout: getLayout}
	f.job = client.GetLoop().NewJob(eventloop.PriorityHigh, f.forwardCalls)
	f.forwardedCalls = promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "lamina_store_forwarded_calls_total",
		Help: "Calls to the sequencer and pushes of slices that this node has forwarded for others.",
	})
	server.Handle(wire.MethodForward, f.queueCall)
}

func (f *forwarder) queueCall(payload []byte, reply rpc.Reply) {
	request, err := wire.DecodeRelayRequest(payload)
	if err == nil && f.getLayout().FindNode(request.Destination) == nil {
		err = fmt.Errorf("the relay knows no store node at %q", request.Destination)
	}
	if err != nil {
		reply.Fail(err)
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.queue) == 0 {
		f.job.ScheduleAfter(gatherDelay)
	}
	f.queue = append(f.queue, queuedCall{request, reply})
}

func (f *forwarder) forwardCalls() {
	f.mutex.Lock()
	calls := f.queue
	f.queue = make([]queuedCall, 0, len(calls))
	f.mutex.Unlock()
	f.forwardedCalls.Add(float64(len(calls)))
	for _, call := range calls {
		if call.reply.IsOneWay() {
			_ = f.client.SendPacked(call.Destination, call.Method, call.Payload) // the sender's probes detect a loss
		} else {
			f.client.StartPacked(call.Destination, call.Method, call.Payload, call.reply.Finish)
		}
	}
}
