package client

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	concurrencyWindow = time.Second
	// A window shows independent callers if it has minFlushCount samples, whose peak is at least
	// minPeakCallCount, and minPeakDeviations standard deviations of a Poisson count above their mean.
	minFlushCount     = 400
	minPeakCallCount  = 10
	minPeakDeviations = 2.5
)

// concurrencyTracker tells a steady load of independent callers from a few callers that each
// wait for their previous call. Both can have the same mean count of concurrent calls, but
// only the former have peaks far above it. A longer tick gathers more of their calls, while
// it would only slow the latter down.
type concurrencyTracker struct {
	// hasIndependentCallers is the result of the last window.
	hasIndependentCallers atomic.Bool

	// These belong to the caller of addSample.
	windowEnd                            time.Time
	sampleCount, callCountSum, peakCount int
}

func (t *concurrencyTracker) addSample(callCount int, now time.Time) {
	if !now.Before(t.windowEnd) {
		isSteady := t.sampleCount >= minFlushCount && now.Sub(t.windowEnd) < concurrencyWindow
		mean := float64(t.callCountSum) / float64(t.sampleCount)
		t.hasIndependentCallers.Store(isSteady && float64(t.peakCount) >= max(minPeakCallCount, mean+minPeakDeviations*math.Sqrt(mean)))
		t.windowEnd, t.sampleCount, t.callCountSum, t.peakCount = now.Add(concurrencyWindow), 0, 0, 0
	}
	t.sampleCount, t.callCountSum, t.peakCount = t.sampleCount+1, t.callCountSum+callCount, max(t.peakCount, callCount)
}
