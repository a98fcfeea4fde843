package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// A hot spot is a node with far more than its share of the writes or reads. Balancing, which moves
// one replica of a range in each moveInterval, would take minutes to relieve it.

const (
	hotSpotThreshold float64 = 1.5
	// The first nodes that report a rise of the load exceed the mean until the others report it too. So no range
	// is split or moved for its load until loadRiseDelay after the mean has grown by maxSteadyGrowth in one round.
	maxSteadyGrowth float64       = 1.1
	loadRiseDelay   time.Duration = 3 * planInterval
	// hotSpotMoveInterval lets the new replicas of a range measure it before it moves again.
	hotSpotMoveInterval time.Duration = 4 * time.Second
	maxMovesPerHotSpot  int           = 32
)

// getLoadRatio returns the larger ratio of the writes and reads in load to those of the mean node.
func (p *planner) getLoadRatio(load cost) float64 {
	scale := p.getScale()
	return max(load[writeDimension]/scale[writeDimension], load[readDimension]/scale[readDimension])
}

// updateHotSpots must precede the moves of a plan, so that a node is relieved to the mean, not to hotSpotThreshold.
func (p *planner) updateHotSpots() {
	if scale := p.getScale(); max(scale[writeDimension]/p.lastScale[writeDimension],
		scale[readDimension]/p.lastScale[readDimension]) > maxSteadyGrowth {
		p.loadRiseTime = p.now
	}
	p.lastScale = p.getScale()
	for _, node := range p.nodes {
		node.isHotSpot = p.areLoadsReliable() && p.getLoadRatio(node.cost) > hotSpotThreshold
	}
}

func (c *cluster) isLoadRising() bool { return c.now.Sub(c.loadRiseTime) < loadRiseDelay }

// planHotSpots moves ranges off each hot spot, the most load per copied byte first. A range
// that has just been split has only its share of the parent's load, which is good enough.
func (p *planner) planHotSpots() {
	hasRebuild, smallBytes := p.hasRebuild(), p.policy.MaxRangeBytes/smallRangeDivisor
	getBenefit := func(r *rangeState) float64 {
		return p.getLoadRatio(r.getCost()) / float64(max(r.load.Bytes, smallBytes))
	}
	sources := selectMatches(p.nodes, func(node *nodeState) bool { return node.isHotSpot })
	for _, source := range selectWindow(sources, p.balanceRound, maxSourcesPerPlan) {
		ranges := selectMatches(source.memberOf, func(r *rangeState) bool {
			return p.isSettled(r) && p.now.Sub(r.moveTime) >= hotSpotMoveInterval && p.getLoadRatio(r.getCost()) > 0 &&
				p.countCurrentCopies(r, r.Replicas) > 0
		})
		slices.SortStableFunc(ranges, func(a, b *rangeState) int { return cmp.Compare(getBenefit(b), getBenefit(a)) })
		for _, r := range ranges[:min(len(ranges), maxMovesPerHotSpot)] {
			if p.getLoadRatio(source.cost) > imbalanceThreshold && len(p.changes) < maxChangesPerPlan {
				p.moveOffHotSpots(r, hasRebuild)
			}
		}
	}
}

// moveOffHotSpots replaces, in one move, each replica of r on a hot spot for which a better node exists.
func (p *planner) moveOffHotSpots(r *rangeState, hasRebuild bool) {
	replicas := slices.Clone(r.Replicas)
	for i, id := range r.Replicas {
		source := p.findNode(id)
		if !source.isHotSpot {
			continue
		}
		target := p.chooseLeastLoaded(r, subtractIDs(replicas, []wire.NodeID{id}))
		if target != nil && !slices.Contains(r.Replicas, target.ID) && p.getMoveGain(r, source, target) > 0 &&
			p.mayStartBalancingMove(r, source, target, hasRebuild) {
			replicas[i] = target.ID
		}
	}
	p.spreadToReplicas(r, replicas)
}

// spreadToReplicas is moveToReplicas for a move that the load must not slow.
func (p *planner) spreadToReplicas(r *rangeState, replicas []wire.NodeID) {
	p.moveToReplicas(r, replicas)
	r.isSpreading = r.isChanged
}

// isBeingSpread reports whether r waits for scattering, or is in a move of spreadToReplicas.
func (c *cluster) isBeingSpread(r *rangeState) bool {
	return r.isSpreading || c.scatterKeys[string(r.Begin)]
}

// isAnyRangeSpreading reports whether a range that begins at one of keys is worth waiting for. With no more
// storage nodes than replicas it has no other node to go to, and with fewer it waits until one returns.
func (c *cluster) isAnyRangeSpreading(keys [][]byte) bool {
	nodeCount := countMatches(c.nodes, func(node *nodeState) bool {
		return node.HasRole(wire.RoleStorage) && !node.IsDown && !c.needsEvacuation(node)
	})
	return nodeCount > c.replicaCount && slices.ContainsFunc(keys, func(key []byte) bool {
		r := c.findRange(key)
		return r != nil && c.isBeingSpread(r)
	})
}
