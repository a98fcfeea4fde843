package admission

import (
	"math"
	"slices"
	"time"
)

const (
	// A baseline needs minBaselineCount calls, and remembers about maxBaselineCount.
	minBaselineCount = 50
	maxBaselineCount = 4000
	// confirmationIntervalCount covers the delay with which other nodes report bulk work.
	confirmationIntervalCount = 12
)

// baseline is the latency of one kind of small call while no node runs bulk work.
type baseline struct {
	latencies histogram
	// unconfirmed holds the last intervals, if they seemed to have no bulk work.
	unconfirmed []histogram
	// pause holds the calls of the current pause of bulk work.
	pause histogram
	// threshold is the latency from which a call is slow, or 0 while there are too few calls.
	threshold time.Duration
}

func (b *baseline) isKnown() bool { return b.threshold > 0 }

// addInterval learns from an interval once the following ones have been quiet too.
func (b *baseline) addInterval(latencies *histogram, isQuiet bool) {
	if !isQuiet {
		b.unconfirmed = b.unconfirmed[:0]
		return
	}
	if len(b.unconfirmed) == confirmationIntervalCount {
		b.latencies.addRecent(&b.unconfirmed[0], maxBaselineCount)
		b.unconfirmed = slices.Delete(b.unconfirmed, 0, 1)
		b.updateThreshold()
	}
	b.unconfirmed = append(b.unconfirmed, *latencies)
}

// addPauseInterval collects calls during a pause. While latency is still falling, a
// backlog of bulk work is draining, and the earlier calls are dropped.
func (b *baseline) addPauseInterval(latencies *histogram) {
	if latencies.countFrom(0) > 0 && b.pause.getQuantile(0.9) > 2*latencies.getQuantile(0.9) {
		b.pause = histogram{}
	}
	b.pause.addRecent(latencies, math.Inf(1))
}

// endPause adds the pause's calls. They are too few to show rare delays, so they replace
// the baseline only if that is plainly from a fault or another load. In case a backlog
// outlasted the pause, the threshold at most doubles.
func (b *baseline) endPause() {
	if b.pause.countFrom(0) >= minBaselineCount && b.latencies.getQuantile(0.9) > 2*b.pause.getQuantile(0.9) {
		b.latencies = histogram{}
	}
	b.latencies.addRecent(&b.pause, maxBaselineCount)
	b.pause = histogram{}
	previous := b.threshold
	b.updateThreshold()
	if previous > 0 {
		b.threshold = min(b.threshold, 2*previous)
	}
}

func (b *baseline) updateThreshold() {
	if b.latencies.countFrom(0) >= minBaselineCount {
		// The p90 bounds the effect of one stall. The constant is scheduling noise.
		b.threshold = min(b.latencies.getQuantile(0.99)*7/4, 8*b.latencies.getQuantile(0.9)) + 250*time.Microsecond
	}
}

func (b *baseline) countSlowCalls(latencies *histogram) float64 {
	return latencies.countFrom(findBucket(b.threshold))
}
