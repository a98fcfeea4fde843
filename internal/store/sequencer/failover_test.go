package sequencer

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

var seedCount = flag.Int("seeds", 8, "count of seeds for TestRandomFaults")

func TestLeaderFaultStallsCommitsBriefly(t *testing.T) {
	t.Parallel()
	faults := []struct {
		name     string
		maxStall time.Duration
		inject   func(c *testCluster, leader *testNode)
	}{
		{"crash", 200 * time.Millisecond, func(c *testCluster, leader *testNode) { c.crashNodes(leader) }},
		{"restart", 600 * time.Millisecond, func(c *testCluster, leader *testNode) { c.restartNodes(leader) }},
		{"partition", 600 * time.Millisecond, func(c *testCluster, leader *testNode) { c.partitionNodes(leader) }},
		{"outbound blocked", 600 * time.Millisecond, func(c *testCluster, leader *testNode) { c.blockLinks([]*testNode{leader}, c.getOthers(leader)) }},
		{"inbound blocked", 700 * time.Millisecond, func(c *testCluster, leader *testNode) { c.blockLinks(c.getOthers(leader), []*testNode{leader}) }},
		{"full disk", 600 * time.Millisecond, func(_ *testCluster, leader *testNode) { leader.isDiskFull.Store(true) }},
		{"slow disk", 30 * time.Millisecond, func(_ *testCluster, leader *testNode) { leader.syncDelay.Store(int64(2 * time.Second)) }},
		{"stalled disk", 50 * time.Millisecond, func(_ *testCluster, leader *testNode) { leader.syncDelay.Store(int64(10 * time.Second)) }},
		{"transfer", 100 * time.Millisecond, func(c *testCluster, leader *testNode) {
			if err := leader.TransferLeadership(c.newContext(time.Second)); err != nil {
				c.t.Fatal(err)
			}
			c.crashNodes(leader)
		}},
	}
	for _, voterCount := range []int{3, 5} {
		for _, fault := range faults {
			t.Run(fmt.Sprintf("%s/voters=%d", fault.name, voterCount), func(t *testing.T) {
				runCluster(t, voterCount, 0, func(t *testing.T, c *testCluster) {
					w := c.startWorkload(10 * time.Millisecond)
					time.Sleep(time.Second)
					fault.inject(c, c.findLeader())
					time.Sleep(6 * time.Second)
					c.network.Heal()
					stall := w.verifyHistory()
					t.Logf("longest stall: %v", stall)
					if stall > fault.maxStall {
						t.Errorf("expected at most %v", fault.maxStall)
					}
				})
			})
		}
	}
}

func TestSyncSpikesCauseNoElection(t *testing.T) {
	t.Parallel()
	runCluster(t, 5, 0, func(t *testing.T, c *testCluster) {
		term, w := c.findLeader().GetState().Term, c.startWorkload(20*time.Millisecond)
		for _, delay := range []time.Duration{2 * time.Second, time.Millisecond} {
			for _, node := range c.nodes {
				node.syncDelay.Store(int64(delay))
			}
			time.Sleep(5 * time.Second)
		}
		c.partitionNodes(c.getOthers(c.findLeader())[0])
		time.Sleep(2 * time.Second)
		c.network.Heal()
		w.verifyHistory()
		if actual := c.waitUntilHealthy().GetState().Term; actual != term {
			t.Errorf("term %d; expected %d", actual, term)
		}
	})
}

func TestSlowDisksAndLinksStillElect(t *testing.T) {
	t.Parallel()
	runCluster(t, 5, 0, func(_ *testing.T, c *testCluster) {
		for _, node := range c.nodes {
			node.syncDelay.Store(int64(500 * time.Millisecond))
			c.network.SetDelay(node.Name, 60*time.Millisecond)
		}
		c.crashNodes(c.findLeader())
		c.commitUpdate("key")
		c.restartNodes(c.nodes...)
		c.commitUpdate("key")
	})
}

func TestAnyTwoOfFiveVotersAreReplaced(t *testing.T) {
	t.Parallel()
	for first := range 5 {
		for second := range first {
			t.Run(fmt.Sprint(first, second), func(t *testing.T) {
				runCluster(t, 5, 2, func(_ *testing.T, c *testCluster) {
					batch, lost := c.commitUpdate("key"), []*testNode{c.nodes[first], c.nodes[second]}
					c.crashNodes(lost...)
					c.waitUntilHealthy()
					c.expectVerdict(batch)

					lost[0].disk, lost[1].disk = vfs.NewCrashableMem(), vfs.NewCrashableMem()
					c.startNodes(lost...)
					c.waitUntil("the preferred voters", 10*time.Second, func() bool { return slices.Equal(c.getServingVoters(c.findLeader()), c.nodes[:5]) })
					c.waitUntilHealthy()
					c.expectVerdict(batch)
				})
			})
		}
	}
}

func TestDrainingLeaderIsReplacedInItsZone(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{1, 3} {
		runCluster(t, voterCount, 3, func(t *testing.T, c *testCluster) {
			w, drained := c.startWorkload(10*time.Millisecond), c.findLeader()
			time.Sleep(2 * time.Second)
			node := *drained.GetState().Topology.FindNodeByName(drained.Name)
			node.IsDraining = true
			c.proposeChanges(wire.Change{PutNode: &node})
			time.Sleep(time.Second)
			voters, zones := c.getServingVoters(c.waitUntilHealthy()), map[string]bool{}
			for _, voter := range voters {
				zones[voter.Zone] = true
			}
			if slices.Contains(voters, drained) || len(zones) != voterCount {
				t.Errorf("voters %v; expected %d zones and not %s", c.findLeader().GetState().Voters, voterCount, drained.Name)
			}
			if stall := w.verifyHistory(); stall > 100*time.Millisecond {
				t.Errorf("commits stalled for %v", stall)
			}
		})
	}
}

func TestRollingRestart(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		w := c.startWorkload(10 * time.Millisecond)
		for _, node := range c.nodes {
			startTime, oldID := time.Now(), node.view.Load().voterID
			if err := node.TransferLeadership(c.newContext(time.Second)); err != nil {
				t.Fatal(err)
			}
			c.restartNodes(node)
			c.waitUntilHealthy()
			elapsed := time.Since(startTime)
			t.Logf("rejoined after %v", elapsed)
			if elapsed > 500*time.Millisecond || node.view.Load().voterID == oldID {
				t.Errorf("expected %s to vote under a new Raft id within 500 ms", node.Name)
			}
		}
		if stall := w.verifyHistory(); stall > 100*time.Millisecond {
			t.Errorf("commits stalled for %v", stall)
		}
	})
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, 3+seed%2*2, seed/2%3, func(t *testing.T, c *testCluster) {
				w, random := c.startWorkload(50*time.Millisecond), rand.New(rand.NewPCG(uint64(seed), 0))
				for range 4 {
					c.injectRandomFaults(random)
				}
				w.verifyHistory()
			})
		})
	}
}

// injectRandomFaults causes a series of faults, in which at most one disk loses
// synced data, and waits for the recovery.
func (c *testCluster) injectRandomFaults(random *rand.Rand) {
	chooseNodes := func() []*testNode {
		return slices.DeleteFunc(slices.Clone(c.nodes), func(*testNode) bool { return random.IntN(3) > 0 })
	}
	faulty := c.nodes[random.IntN(len(c.nodes))]
	oldDisks := []*vfs.MemFS{vfs.NewCrashableMem()}
	for range 12 {
		oldDisks = append(oldDisks, faulty.copyDisk())
		fault, leader := random.IntN(10), c.findLeader()
		c.t.Logf("%v: fault %d", time.Since(c.startTime), fault)
		switch {
		case fault == 0:
			c.crashNodes(chooseNodes()...)
		case fault == 1:
			c.restartNodes(chooseNodes()...)
		case fault == 2:
			c.restartNodes(c.nodes...)
		case fault == 3:
			c.partitionNodes(chooseNodes()...)
		case fault == 4:
			c.blockLinks(chooseNodes(), chooseNodes())
		case fault == 5:
			c.crashNodes(faulty)
			faulty.disk = oldDisks[random.IntN(len(oldDisks))].CrashClone(vfs.CrashCloneCfg{})
			c.startNodes(faulty)
		case fault == 6:
			c.nodes[random.IntN(len(c.nodes))].syncDelay.Store(random.Int64N(int64(time.Second)))
		case fault == 7 && leader != nil:
			_ = c.trimOrder(leader) // it may have lost its quorum
			c.partitionNodes(leader)
		default:
			c.network.Heal()
			c.startNodes(c.nodes...)
		}
		time.Sleep(time.Millisecond << random.IntN(14))
	}
	c.network.Heal()
	for _, node := range c.nodes {
		node.syncDelay.Store(int64(time.Millisecond))
	}
	c.startNodes(c.nodes...)
	c.waitUntilHealthy()
}
