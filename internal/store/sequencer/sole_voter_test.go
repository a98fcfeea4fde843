package sequencer

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A bootstrap and a forced recovery start the log with a snapshot that has one
// voter. These tests restart that voter with only this prefix of the log.

// interruptCatchUp erases the disk of node, and stops node once it has stored
// the leader's snapshot but no entry.
func (c *testCluster) interruptCatchUp(node *testNode) {
	c.crashNodes(node)
	node.disk = vfs.NewCrashableMem()
	syncDelay := node.syncDelay.Swap(int64(20 * time.Millisecond))
	c.startNodes(node)
	c.waitUntil("a snapshot", 5*time.Second, node.HasState)
	c.partitionNodes(node)
	time.Sleep(time.Second)
	c.crashNodes(node)
	node.syncDelay.Store(syncDelay)
}

// expectSafeRestart starts node in a partition, then heals it and restarts all nodes.
func (c *testCluster) expectSafeRestart(node *testNode, batch committedBatch) {
	c.t.Helper()
	c.partitionNodes(node)
	c.startNodes(node)
	if voters := node.view.Load().state.Configuration.Voters; len(voters) != 1 || voters[0].Name != node.Name {
		c.t.Fatalf("the disk has voters %v; expected only %s", voters, node.Name)
	}
	time.Sleep(10 * time.Second)
	if node.view.Load().isElected {
		c.t.Fatalf("%s elected itself; expected it to wait for the other voters", node.Name)
	}
	c.crashNodes(c.nodes...)
	c.network.Heal()
	c.startNodes(c.nodes...)
	c.waitUntilHealthy()
	c.expectVerdict(batch)
}

func TestErasedBootstrapNodeDoesNotElectItself(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(_ *testing.T, c *testCluster) {
		batch := c.commitUpdate("key")
		c.interruptCatchUp(c.nodes[0])
		c.expectSafeRestart(c.nodes[0], batch)
	})
}

func TestErasedRecoveredNodeDoesNotElectItself(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		c.commitUpdate("key")
		survivor := c.findLeader()
		c.crashNodes(c.nodes...)
		if _, err := ForceRecovery(survivor.disk, testDirectory, RecoveryOptions{NodeName: survivor.Name, Now: time.Now()}); err != nil {
			t.Fatal(err)
		}
		c.startNodes(c.nodes...)
		c.waitUntilHealthy()
		batch := c.commitUpdate("key")
		c.interruptCatchUp(survivor)
		c.expectSafeRestart(survivor, batch)
	})
}

func TestNodeRolledBackToItsBootstrapDoesNotElectItself(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 0)
		node := c.nodes[0]
		if err := node.Bootstrap(c.newContext(15*time.Millisecond), c.buildBootstrapRequest()); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("error %v; expected a timeout during the bootstrap", err)
		}
		oldDisk := node.copyDisk()
		c.waitUntilHealthy()
		batch := c.commitUpdate("key")
		c.crashNodes(node)
		node.disk = oldDisk
		c.expectSafeRestart(node, batch)
	})
}

// recoverLeader stops all nodes, and returns the leader after its forced recovery.
func (c *testCluster) recoverLeader() *testNode {
	c.commitUpdate("key")
	survivor := c.findLeader()
	c.crashNodes(c.nodes...)
	for range 2 { // a repeated recovery keeps the former voters
		options := RecoveryOptions{NodeName: survivor.Name, Now: time.Now()}
		if summary, err := ForceRecovery(survivor.disk, testDirectory, options); err != nil || len(summary.FormerVoters) != 2 {
			c.t.Fatalf("summary %+v and error %v; expected 2 former voters", summary, err)
		}
	}
	return survivor
}

func TestNodeRolledBackToItsRecoveryDoesNotElectItself(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(_ *testing.T, c *testCluster) {
		survivor := c.recoverLeader()
		oldDisk := survivor.copyDisk()
		c.startNodes(c.nodes...)
		c.waitUntilHealthy()
		batch := c.commitUpdate("key")
		c.crashNodes(survivor)
		survivor.disk = oldDisk
		c.expectSafeRestart(survivor, batch)
	})
}

func TestSecondVoterAfterARecoveryIsAFormerVoter(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 2, func(t *testing.T, c *testCluster) {
		survivor := c.recoverLeader()
		formerVoters := slices.DeleteFunc(slices.Clone(c.nodes[:3]), func(node *testNode) bool { return node == survivor })
		for _, node := range formerVoters {
			node.disk = vfs.NewCrashableMem()
			node.syncDelay.Store(int64(time.Second)) // it answers the cold start, but stores no log before its crash
		}
		c.startNodes(c.nodes...)
		c.waitUntil("an election", 10*time.Second, func() bool { return survivor.view.Load().isElected })
		c.crashNodes(formerVoters...)
		time.Sleep(30 * time.Second)
		if voters := survivor.GetState().VoterNames; len(voters) != 1 {
			t.Fatalf("voters %v without a former voter; expected only %s", voters, survivor.Name)
		}
		formerVoters[0].syncDelay.Store(0)
		c.startNodes(formerVoters[0])
		c.waitUntil("3 voters", time.Minute, func() bool {
			leader := c.findLeader()
			return leader != nil && leader.GetState().ActiveVoterCount == 3
		})
	})
}
