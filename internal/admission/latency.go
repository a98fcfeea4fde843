package admission

import (
	"math"
	"sync/atomic"
	"time"
)

// Latencies are counted in buckets whose bounds grow by 9%, from minLatency.
const (
	minLatency       = 125 * time.Microsecond
	bucketsPerOctave = 8
	bucketCount      = 16 * bucketsPerOctave
	maxLatency       = minLatency << (bucketCount / bucketsPerOctave)
)

func findBucket(latency time.Duration) int {
	octaves := math.Log2(float64(max(latency, minLatency)) / float64(minLatency))
	return min(int(octaves*bucketsPerOctave), bucketCount-1)
}

// latencyCounts is a histogram that calls add to concurrently.
type latencyCounts [bucketCount]atomic.Uint32

func (c *latencyCounts) record(latency time.Duration) { c[findBucket(latency)].Add(1) }

// take returns the counts and resets them.
func (c *latencyCounts) take() (taken histogram) {
	for index := range c {
		taken[index] = float64(c[index].Swap(0))
	}
	return taken
}

// histogram holds the weight of each latency bucket.
type histogram [bucketCount]float64

// countFrom returns the weight of the buckets from first on.
func (h *histogram) countFrom(first int) (count float64) {
	for _, weight := range h[first:] {
		count += weight
	}
	return count
}

// getQuantile returns the upper bound of the bucket that holds the quantile.
func (h *histogram) getQuantile(quantile float64) time.Duration {
	index, remaining := 0, quantile*h.countFrom(0)-h[0]
	for remaining > 0 && index < bucketCount-1 {
		index++
		remaining -= h[index]
	}
	return time.Duration(float64(minLatency) * math.Exp2(float64(index+1)/bucketsPerOctave))
}

// addRecent adds recent to h, and scales the older weights so that the total stays near maxCount.
func (h *histogram) addRecent(recent *histogram, maxCount float64) {
	scale := math.Exp(-recent.countFrom(0) / maxCount)
	for index := range h {
		h[index] = scale*h[index] + recent[index]
	}
}
