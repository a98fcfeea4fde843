package wire

import (
	"math"
	"time"
)

const (
	// Bucket i of LatencyCounts ends at minCountedLatency * 2^(i / bucketsPerDoubling), and the last one never.
	minCountedLatency  time.Duration = 500 * time.Microsecond
	bucketsPerDoubling float64       = 4
)

// LatencyCounts is a histogram of latencies up to 2 s.
type LatencyCounts [48]uint32

// AddLatency counts one sample. A count may wrap around.
func (c *LatencyCounts) AddLatency(latency time.Duration) {
	index := int(math.Ceil(bucketsPerDoubling * math.Log2(float64(max(latency, minCountedLatency))/float64(minCountedLatency))))
	c[min(index, len(c)-1)]++
}

// FindQuantileSince returns the quantile at share of the samples that c has gained since earlier, and their count.
func (c *LatencyCounts) FindQuantileSince(earlier *LatencyCounts, share float64) (quantile time.Duration, sampleCount int) {
	for index := range c {
		sampleCount += int(c[index] - earlier[index])
	}
	index := 0
	for count := int(c[0] - earlier[0]); float64(count) < share*float64(sampleCount); count += int(c[index] - earlier[index]) {
		index++
	}
	return time.Duration(float64(minCountedLatency) * math.Exp2(float64(index)/bucketsPerDoubling)), sampleCount
}
