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
	fastLatency time.Duration = 3 * baseLatency
	slowLatency time.Duration = 10 * baseLatency
)

// concurrencyLimit doubles with each round of fast calls that it has limited, and halves with each round
// of slow ones. A large cluster so gets many calls, and an overloaded one few.
type concurrencyLimit struct {
	// Invariant: 1 <= current <= maximum.
	current, maximum int
	minLatency       time.Duration
	decreaseTime     time.Time
}

func newConcurrencyLimit(maximum int) concurrencyLimit {
	return concurrencyLimit{current: min(initialConcurrency, maximum), maximum: maximum, minLatency: attemptTimeout}
}

// recordCall follows the end of a call, whose latency includes its retries.
func (l *concurrencyLimit) recordCall(startTime time.Time, isLimiting bool) {
	latency := time.Since(startTime)
	l.minLatency = min(l.minLatency, latency)
	scaled := time.Duration(float64(latency) / max(float64(l.minLatency)/float64(baseLatency), 1))
	switch {
	case !startTime.After(l.decreaseTime): // The call ran under the earlier limit.
	case scaled > slowLatency:
		l.current, l.decreaseTime = max(l.current/2, min(minConcurrency, l.maximum)), time.Now()
	case isLimiting && (scaled < fastLatency || l.current < moderateConcurrency):
		l.current = min(l.current+1, l.maximum)
	}
}
