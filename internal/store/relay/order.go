package relay

import (
	"errors"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// An OrderRelay keeps its records long enough for a subscriber's renewal. One that is further behind asks a voter.
const (
	orderRetention   = 500 * time.Millisecond
	maxRetainedBytes = 2 * wire.SubscriptionBytes
)

var (
	errNotRetained = errors.New("the relay does not have the next order record")
	errStopped     = errors.New("the relay has stopped")
)

// OrderRelay passes the order records that a storage node receives to its subscribers, as they
// arrived and before they are applied. Its zero value is ready, and it is safe for concurrent use.
type OrderRelay struct {
	mutex sync.Mutex
	// parts is a section of the commit order with no gap. Two neighbors may overlap.
	parts         []retainedPart
	retainedBytes int
	// version is that of the last record that the node has received.
	version       kv.Version
	subscriptions Subscriptions
	isStopped     bool
}

type retainedPart struct {
	Part
	previousVersion kv.Version
	receiveTime     time.Time
}

// Serve handles wire.MethodSubscribeRelay on server.
func (r *OrderRelay) Serve(server *rpc.Server) {
	server.Handle(wire.MethodSubscribeRelay, func(payload []byte, reply rpc.Reply) {
		request, err := wire.DecodeSubscribeRequest(payload)
		if err != nil {
			reply.Fail(err)
			return
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.subscriptions.Add(request, reply)
		r.serveLocked()
	})
}

// Publish takes over encoded, which holds records. The node must have accepted the last of them just now.
func (r *OrderRelay) Publish(encoded []byte, records []wire.OrderRecord) {
	// A voter builds such a record for one subscriber, from the position of that subscriber.
	replacesTopology := slices.ContainsFunc(records, func(record wire.OrderRecord) bool {
		return len(record.Changes) > 0 && record.Changes[0].Replace != nil
	})
	previousVersion, version := records[0].PreviousVersion, records[len(records)-1].Version
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if replacesTopology || previousVersion > r.version || version <= r.version {
		r.parts, r.retainedBytes = nil, 0
	}
	r.version = version
	if !replacesTopology {
		part := Part{Records: rpc.NewSharedPayload(encoded), Version: version}
		r.parts = append(r.parts, retainedPart{part, previousVersion, time.Now()})
		r.retainedBytes += len(encoded)
	}
	r.serveLocked()
}

// Stop fails the present and all later subscriptions.
func (r *OrderRelay) Stop() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStopped = true
	r.serveLocked()
}

func (r *OrderRelay) serveLocked() {
	for len(r.parts) > 0 && (r.retainedBytes > maxRetainedBytes || time.Since(r.parts[0].receiveTime) > orderRetention) {
		r.retainedBytes -= r.parts[0].Records.GetSize()
		r.parts[0], r.parts = retainedPart{}, r.parts[1:]
	}
	r.subscriptions.Serve(r.findPart, math.MaxInt) // A group is small, and shares the retained parts.
}

// findPart may return records that the subscriber has, since that accepts only the successor of its last.
func (r *OrderRelay) findPart(after kv.Version) (Part, error) {
	switch {
	case r.isStopped:
		return Part{}, errStopped
	case after >= r.version:
		return Part{}, nil
	case len(r.parts) == 0 || after < r.parts[0].previousVersion:
		return Part{}, errNotRetained
	}
	return r.parts[sort.Search(len(r.parts), func(i int) bool { return r.parts[i].Version > after })].Part, nil
}
