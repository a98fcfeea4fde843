package runtimetune

import (
	"os"
	"runtime/debug"
	"slices"
	"time"
)

const (
	// minGrowthPercent is the GOGC of a store node at the peak of its live heap.
	minGrowthPercent = 40
	// peakLifetime spans several flushes of a write buffer.
	peakLifetime = 90 * time.Second
)

// LimitHeapGrowth suits a store node, whose heap is large but has few pointers to
// scan. Its memory budget depends on this, so it is independent of Apply, which it follows.
//
// The live heap falls by a write buffer after each flush. The runtime would return those pages and map them
// again for the next buffer. So a tuned process keeps the heap goal of its recent peak.
func LimitHeapGrowth() {
	if os.Getenv("GOGC") != "" {
		return
	}
	debug.SetGCPercent(minGrowthPercent)
	if IsEnabled() {
		followCollections(minGrowthPercent, new(heapGoal).choosePercent)
	}
}

type heapGoal struct {
	// peaks has the samples of the last peakLifetime that no later one has reached, oldest first.
	peaks []heapSample
}

// choosePercent returns the GOGC with which the heap goal is at most that of the recent peak.
func (g *heapGoal) choosePercent(sample heapSample) int {
	g.peaks = append(slices.DeleteFunc(g.peaks, func(peak heapSample) bool {
		return peak.liveBytes <= sample.liveBytes || sample.time.Sub(peak.time) > peakLifetime
	}), sample)
	const stepPercent = 10 // Each change stops the world.
	percent := int(g.peaks[0].liveBytes*(100+minGrowthPercent)/max(sample.liveBytes, 1)) - 100
	return max(percent/stepPercent*stepPercent, minGrowthPercent)
}
