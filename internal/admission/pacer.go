package admission

import (
	"math"
	"time"
)

const controlInterval = 100 * time.Millisecond

// Rates are costs per second and node. One core spends about 400 MB of cost in that time.
const (
	// congestedRate keeps bulk calls and jobs moving, whatever small calls need.
	congestedRate = 4 << 20
	// The rate of bulk calls starts at initialCallRate, and falls to minCallRate while small calls are slow.
	minCallRate          = 16 << 20
	initialCallRate      = 32 << 20
	maxCallRatePerThread = 128 << 20
	// A node with no small calls learns of the others' latency a second late, so it searches no higher than this.
	maxReportedCallRate = 128 << 20
	// Jobs have few workers and small batches, so only congestion lowers their rate.
	jobRate = 160 << 20

	// These factors apply once per control interval.
	rateGrowth    = 1.03
	rateReduction = 0.7
)

const (
	// minSampleCount calls give a mean latency that the mix of operations hardly changes.
	minSampleCount = 40
	// Small calls are slow above slowFactor times the baseline plus schedulingNoise.
	slowFactor      = 1.2
	schedulingNoise = 500 * time.Microsecond
)

// rates holds the cost that each class may start per second.
type rates [classCount]float64

func newRates(callRate, jobRate float64) rates {
	return rates{classHigh: math.Inf(1), classModerate: callRate, classLarge: callRate, classLow: callRate, classJob: jobRate, classLoad: callRate}
}

func newUnlimitedRates() rates { return newRates(math.Inf(1), math.Inf(1)) }

// latencySample sums the latencies of some small calls.
type latencySample struct {
	callCount int64
	total     time.Duration
}

// observation is what the pacer learns from one control interval.
type observation struct {
	latencySample
	// hasStopped means that the small calls ended during the interval, or before it.
	isCongested, hasStopped bool
	bulkUse
	// peers combines the other nodes' last reports.
	peers load
}

// pacer chooses the rates of bulk work. It does no I/O.
//
// Its signal is the mean latency of small calls, which covers every resource that they need:
// this node's CPU, the network, the logs and the storage nodes.
type pacer struct {
	callRate, maxCallRate float64
	// activity is a moving average of the small calls per interval, capped so that it decays in 0.3 s.
	activity float64
	sample   latencySample
	// baseline is the mean latency without bulk calls, or 0 before the first sample.
	baseline time.Duration
	isSlow   bool
}

func newPacer(threadCount int) *pacer {
	return &pacer{callRate: initialCallRate, maxCallRate: float64(threadCount) * maxCallRatePerThread}
}

// update returns the rates for the next interval, and this node's load in the last one.
func (p *pacer) update(observed observation) (rates, load) {
	p.activity = (p.activity + float64(min(observed.callCount, 4))) / 2
	if observed.hasStopped {
		p.activity = 0
	}
	own := load{
		HasSmallCalls: p.activity >= 0.75, IsCongested: observed.isCongested,
		RunsBulk: observed.wasUsed, CanYield: observed.wasUsed && p.callRate > minCallRate,
	}
	p.addSample(observed.latencySample, own.CanYield || observed.peers.CanYield)
	own.IsSlow = own.HasSmallCalls && p.isSlow
	if !own.HasSmallCalls && !own.IsCongested {
		return p.adjustRates(observed.peers, latencySample{}, observed.wasPaced, maxReportedCallRate), own
	}
	return p.adjustRates(own, p.sample, observed.wasPaced, p.maxCallRate), own
}

func (p *pacer) addSample(observed latencySample, canBulkYield bool) {
	p.sample.callCount += observed.callCount
	p.sample.total += observed.total
	if p.sample.callCount < minSampleCount {
		// A sample can take several intervals, in which the rate must not grow past saturation. So it
		// is slow as soon as it would be with its remaining calls at the baseline.
		projectedTotal := p.sample.total + time.Duration(minSampleCount-p.sample.callCount)*p.baseline
		p.isSlow = p.isSlow || (p.baseline > 0 && p.exceedsThreshold(projectedTotal/minSampleCount))
		return
	}
	mean := p.sample.total / time.Duration(p.sample.callCount)
	p.sample = latencySample{}
	switch {
	case p.baseline == 0:
		p.baseline = mean
	case mean < p.baseline:
		p.baseline -= (p.baseline - mean) / 8
	case !canBulkYield:
		// The baseline must not absorb a delay that a lower rate would remove, nor much of a stall.
		p.baseline += min(mean-p.baseline, p.baseline) / 32
	}
	p.isSlow = p.exceedsThreshold(mean)
}

func (p *pacer) exceedsThreshold(mean time.Duration) bool {
	return mean > time.Duration(slowFactor*float64(p.baseline))+schedulingNoise
}

// adjustRates takes an empty partial sample if smallCalls are the peers', since no call would complete this node's.
func (p *pacer) adjustRates(smallCalls load, partial latencySample, wasPaced bool, maxRate float64) rates {
	switch {
	case smallCalls.IsCongested:
		p.callRate = minCallRate
		return newRates(congestedRate, congestedRate)
	case !smallCalls.HasSmallCalls:
		p.callRate = initialCallRate
		return newUnlimitedRates()
	case smallCalls.IsSlow:
		p.callRate = max(p.callRate*rateReduction, minCallRate)
	case p.baseline > 0 && partial.callCount > 0 && p.exceedsThreshold(partial.total/time.Duration(partial.callCount)):
		// The partial sample has too few calls to lower the rate, but enough to suspend its growth.
	case wasPaced || p.callRate < initialCallRate:
		p.callRate = min(p.callRate*rateGrowth, maxRate)
	default: // A rate that is not used is not known to be safe.
		p.callRate = max(p.callRate/rateGrowth, initialCallRate)
	}
	return newRates(p.callRate, jobRate)
}
