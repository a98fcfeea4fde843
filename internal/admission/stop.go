package admission

import "time"

const (
	stopCheckInterval = controlInterval / 5
	// Small calls have stopped after a gap of minStopGap plus twice the longest recent one.
	minStopGap = 3 * stopCheckInterval
	// After maxStopGap the pacer's activity has decayed, so a longer gap needs no detection.
	maxStopGap = 3 * controlInterval
	// gapDecay halves longestGap in about 100 checks.
	gapDecay = 0.993
)

// stopDetector tells the end of the small calls from the usual gaps between them. It does no I/O.
type stopDetector struct {
	// gap is the time since the last check that found a finished call.
	gap, longestGap time.Duration
	hasStopped      bool
}

// addCheck covers the elapsed time since the last check. Running calls may be waiting for a stalled store.
func (d *stopDetector) addCheck(elapsed time.Duration, hasFinishedCalls, hasRunningCalls bool) {
	if !hasFinishedCalls {
		d.gap += elapsed
		d.hasStopped = d.hasStopped || (!hasRunningCalls && d.gap >= minStopGap+2*d.longestGap)
		return
	}
	d.longestGap = max(time.Duration(gapDecay*float64(d.longestGap)), d.gap)
	if d.gap >= maxStopGap {
		d.longestGap = 0
	}
	d.gap, d.hasStopped = 0, false
}
