package faults

import (
	"fmt"
	"slices"
	"testing"

	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/history"
)

func TestGrowFromSixToTwelveNodes(t *testing.T) {
	requireFullSet(t)
	recorded := runScenario(t, clusterOptions{workload: history.Config{WarmWriteUnits: 16_000}}, func(c *cluster) {
		c.waitForStatus("a balance over 6 nodes", c.checkBalance)
		for range 6 {
			c.startNodes(c.addStoreNode("log,storage"))
		}
		for _, member := range c.waitForStatus("a balance over 12 nodes", c.checkBalance).Nodes {
			c.logEvent("%s has %d replicas and writes %d keys/s", member.Name, member.ReplicaCount, member.WriteKeys)
		}
	})
	requireNoFailedAttempt(t, recorded)
}

// checkBalance requires each node to hold 0.5 to 1.5 times the mean replica count.
func (c *cluster) checkBalance(status *wire.ClusterStatus) error {
	var counts []int
	for _, member := range status.Nodes {
		counts = append(counts, member.ReplicaCount)
	}
	mean := float64(status.RangeCount*status.ReplicationFactor) / float64(len(c.storeNodes))
	if len(counts) != len(c.storeNodes) || float64(slices.Min(counts)) < 0.5*mean || float64(slices.Max(counts)) > 1.5*mean {
		return fmt.Errorf("the replica counts are %v, with a mean of %.1f", counts, mean)
	}
	return nil
}

func TestDrainLeader(t *testing.T) {
	requireFullSet(t)
	recorded := runScenario(t, clusterOptions{}, func(c *cluster) {
		leader := c.findLeader()
		c.runAdminCommand("drain", leader.name)
		_ = leader.command.Process.Kill() // a removed node may have exited
		<-leader.exited
		c.storeNodes = excludeNodes(c.storeNodes, leader)
	})
	requireNoFailedAttempt(t, recorded)
}
