package admission

import (
	"math"
	"time"
)

const controlInterval = 100 * time.Millisecond

// Rates are costs per second. One core spends about 400 MB of cost in that time.
const (
	// minRate keeps bulk work moving, whatever small calls need.
	minRate = 4 << 20
	// initialRate is where the search for a rate starts.
	initialRate = 32 << 20
)

const (
	// Bulk work is paced while the cluster has at least minSmallCallRate small calls a second.
	minSmallCallRate = 10
	// targetSlowShare is the share of small calls that may be slow, so slow ones stay beyond their p99.
	targetSlowShare = 0.008
	// The debt of slow calls takes at most maxDebtIntervals to repay, and a credit lasts maxCreditIntervals.
	maxDebtIntervals   = 100
	maxCreditIntervals = 50
	// While in debt, the rate stays below ceilingShare of that at which calls last became slow.
	ceilingShare = 0.75
	// An interval in which slowShareToHalve of the calls are slow halves the rate.
	slowShareToHalve = 0.06
	// The rate grows by startGrowth per interval until calls become slow, and then by steadyGrowth.
	startGrowth  = 1.3
	steadyGrowth = 1.08

	// Heavy bulk work uses half of its rate, heavyRate, or heavyCallCount concurrent calls. It
	// pauses for the first pauseDuration of every pausePeriod of the wall clock.
	// Work in flight has ended after drainDuration.
	heavyCallCount = 16
	heavyRate      = 4 * initialRate
	pausePeriod    = 10 * time.Second
	pauseDuration  = 600 * time.Millisecond
	drainDuration  = 200 * time.Millisecond

	// averagingWeight is the weight of one interval in an average over about two seconds.
	averagingWeight = 0.05
)

// observation is what the pacer learns from one control interval.
type observation struct {
	latencies [KindOther]histogram
	bulkUse
	// peers combines the other nodes' last reports.
	peers load
}

// pacer chooses the highest rate of bulk work at which small calls stay fast. It does no I/O.
//
// A small call is slow if it takes much longer than the baseline: the latency of such calls
// while no node runs bulk work. Under constant bulk work there is no such time, so all nodes
// pause it together, briefly. Without the common pause, each node would take the delay that
// the others cause for its baseline, and latency would rise without bound. Clocks that
// disagree make the baseline too high, which costs only latency.
type pacer struct {
	rate       float64
	isStarting bool // No call has been slow since the rate was at most initialRate.
	baselines  [KindOther]baseline
	// coldIntervalCount counts the intervals with small calls but no baseline.
	coldIntervalCount int
	// slowDebt counts the recent slow calls beyond targetSlowShare. A small excess of bulk work can
	// delay many calls, so the rate returns to that level only when enough fast ones have followed.
	slowDebt, ceiling float64
	// wasReduced means that the last interval lowered the rate.
	wasReduced bool
	// These are averages per interval.
	clientCallCount, bulkCost float64
	// needsProbes means that only other nodes have small calls; see sendProbeReads.
	needsProbes   bool
	lastHeavyTime time.Time
	isPaused      bool
}

func newPacer() *pacer { return &pacer{rate: initialRate, isStarting: true} }

// update returns the rate for the next interval, and this node's load in the last one.
func (p *pacer) update(now time.Time, observed *observation) (rate float64, own load) {
	callCount, slowCount, hasBaseline := p.classifyCalls(observed)
	clientCallCount := callCount - observed.latencies[kindProbe].countFrom(0)
	p.clientCallCount += averagingWeight * (clientCallCount - p.clientCallCount)
	p.bulkCost += averagingWeight * (float64(observed.cost) - p.bulkCost)
	own = load{
		HasSmallCalls: p.clientCallCount >= minSmallCallRate*controlInterval.Seconds(),
		RunsBulk:      observed.cost > SmallCallCost || observed.runningCount > 0 || observed.wasPaced,
		IsHeavy:       p.getUsedRate() >= min(p.rate/2, heavyRate) || observed.runningCount >= heavyCallCount,
	}
	if own.IsHeavy || observed.peers.IsHeavy {
		p.lastHeavyTime = now
	}
	p.needsProbes = !own.HasSmallCalls && observed.peers.HasSmallCalls && own.RunsBulk

	// Until there is a baseline, the node runs at minRate, which is as good as quiet once a backlog has drained.
	p.coldIntervalCount++
	if hasBaseline || (!own.HasSmallCalls && !observed.peers.HasSmallCalls) {
		p.coldIntervalCount = 0
	}
	p.learnBaselines(now, observed, (!own.RunsBulk && !observed.peers.RunsBulk) || p.coldIntervalCount > confirmationIntervalCount)
	switch {
	case !own.HasSmallCalls && !observed.peers.HasSmallCalls:
		p.rate, p.isStarting, p.slowDebt, p.isPaused = initialRate, true, 0, false
		return unlimitedRate, own
	case !hasBaseline:
		p.rate, p.isStarting = minRate, true
	case !p.isPaused:
		p.adjustRate(callCount, slowCount, observed.wasPaced)
	}

	wasPaused := p.isPaused
	p.isPaused = getPausePhase(now) < pauseDuration && (wasPaused || now.Sub(p.lastHeavyTime) < pausePeriod/2)
	if p.isPaused {
		return 0, own
	}
	for kind := 0; wasPaused && kind < len(p.baselines); kind++ {
		p.baselines[kind].endPause()
	}
	return p.rate, own
}

func getPausePhase(now time.Time) time.Duration { return now.Sub(now.Truncate(pausePeriod)) }

func (p *pacer) getUsedRate() float64 { return p.bulkCost / controlInterval.Seconds() }

// classifyCalls counts the small calls, and those that were slow.
func (p *pacer) classifyCalls(observed *observation) (callCount, slowCount float64, hasBaseline bool) {
	for kind := range p.baselines {
		callCount += observed.latencies[kind].countFrom(0)
		if p.baselines[kind].isKnown() {
			hasBaseline = true
			slowCount += p.baselines[kind].countSlowCalls(&observed.latencies[kind])
		}
	}
	return callCount, slowCount, hasBaseline
}

func (p *pacer) learnBaselines(now time.Time, observed *observation, isQuiet bool) {
	for kind := range p.baselines {
		p.baselines[kind].addInterval(&observed.latencies[kind], isQuiet)
		if p.isPaused && getPausePhase(now) >= drainDuration+controlInterval {
			p.baselines[kind].addPauseInterval(&observed.latencies[kind])
		}
	}
}

// adjustRate applies one interval's calls. isPaced means that the rate held a bulk call back.
func (p *pacer) adjustRate(callCount, slowCount float64, isPaced bool) {
	allowedCount := targetSlowShare * max(p.clientCallCount, callCount)
	excessCount := slowCount - targetSlowShare*callCount
	p.slowDebt = min(max(p.slowDebt+excessCount, -allowedCount*maxCreditIntervals), allowedCount*maxDebtIntervals)
	isReduced := p.slowDebt > 0 && excessCount > 0
	if isReduced && !p.wasReduced {
		p.ceiling = ceilingShare * p.rate
	}
	p.wasReduced = isReduced
	switch {
	case isReduced:
		halvingCount := min(excessCount/callCount/slowShareToHalve, 1)
		p.rate, p.isStarting = p.rate*math.Exp2(-halvingCount), false
	case p.slowDebt > 0 && p.rate >= p.ceiling:
	case isPaced && p.isStarting:
		p.rate *= startGrowth
	case isPaced || p.rate < initialRate:
		p.rate *= steadyGrowth
	case p.rate > 2*p.getUsedRate():
		// A rate that is not used is not known to be safe.
		p.rate = max(p.rate/steadyGrowth, initialRate)
		p.isStarting = p.isStarting || p.rate == initialRate
	}
	p.rate = max(p.rate, minRate)
}
