package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/membership"
)

func (c *testCluster) getVoters() membership.Set {
	return c.waitForLeader().view.Load().state.Configuration.Voters
}

func (c *testCluster) findFollowers() []*testNode {
	leader := c.waitForLeader()
	return slices.DeleteFunc(c.getServingVoters(leader), func(node *testNode) bool { return node == leader })
}

func (c *testCluster) waitForReplacement(timeout time.Duration, nodes ...*testNode) {
	c.t.Helper()
	c.waitUntil("the replacement of the faulty voters", timeout, func() bool {
		voters := c.getVoters()
		return !slices.ContainsFunc(nodes, func(node *testNode) bool { return voters.FindName(node.Name) >= 0 })
	})
}

func (c *testCluster) expectConstantVoters(duration time.Duration) {
	c.t.Helper()
	expected := c.getVoters()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if actual := c.getVoters(); !slices.Equal(actual, expected) {
			c.t.Fatalf("the voters are %v, expected %v", actual, expected)
		}
	}
}

func TestVoterThatAnswersOnlyProbesIsReplaced(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*testCluster) *testNode{
		"slow disk of a follower": func(c *testCluster) *testNode {
			follower := c.findFollowers()[0]
			follower.syncDelay.Store(int64(time.Second))
			return follower
		},
		"slow disk of the leader": func(c *testCluster) *testNode {
			c.findLeader().syncDelay.Store(int64(time.Second))
			return c.findLeader()
		},
		"no outbound connection": func(c *testCluster) *testNode {
			follower := c.findFollowers()[0]
			c.network.BlockOutgoingDials(follower.hostName)
			c.network.ResetOutgoingConnections(follower.hostName)
			return follower
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(_ *testing.T, c *testCluster) {
				c.waitForReplacement(8*time.Second, injectFault(c))
				time.Sleep(time.Second)
				c.expectConstantVoters(25 * time.Second)
				c.crashNodes(c.findLeader())
				c.waitUntil("a leader", time.Second, func() bool { return c.findLeader() != nil })
			})
		})
	}
}

func TestReplacedVoterReturnsOnceItsDiskIsFast(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 3, func(_ *testing.T, c *testCluster) {
		follower := c.findFollowers()[0]
		follower.syncDelay.Store(int64(time.Second))
		c.waitForReplacement(8*time.Second, follower)
		follower.syncDelay.Store(int64(time.Millisecond))
		c.waitUntil("the preferred voter", 5*time.Second, func() bool { return c.getVoters().FindName(follower.Name) >= 0 })
	})
}

func TestUniformlySlowVotersAreNotReplaced(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 3, func(_ *testing.T, c *testCluster) {
		for index, node := range c.nodes[:3] { // the spare nodes stay fast, so a replacement would succeed
			node.syncDelay.Store(int64(time.Second + time.Duration(index)*70*time.Millisecond))
			time.Sleep(300 * time.Millisecond)
		}
		c.expectConstantVoters(30 * time.Second)
	})
}

func TestSlowLearnerDoesNotBlockARestartedVoter(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 3, func(_ *testing.T, c *testCluster) {
		followers := c.findFollowers()
		slow, restarted := followers[0], followers[1]
		c.crashNodes(slow)
		c.waitForReplacement(8*time.Second, slow)
		slow.syncDelay.Store(int64(4 * time.Second)) // more than maxLearnerLag idle records
		c.startNodes(slow)
		time.Sleep(40 * time.Second)
		c.waitUntil("the slow learner", 15*time.Second, func() bool {
			return c.findLeader().view.Load().state.Configuration.Learners.FindName(slow.Name) >= 0
		})
		c.restartNodes(restarted)
		c.waitUntil("three voters", 2*time.Second, func() bool { return len(c.getServingVoters(c.findLeader())) == 3 })
	})
}

func TestTwoVotersWithFullDisksAreReplaced(t *testing.T) {
	t.Parallel()
	runCluster(t, 5, 3, func(_ *testing.T, c *testCluster) {
		full := c.findFollowers()[:2]
		for _, node := range full {
			node.isDiskFull.Store(true)
		}
		c.waitForReplacement(30*time.Second, full...)
	})
}

func TestTwoStalledLearnersDoNotExcludeTheSpareNodes(t *testing.T) {
	t.Parallel()
	runCluster(t, 5, 3, func(_ *testing.T, c *testCluster) {
		stalled := c.findFollowers()[:2]
		for _, node := range stalled {
			c.network.BlockOutgoingDials(node.hostName)
		}
		c.restartNodes(stalled...) // each answers probes under a new Raft id, and acknowledges nothing
		c.waitForReplacement(25*time.Second, stalled...)
	})
}

func TestSlowVoterStaysIfItsReplacementGivesAZoneTheMajority(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(_ *testing.T, c *testCluster) {
		slow := c.nodes[2] // the only spare node is in the zone of c.nodes[0]
		slow.syncDelay.Store(int64(time.Second))
		c.expectConstantVoters(15 * time.Second)
		c.crashNodes(slow)
		c.waitForReplacement(8*time.Second, slow)
	})
}

func TestReplacedVoterDoesNotReturnJustBelowTheLagLimit(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 3, func(_ *testing.T, c *testCluster) {
		follower := c.findFollowers()[0]
		follower.syncDelay.Store(int64(time.Second))
		c.waitForReplacement(8*time.Second, follower)
		follower.syncDelay.Store(int64(350 * time.Millisecond))
		c.expectConstantVoters(30 * time.Second)
	})
}

func TestQueueOfAppendsIsNotASlowLink(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader()
		for queueDelay := time.Duration(0); queueDelay <= 600*time.Millisecond; queueDelay += 50 * time.Millisecond {
			c.network.SetLatencyModel(func(packet simnet.Packet) time.Duration {
				if packet.Source == leader.hostName && packet.IsFromDialer {
					return queueDelay + time.Millisecond
				}
				return time.Millisecond
			})
			time.Sleep(200 * time.Millisecond) // too gradual for an election timeout
		}
		for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			if c.findLeader() != leader {
				t.Fatalf("%s is no longer the leader, expected it to stay", leader.Name)
			}
		}
	})
}
