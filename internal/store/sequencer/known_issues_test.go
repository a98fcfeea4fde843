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

func TestNodeRolledBackToItsRecoveryDoesNotElectItself(t *testing.T) {
	t.Parallel()
	var isElected bool
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		survivor := c.findLeader()
		c.commitUpdate("key")
		c.crashNodes(c.nodes...)
		if _, err := ForceRecovery(survivor.disk, testDirectory, RecoveryOptions{NodeName: survivor.Name, Now: time.Now()}); err != nil {
			t.Fatal(err)
		}
		oldDisk := survivor.copyDisk()
		c.startNodes(c.nodes...)
		c.waitUntilHealthy()
		c.crashNodes(survivor)
		survivor.disk = oldDisk
		c.partitionNodes(survivor)
		c.startNodes(survivor)
		time.Sleep(10 * time.Second)
		isElected = survivor.view.Load().isElected
	})
	laminatest.LogExpectedFailure(t, isElected, "a directory that is rolled back to its forced recovery starts a second group")
}
