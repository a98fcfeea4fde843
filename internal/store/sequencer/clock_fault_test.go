package sequencer

import (
	"testing"
	"time"
)

// A time daemon corrects a slow clock by running it up to 10% fast, and the monotonic clock with it. All nodes
// of the test share one monotonic clock, so their wall clocks run slowly instead.
func TestFastMonotonicClockOfTheLeaderDoesNotAdvanceTheClusterTime(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		const interval = 110 * time.Millisecond
		for range 300 {
			time.Sleep(interval)
			for _, node := range c.nodes {
				node.clockOffset.Add(-int64(interval / 11))
			}
		}
		clockTime := time.Now().Add(time.Duration(c.nodes[0].clockOffset.Load()))
		if offset := c.commitUpdate("key").response.State.WallTime.Sub(clockTime); offset > 500*time.Millisecond {
			t.Errorf("the cluster time is %v ahead of the voters' clocks, expected at most 500ms", offset)
		}
	})
}
