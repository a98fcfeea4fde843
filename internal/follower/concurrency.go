package follower

import "time"

const (
	minConcurrency     int = 2
	initialConcurrency int = 4
	// Up to moderateConcurrency, any call that is not slow counts as fast.
	moderateConcurrency int = 16
	// A call is fast below fastLatency, and slow above slowLatency. Both are scaled up for a network
	// on which even the fastest call takes over baseLatency.
	baseLatency time.Duration = 100 * time.Millisecond
	fastLatency time.Duration = 7 * baseLatency
	slowLatency time.Duration = 10 * baseLatency
)

// concurrencyLimit doubles with each round of fast calls that it has limited, and halves with each round
// of mostly slow ones. A large cluster so gets many calls, and an overloaded one few.
type concurrencyLimit struct {
	// Invariant: 1 <= current <= maximum.
	current, maximum int
	minLatency       time.Duration
	decreaseTime     time.Time
	// slowShare is a decaying share of the calls since decreaseTime. One slow node is no overload.
	slowShare float64
}

func newConcurrencyLimit(maximum int) concurrencyLimit {
	return concurrencyLimit{current: min(initialConcurrency, maximum), maximum: maximum, minLatency: attemptTimeout}
}

// recordCall follows the end of a call, whose latency includes its retries.
func (l *concurrencyLimit) recordCall(startTime time.Time, isLimiting bool) {
	latency := time.Since(startTime)
	l.minLatency = min(l.minLatency, latency)
	scaled := time.Duration(float64(latency) / max(float64(l.minLatency)/float64(baseLatency), 1))
	if !startTime.After(l.decreaseTime) { // The call ran under the earlier limit.
		return
	}
	weight := 1 / float64(l.current)
	l.slowShare *= 1 - weight
	if scaled > slowLatency {
		l.slowShare += weight
	} else if isLimiting && (scaled < fastLatency || l.current < moderateConcurrency) {
		l.current = min(l.current+1, l.maximum)
	}
	if l.slowShare > 0.6 {
		l.current, l.decreaseTime, l.slowShare = max(l.current/2, min(minConcurrency, l.maximum)), time.Now(), 0
	}
}
