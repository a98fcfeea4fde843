package sequencer

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// The first leader is the only voter until it has recruited the others.
func TestWrongClockOfTheFirstLeaderDoesNotSetTheClusterTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 0)
		c.nodes[0].clockOffset.Store(int64(time.Hour))
		if err := c.nodes[0].Bootstrap(c.newContext(5*time.Second), c.buildBootstrapRequest()); err != nil {
			t.Fatal(err)
		}
		c.waitUntilHealthy()
		time.Sleep(5 * time.Second)
		if offset := time.Until(c.commitUpdate("key").response.State.WallTime); offset.Abs() > time.Second {
			t.Errorf("the cluster time is %v ahead, expected that of the two correct clocks", offset)
		}
	})
}

// Versions pause without a leader, so a read version does not expire during an outage.
func TestNoTransactionCommitsAcrossAnOutage(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		before := c.commitUpdate("other").response.State
		c.crashNodes(c.nodes...)
		time.Sleep(time.Minute)
		c.startNodes(c.nodes...)
		c.waitForLeader()
		if response := c.submitToLeader(buildUpdate(before.Version, "key")); response.Committed.Contains(0) {
			t.Errorf("a transaction that read at %v committed at %v", before.WallTime, response.State.WallTime)
		}
	})
}

// Such a step needs no second round, but would take a slow commit beyond kv.MaxCommitDelay.
func TestNoTransactionCommitsAcrossASmallForwardStep(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		before := c.commitUpdate("other").response.State
		for _, node := range c.nodes {
			node.clockOffset.Store(int64(maxClockStep * 9 / 10))
		}
		time.Sleep(kv.TransactionLifetime * 9 / 10)
		if response := c.submitToLeader(buildUpdate(before.Version, "key")); response.Committed.Contains(0) {
			t.Errorf("a transaction that read at %v committed at %v", before.WallTime, response.State.WallTime)
		}
	})
}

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

func TestConcurrentAndInterruptedResetsLowerTheTimeOnce(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		for round := range 8 {
			for _, offset := range []time.Duration{time.Hour, 0} {
				for _, node := range c.nodes {
					node.clockOffset.Store(int64(offset))
				}
				time.Sleep(2 * time.Second)
			}
			leader := c.waitUntilHealthy()
			var callers sync.WaitGroup
			for range 3 {
				sequencer, ctx := leader.Sequencer, c.newContext(time.Second)
				callers.Go(func() { _, _ = sequencer.handleResetClock(ctx, struct{}{}) }) // The crash may fail it.
			}
			time.Sleep(time.Duration(round) * time.Millisecond / 2)
			c.restartNodes(leader)
			callers.Wait()
			status, err := c.waitUntilHealthy().handleResetClock(c.newContext(time.Second), struct{}{})
			if err != nil || status.IsAhead() || len(status.Resets) != round+1 {
				t.Fatalf("round %d ended with %+v and the error %v, expected %d resets", round, status, err, round+1)
			}
		}
	})
}

func TestForcedRecoveryAfterFastClocks(t *testing.T) {
	t.Parallel()
	runCluster(t, 1, 0, func(t *testing.T, c *testCluster) {
		node := c.nodes[0]
		node.clockOffset.Store(int64(24 * time.Hour))
		time.Sleep(5 * time.Second)
		lastVersion := c.commitUpdate("key").response.State.Version
		c.crashNodes(node)
		node.clockOffset.Store(0)
		time.Sleep(time.Minute)
		recoverNode := func(options RecoveryOptions) (RecoverySummary, error) {
			options.NodeName = node.Name
			return ForceRecovery(node.disk, testDirectory, options)
		}
		slowTime := time.Now().Add(-time.Hour) // as if the clocks had always been ahead
		if _, err := recoverNode(RecoveryOptions{Now: slowTime}); err == nil || !strings.Contains(err.Error(), "--max-downtime") {
			t.Fatalf("the recovery with an earlier clock returned the error %v, expected one that names --max-downtime", err)
		}
		for _, step := range []struct {
			options RecoveryOptions
			minJump time.Duration
		}{{RecoveryOptions{Now: time.Now()}, time.Minute}, {RecoveryOptions{Now: slowTime, MaxDowntime: time.Hour}, time.Hour}} {
			_, err := recoverNode(step.options)
			summary, dryRunError := recoverNode(RecoveryOptions{Now: slowTime, IsDryRun: true})
			jump := time.Duration(summary.LastVersion-lastVersion) * time.Microsecond
			if err != nil || dryRunError != nil || jump < step.minJump || jump > step.minJump+2*recoveryClockMargin {
				t.Fatalf("%+v advanced the version by %v with the errors %v and %v, expected about %v", step.options, jump, err, dryRunError, step.minJump)
			}
			lastVersion = summary.LastVersion
		}
	})
}
