package placement

import (
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// A window lasts for at least minLatencyWindow and minLatencySampleCount samples. One that takes maxLatencyWindow is discarded.
	minLatencyWindow      time.Duration = time.Second
	maxLatencyWindow      time.Duration = 5 * time.Second
	minLatencySampleCount int           = 100
	latencyQuantile       float64       = 0.98
	// The baseline follows about the last baselineWindowCount windows without a catch-up.
	baselineWindowCount int = 30
	// Commits are slowed if the quantile exceeds the baseline by half, and by minLatencyExcess.
	minLatencyExcess time.Duration = 2 * time.Millisecond
)

// latencyTrend compares the latency of commits during a catch-up with that before it.
type latencyTrend struct {
	// These describe the current window.
	startTime   time.Time
	startCounts wire.LatencyCounts
	hadCatchUp  bool

	// baseline is the mean quantile of windowCount windows.
	baseline    time.Duration
	windowCount int
	// isSlowed describes the last window.
	isSlowed bool
}

// addRound takes wire.SequencerState.CommitLatencies.
func (t *latencyTrend) addRound(counts wire.LatencyCounts, hasCatchUp bool, now time.Time) {
	t.hadCatchUp = t.hadCatchUp || hasCatchUp
	quantile, sampleCount := counts.FindQuantileSince(&t.startCounts, latencyQuantile)
	switch age := now.Sub(t.startTime); {
	case age >= maxLatencyWindow:
		t.isSlowed = false
	case age < minLatencyWindow || sampleCount < minLatencySampleCount:
		return
	case t.hadCatchUp:
		t.isSlowed = t.windowCount > 0 && quantile > t.baseline+max(t.baseline/2, minLatencyExcess)
	default:
		t.isSlowed, t.windowCount = false, min(t.windowCount+1, baselineWindowCount)
		t.baseline += (quantile - t.baseline) / time.Duration(t.windowCount)
	}
	t.startTime, t.startCounts, t.hadCatchUp = now, counts, false
}
