package sequencer

import (
	"fmt"
	"testing"
	"time"
)

func TestDelayedProbeRepliesDoNotShiftWallTime(t *testing.T) {
	for _, leaderOffset := range []time.Duration{0, time.Hour, -time.Hour} {
		t.Run(fmt.Sprint("leaderOffset=", leaderOffset), func(t *testing.T) {
			t.Parallel()
			runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
				leader := c.findLeader()
				leader.clockOffset.Store(int64(leaderOffset))
				for _, follower := range c.getOthers(leader) {
					c.network.SetDelay(follower.hostName, 300*time.Millisecond)
				}
				time.Sleep(3 * time.Second)
				if skew := time.Until(leader.getLeaderState(leader.view.Load()).WallTime); skew.Abs() > time.Millisecond {
					t.Errorf("wall time is off by %v, although a majority of the clocks is correct", skew)
				}
			})
		})
	}
}
