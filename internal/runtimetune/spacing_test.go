package runtimetune

import (
	"testing"
	"time"
)

func TestHeapGrowsWithTheAllocationRateUpToItsLimit(t *testing.T) {
	spacing := collectionSpacing{garbageLimitBytes: 1500}
	sample := heapSample{time: time.Now()}
	for _, c := range []struct {
		name                      string
		elapsed                   time.Duration
		liveBytes, allocatedBytes uint64
		expectedPercent           int
	}{
		{"the first collection", 0, 300, 5000, 100},
		{"a light load", time.Minute, 300, 300, 100},
		{"a moderate load", 3 * time.Second, 300, 300, 300},
		{"the same load", 9 * time.Second, 300, 900, 300},
		{"a load that needs the limit", 3 * time.Second, 300, 900, 500},
		{"a load far beyond the limit", time.Second, 300, 900, 100},
		{"a large live heap", 5 * time.Second, 2000, 1500, 100},
		{"two collections at one instant", 0, 300, 0, 100},
	} {
		sample = heapSample{sample.time.Add(c.elapsed), c.liveBytes, sample.allocatedBytes + c.allocatedBytes}
		if actual := spacing.choosePercent(sample); actual != c.expectedPercent {
			t.Errorf("%s: GOGC is %d, expected %d", c.name, actual, c.expectedPercent)
		}
	}
}
