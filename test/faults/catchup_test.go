package faults

import (
	"fmt"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

const fastForwardLog = "storage copies the missed changes from other replicas"

// requireNoRebuild fails if a node has erased its storage, or has lost its replicas for an absence.
func (c *cluster) requireNoRebuild() {
	for _, n := range c.storeNodes {
		for _, text := range []string{"storage cannot catch up", "the replicas of a"} {
			if strings.Contains(laminatest.ReadFile(c.t, c.getLogPath(n)), text) {
				c.t.Errorf("the log of %v has %q, although every disk is intact", n, text)
			}
		}
	}
}

func TestLeaderZoneThatFailsAndReturnsFailsNoSDKCall(t *testing.T) {
	requireFullSet(t)
	runScenario(t, clusterOptions{}, func(c *cluster) {
		c.requireNoFailedSDKCall(func() {
			zone := excludeNodes(c.listZone(c.findLeader().zone), c.apiNodes...)
			c.killNodes(zone...)
			c.runLoadFor(2 * shortFault) // the nodes replay the commit log
			c.startNodes(zone...)
			c.waitUntilHealthy()

			zone = excludeNodes(c.listZone(c.findLeader().zone), c.apiNodes...)
			c.killNodes(zone...)
			missedVersion := c.getStatus().Version
			c.waitForStatus("a trim past the absent nodes", func(status *wire.ClusterStatus) error {
				if status.TrimVersion <= missedVersion {
					return fmt.Errorf("trim version %d has not passed %d", status.TrimVersion, missedVersion)
				}
				return nil
			})
			c.startNodes(zone...)
			for _, n := range zone {
				c.waitForLog(n, fastForwardLog)
			}
			c.waitUntilHealthy()
		})
		c.requireNoRebuild()
	})
}

func TestNoSDKCallFailsOnceCommitsResumeAfterACrashOfAllNodes(t *testing.T) {
	requireFullSet(t)
	runScenario(t, clusterOptions{}, func(c *cluster) {
		c.runLoadFor(longFault) // leaves seconds of unflushed writes
		c.killNodes(c.listNodes()...)
		c.startNodes(c.listNodes()...)
		c.waitForStatus("a replica of every range", func(status *wire.ClusterStatus) error {
			if status.UnavailableRangeCount > 0 {
				return fmt.Errorf("%d ranges are unavailable", status.UnavailableRangeCount)
			}
			return nil
		})
		c.waitForCommits()
		c.requireNoFailedSDKCall(func() {
			c.waitUntilHealthy()
			c.runLoadFor(longFault)
		})
		c.requireNoRebuild()
	})
}
