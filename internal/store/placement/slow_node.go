package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/platform/scheduling"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// A node is slow if its lag or its scheduling delay is far above the median, so no node of a cluster that is
// slow everywhere is. Clients avoid it at once. If it stays slow, it gives away a part of its write load too.

const (
	slowLagMargin time.Duration = 100 * time.Millisecond
	// A node may seem well only because it is avoided. So the avoidance outlasts the slowness,
	// and doubles whenever the node is slow again within relapseWindow of its end.
	minAvoidance  time.Duration = 2 * time.Second
	maxAvoidance  time.Duration = 32 * time.Second
	relapseWindow time.Duration = 5 * time.Second
	// The others must absorb the work, so at most one node in avoidedNodeDivisor is avoided, or a single one.
	avoidedNodeDivisor int = 4
	// A node's share of the load is halved after each halvingDelay of slowness, which outlasts
	// a flush or a compaction. It doubles after each doublingDelay without.
	halvingDelay    time.Duration = 30 * time.Second
	doublingDelay   time.Duration = 10 * time.Minute
	maxHalvingCount int           = 3
)

// slowness is the state of one node. An episode is a series of avoidances with gaps below relapseWindow.
type slowness struct {
	avoidance        time.Duration
	avoidanceEndTime time.Time
	// halvingTime is the start of the episode, or the last halving in it.
	halvingTime time.Time
	// recoveryTime is the last time of slowness, or the last doubling since.
	recoveryTime time.Time
	halvingCount int
}

// getLoadShare returns the part of the mean load that the node should have.
func (s *slowness) getLoadShare() float64 { return 1 / float64(int(1)<<s.halvingCount) }

// getApplyLag omits the network delay to the leader, which is part of lag but no sign of overload.
func (n *nodeState) getApplyLag() time.Duration { return max(0, n.lag-n.report.RoundTrip) }

func (c *cluster) isAvoided(node *nodeState) bool {
	return c.now.Before(node.slowness.avoidanceEndTime)
}

// updateSlowNodes returns wire.Admission.SlowNodes.
func (c *cluster) updateSlowNodes() (avoided wire.NodeSet) {
	following := selectMatches(c.nodes, c.isFollowing)
	slices.SortStableFunc(following, func(a, b *nodeState) int { return cmp.Compare(b.getApplyLag(), a.getApplyLag()) })
	isSlow := func(node *nodeState) bool {
		return c.isMachineSlow(node) || (c.isFollowing(node) &&
			scheduling.IsSlower(node.getApplyLag(), following[len(following)/2].getApplyLag(), slowLagMargin))
	}
	freeCount := max(1, max(len(following), len(c.nodes)/2)/avoidedNodeDivisor) - countMatches(c.nodes, c.isAvoided)
	isOther := func(node *nodeState) bool { return !c.isFollowing(node) }
	for _, node := range slices.Concat(following, selectMatches(c.nodes, isOther)) {
		switch s := &node.slowness; {
		case (c.isAvoided(node) || freeCount > 0) && isSlow(node):
			if !c.isAvoided(node) {
				freeCount--
				s.startAvoidance(c.now)
			}
			c.recordSlowness(node)
		case s.halvingCount > 0 && c.now.Sub(s.recoveryTime) >= doublingDelay:
			s.halvingCount, s.recoveryTime = s.halvingCount-1, c.now
		}
		if c.isAvoided(node) {
			avoided = avoided.With(node.ID)
		}
	}
	return avoided
}

func (s *slowness) startAvoidance(now time.Time) {
	if now.Sub(s.avoidanceEndTime) < relapseWindow {
		s.avoidance = min(2*s.avoidance, maxAvoidance)
	} else {
		s.avoidance, s.halvingTime = minAvoidance, now
	}
}

func (c *cluster) recordSlowness(node *nodeState) {
	s := &node.slowness
	s.avoidanceEndTime, s.recoveryTime = c.now.Add(s.avoidance), c.now
	if c.now.Sub(s.halvingTime) >= halvingDelay && s.halvingCount < maxHalvingCount && node.HasRole(wire.RoleStorage) {
		s.halvingCount, s.halvingTime = s.halvingCount+1, c.now
		c.recordEvent("halving the share of the load of a node that stays slow", node.Name)
	}
}

// addSlownessCosts gives each slow node the load that it should not have, so that balancing moves as much off it.
func (p *planner) addSlownessCosts() {
	meanLoad := cost{writeDimension: p.meanCost[writeDimension], readDimension: p.meanCost[readDimension]}
	for _, node := range p.nodes {
		node.cost.addScaled(meanLoad, 1-node.slowness.getLoadShare())
	}
}
