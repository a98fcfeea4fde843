package relay

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// publishRecords publishes one part, with a record for each of versions but the first.
func publishRecords(relay *OrderRelay, changes []wire.Change, versions ...kv.Version) {
	var records []wire.OrderRecord
	var encoded []byte
	for i, version := range versions[1:] {
		// The bitmap makes the part large enough to be compressed.
		batches := []wire.OrderedBatch{{Version: version, Committed: make(wire.Bitmap, 4<<10)}}
		records = append(
			records,
			wire.OrderRecord{PreviousVersion: versions[i], Version: version, Batches: batches, Changes: changes},
		)
		encoded = records[i].Append(encoded)
	}
	relay.Publish(encoded, records)
}

func TestOrderRelaySendsOnlyASectionOfTheOrder(t *testing.T) {
	publishOneMore := func(relay *OrderRelay) { publishRecords(relay, nil, 30, 40) }
	cases := map[string]struct {
		request wire.SubscribeRequest
		// before and after run on either side of the request, on a relay that has the records from 10 to 30.
		before, after func(*OrderRelay)
		expected      []string
	}{
		"current subscriber": {
			request:  wire.SubscribeRequest{After: 30},
			after:    publishOneMore,
			expected: []string{"40"},
		},
		"subscriber behind": {
			request:  wire.SubscribeRequest{After: 10},
			after:    publishOneMore,
			expected: []string{"20", "30", "40"},
		},
		"subscriber ahead":      {request: wire.SubscribeRequest{After: 40}, after: publishOneMore},
		"subscriber far behind": {request: wire.SubscribeRequest{After: 5}, expected: []string{"error"}},
		"expired records": {
			request: wire.SubscribeRequest{
				After: 10,
			}, before: func(*OrderRelay) { time.Sleep(2 * orderRetention) }, expected: []string{"error"},
		},
		"gap after a restart of the applier": {
			request: wire.SubscribeRequest{
				After: 10,
			}, before: func(relay *OrderRelay) { publishRecords(relay, nil, 50, 60) }, expected: []string{"error"},
		},
		"record that replaces the topology": {
			request: wire.SubscribeRequest{After: 30}, expected: []string{"error"},
			after: func(relay *OrderRelay) { publishRecords(relay, []wire.Change{{Replace: &wire.Topology{}}}, 30, 40) },
		},
		"stopped relay": {
			request:  wire.SubscribeRequest{After: 30},
			after:    (*OrderRelay).Stop,
			expected: []string{"error"},
		},
		"hedge": {
			request: wire.SubscribeRequest{After: 30, IsHedge: true}, expected: []string{"40", "end"},
			after: func(relay *OrderRelay) {
				time.Sleep(wire.HedgeSubscriptionDuration)
				publishOneMore(relay)
			},
		},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, relay := simnet.New(1), new(OrderRelay)
				server, client := rpc.NewServer(
					network.NewHost("relay").Listen("relay:1"),
				), rpc.NewClient(
					network.NewHost("node").Dial,
				)
				defer server.Close()
				defer client.Close()
				relay.Serve(server)
				publishRecords(relay, nil, 10, 20, 30)
				if c.before != nil {
					c.before(relay)
				}
				var mutex sync.Mutex
				var events []string
				addEvent := func(event string) {
					mutex.Lock()
					defer mutex.Unlock()
					events = append(events, event)
				}
				client.StartStream("relay:1", wire.MethodSubscribeRelay, c.request.Encode(), func(payload []byte) {
					records, _ := wire.DecodeOrderRecords(payload)
					for _, record := range records {
						addEvent(fmt.Sprint(record.Version))
					}
				}, func(_ []byte, err error) { addEvent(map[bool]string{true: "end", false: "error"}[err == nil]) })
				time.Sleep(50 * time.Millisecond)
				if c.after != nil {
					c.after(relay)
				}
				time.Sleep(50 * time.Millisecond)
				mutex.Lock()
				defer mutex.Unlock()
				if !slices.Equal(events, c.expected) {
					t.Errorf("the subscriber received %v, expected %v", events, c.expected)
				}
			})
		})
	}
}
