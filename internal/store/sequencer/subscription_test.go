package sequencer

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestBacklogOfSubscribersDoesNotWaitForTheNextRecord(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		const subscriberCount, recordBytes = 40, maxServedBytes / 4
		leader := c.findLeader()
		request := wire.SubscribeRequest{After: leader.GetState().Version}.Encode()
		c.proposeChanges(wire.Change{Split: []byte(strings.Repeat("k", recordBytes))})
		time.Sleep(time.Second)
		client := c.newClient("subscriber")
		defer client.Close()
		var servedCount atomic.Int32
		for range subscriberCount {
			client.StartStream(c.getOthers(leader)[0].Address, wire.MethodSubscribeOrder, request, func(part []byte) {
				if len(part) >= recordBytes {
					servedCount.Add(1)
				}
			}, func([]byte, error) {})
		}
		time.Sleep(wire.IdleTickInterval / 2)
		if count := servedCount.Load(); count != subscriberCount {
			t.Errorf("%d subscribers have the large record, expected %d", count, subscriberCount)
		}
	})
}
