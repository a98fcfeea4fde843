package relay

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestServeStopsAtItsLimitAndPrefersCurrentSubscribers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const address, lastVersion, partBytes = "voter:1", 10, 100
		host := simnet.New(1).NewHost("voter")
		server, client := rpc.NewServer(host.Listen(address)), rpc.NewClient(host.Dial)
		defer server.Close()
		defer client.Close()
		replies := make(chan rpc.Reply)
		server.Handle(wire.MethodSubscribeOrder, func(_ []byte, reply rpc.Reply) { replies <- reply })
		var subscriptions Subscriptions
		partCounts := map[kv.Version]int{} // by the subscriber's first position
		for _, after := range []kv.Version{2, 9, 6} {
			client.StartStream(address, wire.MethodSubscribeOrder, nil, func([]byte) { partCounts[after]++ }, func([]byte, error) {})
			subscriptions.Add(wire.SubscribeRequest{After: after}, <-replies)
		}
		findPart := func(after kv.Version) (Part, error) {
			if after == lastVersion {
				return Part{}, nil
			}
			return Part{Records: rpc.NewSharedPayload(make([]byte, partBytes)), Version: after + 1}, nil
		}
		for turn, expected := range []map[kv.Version]int{{9: 1, 6: 3}, {9: 1, 6: 4, 2: 3}, {9: 1, 6: 4, 2: 7}, {9: 1, 6: 4, 2: 8}} {
			hasBacklog := subscriptions.Serve(findPart, 4*partBytes)
			time.Sleep(100 * time.Millisecond)
			synctest.Wait()
			if !maps.Equal(partCounts, expected) || hasBacklog != (turn < 3) {
				t.Errorf("turn %d: parts %v and hasBacklog %t, expected %v", turn, partCounts, hasBacklog, expected)
			}
		}
	})
}
