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
				var offset time.Duration
				err := leader.runTask(c.newContext(time.Second), func(r *raftMember, finish func(error)) {
					offset = time.Until(r.leader.clock.getTime())
					finish(nil)
				})
				if err != nil || offset.Abs() > time.Millisecond {
					t.Errorf("the median is off by %v with the error %v, although most clocks are correct", offset, err)
				}
				// The last applied record is older by its delayed replication.
				if offset := time.Until(leader.getLeaderState(leader.view.Load()).WallTime); offset > time.Millisecond {
					t.Errorf("the cluster time is %v ahead, although most clocks are correct", offset)
				}
			})
		})
	}
}
