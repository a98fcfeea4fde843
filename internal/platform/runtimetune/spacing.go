package runtimetune

import (
	"os"
	"slices"
	"time"
)

const (
	// A collection stops an event loop for 5 to 20 ms, because its tasks must assist it. At
	// collectionInterval, the calls behind that stay under 1% even on a loop that is 80% busy.
	collectionInterval time.Duration = 10 * time.Second
	// The heap does not grow for less than minCollectionInterval, as under large pages. The first
	// access to its new memory takes seconds in a virtual machine, and collections would stay frequent.
	minCollectionInterval time.Duration = 4 * time.Second
	// The garbage between two collections is at most maxGarbageBytes, and 1 / garbageDivisor of the memory.
	maxGarbageBytes uint64 = 1 << 30
	garbageDivisor  uint64 = 12

	defaultGrowthPercent int = 100
	// spacingStepPercent is coarse, because each change of GOGC stops the world.
	spacingStepPercent int = 50
)

// SpaceCollections suits an API node, whose live heap is small. While it allocates fast, its heap grows so
// far that collections are up to collectionInterval apart. It follows Apply, and does nothing if GOGC is set.
func SpaceCollections() {
	memoryBytes, _ := GetAvailableMemory() // An unknown size allows no growth.
	if IsEnabled() && os.Getenv("GOGC") == "" {
		spacing := &collectionSpacing{garbageLimitBytes: min(memoryBytes/garbageDivisor, maxGarbageBytes)}
		followCollections(defaultGrowthPercent, spacing.choosePercent)
	}
}

type collectionSpacing struct {
	garbageLimitBytes uint64
	previous          heapSample
	// proposedPercents has the last results of proposePercent, oldest first.
	proposedPercents [3]int
}

// choosePercent returns a GOGC above the default only for a load that has lasted several collections.
func (s *collectionSpacing) choosePercent(sample heapSample) int {
	s.proposedPercents = [...]int{s.proposedPercents[1], s.proposedPercents[2], s.proposePercent(sample)}
	return max(slices.Min(s.proposedPercents[:]), defaultGrowthPercent)
}

// proposePercent returns the GOGC for the allocation rate since the previous sample.
func (s *collectionSpacing) proposePercent(sample heapSample) int {
	bytesPerSecond := float64(sample.allocatedBytes-s.previous.allocatedBytes) / max(sample.time.Sub(s.previous.time), time.Millisecond).Seconds()
	s.previous = sample
	if bytesPerSecond*minCollectionInterval.Seconds() > float64(s.garbageLimitBytes) {
		return defaultGrowthPercent
	}
	garbageBytes := min(bytesPerSecond*collectionInterval.Seconds(), float64(s.garbageLimitBytes))
	percent := int(100 * garbageBytes / float64(max(sample.liveBytes, 1)))
	return max(percent/spacingStepPercent*spacingStepPercent, defaultGrowthPercent)
}
