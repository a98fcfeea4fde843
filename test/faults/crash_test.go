package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

const (
	// shortFault outlasts an election and the clients' hedge delay.
	shortFault = 1500 * time.Millisecond
	// longFault outlasts a request's deadline and a transaction's lifetime.
	longFault = 7 * time.Second

	shortRebuildDelay = "--rebuild-delay=3s"
)

func TestKillAPINodes(t *testing.T) {
	runScenario(t, clusterOptions{}, func(c *cluster) {
		for _, n := range c.apiNodes {
			c.killNodes(n)
			c.waitForCommits()
			c.startNodes(n)
			laminatest.WaitUntil(t, "a ready API node", n.checkReady)
			c.waitForCommits()
		}
	})
}

func TestKillAllNodes(t *testing.T) {
	runScenario(t, clusterOptions{}, func(c *cluster) {
		c.killNodes(c.listNodes()...)
		c.startNodes(c.listNodes()...)
	})
}

func TestLoseLeaderZoneWithDisks(t *testing.T) {
	runScenario(t, clusterOptions{}, func(c *cluster) {
		zone := c.listZone(c.findLeader().zone)
		c.killNodes(zone...)
		c.wipeDisks(excludeNodes(zone, c.apiNodes...)...)
		c.waitForCommits()
		c.startNodes(zone...)
	})
}

func TestKillAllNodesRepeatedly(t *testing.T) {
	requireFullSet(t)
	runScenario(t, clusterOptions{}, func(c *cluster) {
		// The long run spans a storage flush and a log trim. The others end during recovery.
		for _, runMilliseconds := range []time.Duration{12_000, 100, 400, 1000, 3000} {
			time.Sleep(runMilliseconds * time.Millisecond)
			c.killNodes(c.storeNodes...)
			c.startNodes(c.storeNodes...)
		}
	})
}

func TestKillLeaderRepeatedly(t *testing.T) {
	requireFullSet(t)
	runScenario(t, clusterOptions{}, func(c *cluster) {
		for range 8 {
			leader := c.findLeader()
			c.killNodes(leader)
			c.startNodes(leader)
			c.waitForCommits()
		}
	})
}

func TestKillEachRole(t *testing.T) {
	requireFullSet(t)
	var roles []string
	for _, role := range []string{"sequencer", "log", "storage"} {
		roles = append(roles, role, role, role)
	}
	runScenario(t, clusterOptions{storeRoles: roles}, func(c *cluster) {
		for _, n := range c.storeNodes {
			c.killNodes(n)
			c.runLoadFor(shortFault)
			c.startNodes(n)
			c.waitUntilHealthy()
		}
	})
}

func TestKillEachPair(t *testing.T) {
	requireFullSet(t)
	runScenario(t, clusterOptions{}, func(c *cluster) {
		for i, first := range c.storeNodes {
			for _, second := range c.storeNodes[:i] {
				c.killNodes(first, second)
				c.waitForCommits()
				c.startNodes(first, second)
				c.waitUntilHealthy()
			}
		}
	})
}

func TestKillSequencerMajority(t *testing.T) {
	requireFullSet(t)
	runScenario(t, clusterOptions{}, func(c *cluster) {
		leader := c.findLeader()
		majority := append(excludeNodes(c.storeNodes, leader)[:2], leader)
		c.killNodes(majority...)
		time.Sleep(longFault)
		c.startNodes(majority...)
	})
}

// The lost nodes never return. A third loss shows that the cluster replaced
// their replicas and votes.
func TestLoseTwoNodesPermanently(t *testing.T) {
	requireFullSet(t)
	t.Parallel()
	roles := slices.Concat(slices.Repeat([]string{allRoles}, 5), slices.Repeat([]string{"log,storage"}, 4))
	c := startCluster(t, clusterOptions{storeRoles: roles, storeArguments: []string{shortRebuildDelay}})
	lost := []*node{c.findLeader(), c.chooseFollower()}
	c.killNodes(lost...)
	c.waitForCommits()
	c.waitUntilReplaced(lost...)
	c.killNodes(c.findLeader())
	c.finishAndCheck()
}

func TestLoseEachOfThreeNodesWithDisk(t *testing.T) {
	requireFullSet(t)
	runScenario(t, clusterOptions{storeRoles: slices.Repeat([]string{allRoles}, 3)}, func(c *cluster) {
		for _, n := range c.storeNodes {
			c.killNodes(n)
			c.wipeDisks(n)
			c.waitForCommits()
			c.startNodes(n)
			c.waitUntilHealthy()
		}
	})
}

// A cluster that reports itself healthy must have restored every durable copy,
// in the commit log too. The final kill discards what storage holds only in memory.
func TestLoseEachZoneThenKillAllNodes(t *testing.T) {
	requireFullSet(t)
	runScenario(t, clusterOptions{}, func(c *cluster) {
		for _, n := range c.apiNodes {
			zone := excludeNodes(c.listZone(n.zone), n)
			c.killNodes(zone...)
			c.wipeDisks(zone...)
			c.startNodes(zone...)
			c.waitUntilHealthy()
		}
		c.killNodes(c.storeNodes...)
		c.wipeDisks(c.chooseNode(c.storeNodes))
		c.startNodes(c.storeNodes...)
	})
}

func TestPauseNodes(t *testing.T) {
	requireFullSet(t)
	runScenario(t, clusterOptions{}, func(c *cluster) {
		for _, duration := range []time.Duration{shortFault, longFault} {
			for _, chooseTarget := range []func() *node{c.findLeader, c.chooseFollower, c.chooseAPINode} {
				target := chooseTarget()
				c.pauseNodes(target)
				c.runLoadFor(duration)
				c.resumeNodes(target)
				c.waitUntilHealthy()
			}
		}
	})
}

// The node resumes after its ranges have been rebuilt elsewhere.
func TestPausePastRebuild(t *testing.T) {
	requireFullSet(t)
	runScenario(t, clusterOptions{storeArguments: []string{shortRebuildDelay}}, func(c *cluster) {
		leader := c.findLeader()
		c.pauseNodes(leader)
		c.waitUntilReplaced(leader)
		c.resumeNodes(leader)
	})
}
