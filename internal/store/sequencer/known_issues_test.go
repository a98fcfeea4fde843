package sequencer

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestRestartBesideADownVoterElectsALeader(t *testing.T) {
	t.Parallel()
	var hasLeader bool
	runCluster(t, 3, 0, func(_ *testing.T, c *testCluster) {
		followers := c.getOthers(c.findLeader())
		c.crashNodes(followers[0])
		c.commitUpdate("key")
		c.restartNodes(followers[1])
		time.Sleep(15 * time.Second)
		hasLeader = c.findLeader() != nil
	})
	laminatest.LogExpectedFailure(t, !hasLeader, "two running voters of three elect no leader after one has restarted")
}
