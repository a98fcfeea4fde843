package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/platform/scheduling"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// slowMachineMargin is about the latency of a write.
const slowMachineMargin time.Duration = 5 * time.Millisecond

const actionSlowMachine string = "Check its steal time, its CPU limit and its other programs. " +
	"If this lasts, add a node in its zone and run `lamina drain` for this one."

// isMachineSlow reports whether the scheduling delay of node is far above that of the median live node.
func (c *cluster) isMachineSlow(node *nodeState) bool {
	if !c.isLive(node) || node.report.SchedulingDelay < slowMachineMargin {
		return false
	}
	var delays []time.Duration
	for _, other := range selectMatches(c.nodes, c.isLive) {
		delays = append(delays, other.report.SchedulingDelay)
	}
	slices.Sort(delays)
	return scheduling.IsSlower(node.report.SchedulingDelay, delays[(len(delays)-1)/2], slowMachineMargin)
}

func (c *cluster) addSlowMachines(status *wire.ClusterStatus) {
	for _, node := range selectMatches(c.nodes, c.isMachineSlow) {
		message := fmt.Sprintf("the machine of node %s is slow: the process waits %d ms for a CPU on average",
			node.Name, node.report.SchedulingDelay.Milliseconds())
		status.Details = append(status.Details, health.Problem{Message: message, Action: actionSlowMachine, IsWarning: true})
	}
	for _, node := range c.nodes {
		if node.slowness.halvingCount > 0 && !c.isMachineSlow(node) {
			message := fmt.Sprintf("the machine of node %s has been slow, so it gets %.0f%% of a node's load",
				node.Name, 100*node.slowness.getLoadShare())
			status.Details = append(status.Details, health.Problem{Message: message, Action: actionSlowMachine, IsWarning: true})
		}
	}
}
