package runtimetune

import (
	"slices"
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
		if actual := spacing.proposePercent(sample); actual != c.expectedPercent {
			t.Errorf("%s: GOGC is %d, expected %d", c.name, actual, c.expectedPercent)
		}
	}
}

func TestHeapGrowsOnlyForALastingLoad(t *testing.T) {
	spacing := collectionSpacing{garbageLimitBytes: 1500}
	sample := heapSample{time: time.Now(), liveBytes: 300}
	var actual []int
	for range 5 {
		actual = append(actual, spacing.choosePercent(sample))
		sample.time, sample.allocatedBytes = sample.time.Add(3*time.Second), sample.allocatedBytes+300
	}
	if expected := []int{100, 100, 100, 300, 300}; !slices.Equal(actual, expected) {
		t.Errorf("GOGC is %v, expected %v", actual, expected)
	}
}
