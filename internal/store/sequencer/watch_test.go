package sequencer

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestWatchWithAnEarlierTermReturnsAtOnce(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		former := c.findLeader()
		request := wire.WatchRequest{Epoch: former.GetState().Topology.Epoch, Term: former.view.Load().term}
		if err := former.TransferLeadership(c.newContext(time.Second)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		response, err := wire.WatchTopology.Call(c.newContext(wire.WatchTimeout/10), c.client, former.Address, request)
		if expected := c.findLeader().Address; err != nil || response.Leader != expected {
			t.Errorf("the watch returned the leader %q, error %v; expected %q", response.Leader, err, expected)
		}
	})
}
