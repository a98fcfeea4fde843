package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/test/history"
)

// nodeFault is a fault of some nodes, with its repair.
type nodeFault struct {
	name           string
	inject, repair func(...*node)
}

func (c *cluster) listNodeFaults() []nodeFault {
	return []nodeFault{
		{"kill", c.killNodes, c.startNodes},
		{"pause", c.pauseNodes, c.resumeNodes},
		{"isolate", c.isolateNodes, func(...*node) { c.healNetwork() }},
	}
}

// TestReportStalls checks the history, and only logs the stalls and elections.
// For figures that other tests do not disturb, run it alone.
func TestReportStalls(t *testing.T) {
	requireFullSet(t)
	t.Parallel()
	c := startCluster(t, clusterOptions{usesProxies: true, workload: history.Config{ClientCount: 24, MaxPayloadBytes: 1000}})
	type interval struct {
		name       string
		start, end time.Duration
		termCount  uint64
		faultyNode *node
	}
	var intervals []interval
	measureInterval := func(name string, faultyNode *node, action func()) {
		time.Sleep(shortFault) // so that no call overlaps two intervals
		term, start := c.getStatus().Term, c.run.GetElapsedTime()
		action()
		intervals = append(intervals, interval{name, start, c.run.GetElapsedTime(), c.getStatus().Term - term, faultyNode})
	}
	c.waitUntilHealthy()
	measureInterval("no fault", nil, func() { c.runLoadFor(trimDelay) })
	for _, target := range []struct {
		name   string
		choose func() *node
	}{{"leader", c.findLeader}, {"follower", c.chooseFollower}, {"API node", c.chooseAPINode}} {
		for _, fault := range c.listNodeFaults() {
			n, name := target.choose(), fault.name+" "+target.name
			measureInterval(name, n, func() {
				fault.inject(n)
				c.runLoadFor(2 * shortFault)
			})
			measureInterval("  repair", n, func() {
				fault.repair(n)
				c.waitUntilHealthy()
			})
		}
	}
	recorded := c.finishAndCheck()
	t.Log("targets: no election without a fault; a stall under 1000 ms for the leader and under 250 ms for another node")
	for _, i := range intervals {
		statistics := excludeCallsTo(*recorded, slices.Index(c.apiNodes, i.faultyNode)).ComputeStatistics(i.start, i.end)
		t.Logf("%-16s %d new terms, %v", i.name, i.termCount, statistics)
	}
}

// excludeCallsTo removes the calls with an attempt on one API node. While that
// node is faulty, their latency measures the client's hedge delay.
func excludeCallsTo(recorded history.History, nodeIndex int) *history.History {
	isExcluded := map[int64]bool{}
	for _, attempt := range recorded.Attempts {
		if attempt.NodeIndex == nodeIndex {
			isExcluded[attempt.ID] = true
		}
	}
	recorded.Attempts = slices.DeleteFunc(slices.Clone(recorded.Attempts), func(a *history.Attempt) bool { return isExcluded[a.ID] })
	return &recorded
}
