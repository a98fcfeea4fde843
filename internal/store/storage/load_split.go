package storage

import (
	"bytes"
	"math/rand/v2"
	"slices"
)

const (
	// A single split key must divide the operations for stablePeriodCount periods
	// after it was chosen. No key of an append tail or a single hot row does.
	stablePeriodCount = 3
	// minSplitSampleCount is the smallest sample that can confirm a single split key.
	minSplitSampleCount = 64
	// One period suffices for minPartCount or more parts. Fewer may be the head and tail of a queue, which move on.
	minPartCount       = 4
	minPartSampleCount = 16
	// Each part has minSamplesPerThird from the first third of the period's operations, and as many from the last.
	minSamplesPerThird = 2
	// In the order of their keys, those form minRunCount runs from the same third. A passing tail has only two.
	minRunCount = 3
)

// keySample is the key of the index-th sampled operation of a period.
type keySample struct {
	key   []byte
	index int
}

// updateLoadSplitKeys sorts counts.samples, and sets report.LoadSplitKeys.
func (r *rangeLoad) updateLoadSplitKeys(counts periodCounts) {
	slices.SortFunc(counts.samples, func(a, b keySample) int { return bytes.Compare(a.key, b.key) })
	r.updateSplitCandidate(counts.samples)
	switch keys := findSteadySplitKeys(counts); {
	case len(keys)+1 >= minPartCount:
		r.report.LoadSplitKeys = keys
	case r.candidateAge >= stablePeriodCount:
		r.report.LoadSplitKeys = [][]byte{r.splitCandidate}
	default:
		r.report.LoadSplitKeys = nil
	}
}

// updateSplitCandidate tests the candidate against the sorted samples of one period, and replaces it if it fails.
func (r *rangeLoad) updateSplitCandidate(samples []keySample) {
	lowerCount, _ := slices.BinarySearchFunc(samples, r.splitCandidate, func(sample keySample, key []byte) int {
		return bytes.Compare(sample.key, key)
	})
	switch count := len(samples); {
	case count < minSplitSampleCount:
		r.splitCandidate, r.candidateAge = nil, 0
	case min(lowerCount, count-lowerCount) < count/6:
		// The median itself would always fall into the larger of two append tails.
		r.splitCandidate, r.candidateAge = samples[count/4+rand.N(count/2)].key, 0
	default:
		r.candidateAge++
	}
}

// findSteadySplitKeys divides the sorted samples into parts in which early and late operations of the period
// alternate. So neither the keys that an append tail or a scan has passed form a part, nor the gap between two tails.
func findSteadySplitKeys(counts periodCounts) (keys [][]byte) {
	const middleThird = 1
	var countsByThird [3]int
	start, lastThird, runCount := 0, middleThird, 0
	for i, sample := range counts.samples {
		third := sample.index * len(countsByThird) / counts.sampleCount
		countsByThird[third]++
		if third != middleThird && third != lastThird {
			lastThird, runCount = third, runCount+1
		}
		isLast := i+1 == len(counts.samples) // No tail can leave the last part.
		isKeyComplete := isLast || !bytes.Equal(sample.key, counts.samples[i+1].key)
		isSteady := min(countsByThird[0], countsByThird[2]) >= minSamplesPerThird && (runCount >= minRunCount || isLast)
		if !isKeyComplete || i+1-start < minPartSampleCount || !isSteady {
			continue
		}
		if start > 0 {
			keys = append(keys, counts.samples[start].key)
		}
		start, countsByThird, lastThird, runCount = i+1, [3]int{}, middleThird, 0
	}
	return keys
}
