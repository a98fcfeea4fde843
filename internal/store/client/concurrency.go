package client

import (
	"sync/atomic"
	"time"
)

const concurrencyWindow = 50 * time.Millisecond

// concurrencyEstimator estimates the concurrent calls that a tick of busyTick would gather.
//
// The count of the calls in progress is no measure of that. It falls with the latency, so a shorter tick would
// shorten itself further. The arrival rate is no measure either, if the callers wait for their previous
// call. Their count is then also the peak, while the peak of independent callers is well above their mean.
type concurrencyEstimator struct {
	// These describe the window in progress. An update of peakCount may be lost.
	arrivalCount, peakCount atomic.Int32
	// windowStart belongs to the caller of finishWindow.
	windowStart time.Time
	// These describe the previous window. arrivalsPerTick refers to busyTick.
	estimate, arrivalsPerTick atomic.Int32
}

func (e *concurrencyEstimator) recordArrival(activeCount int32) {
	e.arrivalCount.Add(1)
	if activeCount > e.peakCount.Load() {
		e.peakCount.Store(activeCount)
	}
}

// finishWindow does nothing before the end of the window.
func (e *concurrencyEstimator) finishWindow(now time.Time) {
	elapsed := now.Sub(e.windowStart)
	if elapsed < concurrencyWindow {
		return
	}
	arrivalsPerTick := int32(time.Duration(e.arrivalCount.Swap(0)) * busyTick / elapsed)
	e.estimate.Store(min(e.peakCount.Swap(0), arrivalsPerTick))
	e.arrivalsPerTick.Store(arrivalsPerTick)
	e.windowStart = now
}

// getArrivalCount returns the calls that have recently arrived in each busyTick.
func (e *concurrencyEstimator) getArrivalCount() int { return int(e.arrivalsPerTick.Load()) }

// getCallCount returns the count of calls by which the intervals are chosen.
func (e *concurrencyEstimator) getCallCount(activeCount int32) int {
	if estimate := e.estimate.Load(); estimate > minLoopTickCallCount { // A lighter load never waits for its sake.
		return int(max(estimate, activeCount))
	}
	return int(activeCount)
}
