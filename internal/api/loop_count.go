package api

import "time"

const (
	// A further loop starts when the active ones are busy for more than maxBusyShare of the time.
	// One stops when the others could take its work and stay below mergedBusyShare. The two
	// are close because the same work takes about a tenth less time on one loop fewer.
	maxBusyShare    = 0.65
	mergedBusyShare = 0.6
	// The crowded values apply if the further loop leaves no core for the other threads. Loops that
	// wait for a core delay calls for longer than fewer and busier ones, and take more CPU time.
	crowdedMaxBusyShare    = 0.88
	crowdedMergedBusyShare = 0.82
	// On a machine that withholds CPU time, loops are busy for longer than they compute. With spare
	// cores, these values apply to that elapsed time too, so the node uses more of its slower cores.
	maxElapsedShare    = 0.8
	mergedElapsedShare = 0.72
	// minSpareCoreCount has one core for a further loop, and one for the other threads.
	minSpareCoreCount = 2
	// Without a spare core, a further loop starts only after the others have needed it for crowdedStartDelay.
	// The backlog of a garbage collection ends sooner, and the further loop would slow all others.
	crowdedStartDelay time.Duration = 2 * time.Second
	// starvationMemory is how long a loop stays that was added because the others got too little CPU time.
	starvationMemory time.Duration = 30 * time.Second
)

// loopDemand is the input of chooseActiveCount.
type loopDemand struct {
	now time.Time
	// These are sums of the loops' busy shares. Only elapsedLoopCount includes their waits for a core.
	busyLoopCount, elapsedLoopCount float64
	isSaturated                     bool
	countSpareCores                 func() int
}

// loopCountPolicy decides how many loops are active. Its zero value is ready.
type loopCountPolicy struct {
	// starvationTime is when the loops last saturated below crowdedMaxBusyShare, as beside other programs.
	starvationTime time.Time
	// shortageStart is the time since which every interval has needed a further loop, or zero.
	shortageStart time.Time
}

// chooseActiveCount returns the next count of active loops.
func (p *loopCountPolicy) chooseActiveCount(activeCount int, demand loopDemand) int {
	busyShare := demand.busyLoopCount / float64(activeCount)
	isBusy := busyShare > maxBusyShare || demand.elapsedLoopCount/float64(activeCount) > maxElapsedShare
	isStarved := busyShare > maxBusyShare && busyShare <= crowdedMaxBusyShare && demand.isSaturated
	hasShortage := isStarved || busyShare > crowdedMaxBusyShare
	if !hasShortage {
		p.shortageStart = time.Time{}
	} else if p.shortageStart.IsZero() {
		p.shortageStart = demand.now
	}
	switch {
	case isBusy && demand.countSpareCores() >= minSpareCoreCount:
		return activeCount + 1
	case hasShortage && (demand.countSpareCores() > 0 || demand.now.Sub(p.shortageStart) >= crowdedStartDelay):
		p.shortageStart = time.Time{}
		if isStarved {
			p.starvationTime = demand.now
		}
		return activeCount + 1
	case activeCount > 1 && !demand.isSaturated && p.canServeDemand(activeCount-1, demand):
		return activeCount - 1
	}
	return activeCount
}

// canServeDemand reports whether loopCount loops, which is one fewer than are active, would suffice.
func (p *loopCountPolicy) canServeDemand(loopCount int, demand loopDemand) bool {
	busyShare := demand.busyLoopCount / float64(loopCount)
	if busyShare < mergedBusyShare && demand.elapsedLoopCount/float64(loopCount) < mergedElapsedShare {
		return true
	}
	isStarved := demand.now.Sub(p.starvationTime) < starvationMemory
	return busyShare < crowdedMergedBusyShare && !isStarved && demand.countSpareCores() == 0
}
