package sequencer

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestFollowerThatReceivesOnlyHeartbeatsServesNoTopology(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		leader := c.findLeader()
		follower := c.getOthers(leader)[0]
		c.network.Block(follower.hostName, leader.hostName)
		for follower.GetState().Version+wire.VersionsIn(100*time.Millisecond) > leader.GetState().Version {
			c.commitUpdate("key") // fills the leader's window of unacknowledged appends
		}
		request := wire.WatchRequest{Epoch: leader.GetState().Topology.Epoch}
		c.proposeChanges(wire.Change{Split: []byte("m")})
		if response, err := wire.WatchTopology.Call(t.Context(), c.client, follower.Address, request); err == nil {
			t.Errorf("the stalled follower answered %+v; expected an error, so that the caller asks another voter", response)
		}

		c.network.Heal()
		c.waitUntilHealthy()
		if response, err := wire.WatchTopology.Call(t.Context(), c.client, follower.Address, request); err != nil || len(response.Changes) != 1 {
			t.Errorf("after the partition the follower answered %+v, error %v; expected the split", response, err)
		}
	})
}
