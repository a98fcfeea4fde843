package stream

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// simulateSplits applies PlanSplits to ten minutes of sampled load, with the
// coordinator's two windows, and returns the seconds at which it split.
func simulateSplits(seed uint64, initialShardCount, rate int, drawHash func(*rand.Rand) uint16) (shardStarts []uint16, splitSeconds []int) {
	random := rand.New(rand.NewPCG(seed, uint64(rate)))
	return simulateSampledSplits(random, initialShardCount, float64(rate)/recordsPerSample, func() SampledRecord {
		return SampledRecord{drawHash(random), 1}
	})
}

// simulateSampledSplits is simulateSplits for sampledRate results of drawRecord a second.
func simulateSampledSplits(
	random *rand.Rand, initialShardCount int, sampledRate float64, drawRecord func() SampledRecord,
) (shardStarts []uint16, splitSeconds []int) {
	shardStarts = divideHashRange(0, hashSpaceSize, initialShardCount)
	var longWindow []SampledRecord
	for second := 2; second <= 600; second += 2 {
		var shortWindow []SampledRecord
		for elapsed := random.ExpFloat64(); elapsed < 2*sampledRate; elapsed += random.ExpFloat64() {
			shortWindow = append(shortWindow, drawRecord())
		}
		newStarts := PlanSplits(shardStarts, shortWindow, 2*time.Second)
		longWindow = append(longWindow, shortWindow...)
		if second%30 == 0 {
			if len(newStarts) == 0 {
				newStarts = PlanSplits(shardStarts, longWindow, 30*time.Second)
			}
			longWindow = nil
		}
		if len(newStarts) > 0 {
			shardStarts, splitSeconds = slices.Sorted(slices.Values(append(shardStarts, newStarts...))), append(splitSeconds, second)
		}
	}
	return shardStarts, splitSeconds
}

func drawUniformHash(random *rand.Rand) uint16 { return uint16(random.Uint32()) }

// drawSkewedHash gives half the load to a million keys with Zipf exponent 1.
func drawSkewedHash(random *rand.Rand) uint16 {
	if random.IntN(2) == 0 {
		return drawUniformHash(random)
	}
	return uint16(uint32(math.Pow(1e6, random.Float64())) * 2654435761 >> 16)
}

func TestSplitsSettleWithFewDescriptorChanges(t *testing.T) {
	for name, testCase := range map[string]struct {
		rate                            int
		drawHash                        func(*rand.Rand) uint16
		minShards, maxShards, maxSplits int
	}{
		"light":         {500, drawUniformHash, 1, 1, 0},
		"slight excess": {1200, drawUniformHash, 2, 4, 2},
		"peak":          {225_000, drawUniformHash, 300, 450, 3},
		"skewed peak":   {150_000, drawSkewedHash, 200, 400, 12},
		"one hot item":  {10_000, func(*rand.Rand) uint16 { return 7 }, 1, 1, 0},
		"beyond limit":  {1_000_000, drawUniformHash, MaxOpenShards, MaxOpenShards, 1},
	} {
		shardStarts, splitSeconds := simulateSplits(1, 1, testCase.rate, testCase.drawHash)
		t.Logf("%s: %d shards after splits at seconds %v", name, len(shardStarts), splitSeconds)
		if len(shardStarts) < testCase.minShards || len(shardStarts) > testCase.maxShards || len(splitSeconds) > testCase.maxSplits {
			t.Errorf("%s: expected %d to %d shards after at most %d splits", name, testCase.minShards, testCase.maxShards, testCase.maxSplits)
		}
	}
}

// Half the records go to a million merchants, the hottest of which takes about 5,000 a second.
func TestPresplitStreamIsolatesHotKeysAtOnce(t *testing.T) {
	const seedCount = 8
	lateSplitCount := 0
	for seed := range uint64(seedCount) {
		merchants := rand.NewZipf(rand.New(rand.NewPCG(seed, 0)), 1.001, 1, 1e6)
		shardStarts, splitSeconds := simulateSplits(seed, 500, 150_000, func(random *rand.Rand) uint16 {
			if random.IntN(2) == 0 {
				return drawUniformHash(random)
			}
			return uint16(uint32(merchants.Uint64()+1) * 2654435761 >> 16)
		})
		t.Logf("%d shards after splits at seconds %v", len(shardStarts), splitSeconds)
		if len(shardStarts) > 600 || len(splitSeconds) == 0 || splitSeconds[0] > 4 {
			t.Errorf("seed %d: expected at most 600 shards and a split within 4 s", seed)
		}
		lateSplitCount += len(splitSeconds) - 1
	}
	if lateSplitCount > seedCount/4 {
		t.Errorf("%d runs had %d splits after their first, expected at most %d", seedCount, lateSplitCount, seedCount/4)
	}
}

func TestFullPageAddsTheSameSampleCountAtEveryRecordSize(t *testing.T) {
	recordsPerPageBySize := map[int]int{50: 1000, 1048: 1000, 8192: 128, 100_000: 11, 820_000: 2, 2 << 20: 1}
	for pageBytes, recordsPerPage := range recordsPerPageBySize {
		sampleCount := 0
		for random := range uint64(recordsPerPage * recordsPerSample) {
			sampleCount += int(drawSampleCount(pageBytes, random))
		}
		if sampleCount != MaxPageRecords {
			t.Errorf("%d pages of %d-byte records add %d samples, expected %d",
				recordsPerSample, pageBytes, sampleCount, MaxPageRecords)
		}
	}
}

// One such record adds up to four samples, so their count varies more than that of small records.
func TestSteadyLoadOfLargeRecordsStopsSplitting(t *testing.T) {
	const neededCount = 83 // at TargetShardRate
	for pageBytes, rate := range map[int]float64{400_000: 150, 800_000: 100} {
		random := rand.New(rand.NewPCG(1, uint64(pageBytes)))
		shardStarts, splitSeconds := simulateSampledSplits(random, 1, rate, func() SampledRecord {
			return SampledRecord{drawUniformHash(random), drawSampleCount(pageBytes, random.Uint64())}
		})
		if count := len(shardStarts); count < neededCount*3/4 || count > neededCount*3/2 || len(splitSeconds) > 3 {
			t.Errorf("%d-byte records have %d shards after splits at seconds %v, expected about %d after at most 3",
				pageBytes, count, splitSeconds, neededCount)
		}
	}
}
