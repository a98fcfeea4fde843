package sequencer

import (
	"testing"
	"time"
)

// expectKnownIssue marks an expected failure. It fails once the issue no longer shows.
func expectKnownIssue(t *testing.T, isShown bool, description string) {
	t.Helper()
	if !isShown {
		t.Fatalf("the known issue %q no longer shows; assert the correct behavior instead", description)
	}
	t.Skip("expected failure: " + description)
}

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
	expectKnownIssue(t, !hasLeader, "two running voters of three elect no leader after one has restarted")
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
	expectKnownIssue(t, isElected, "a directory that is rolled back to its forced recovery starts a second group")
}
