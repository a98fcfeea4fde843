package storage

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// getPolledQueueRow returns the head or tail of a queue, or for one operation in nine the row at which scans start.
func getPolledQueueRow(index int) int {
	if index%9 == 0 {
		return 0
	}
	return 1000 + index%2*1000 + index
}

func TestOnePeriodDividesOnlyASteadyLoadIntoManyParts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, test := range map[string]struct {
		getRow                   func(index int) int
		minKeyCount, maxKeyCount int
	}{
		"uniform":          {func(int) int { return random.IntN(50000) }, 12, 15},
		"eight tails":      {func(index int) int { return index%8*1000 + index }, 7, 15},
		"tail with jitter": {func(index int) int { return index + random.IntN(40) }, 0, 0},
		"queue":            {func(index int) int { return index%2*1000 + index }, 0, 0},
		"polled queue":     {getPolledQueueRow, 0, 0},
		"hot row":          {func(int) int { return 7 }, 0, 0},
	} {
		var r rangeLoad
		counts := periodCounts{sampleCount: maxSampledKeys}
		for index := range counts.sampleCount {
			counts.samples = append(counts.samples, keySample{getRowKey(test.getRow(index)), index})
		}
		r.updateLoadSplitKeys(counts)
		if count := len(r.report.LoadSplitKeys); count < test.minKeyCount || count > test.maxKeyCount {
			t.Errorf("%s: %d split keys, expected %d to %d", name, count, test.minKeyCount, test.maxKeyCount)
		}
	}
}

func TestOnlyASurgeEndsAPeriodEarly(t *testing.T) {
	const rate int64 = 4000
	for reportedRate, expected := range map[int64]time.Duration{rate: measurementPeriod, rate / 4: time.Second / 2} {
		synctest.Test(t, func(t *testing.T) {
			r := &rangeLoad{bounds: allKeys, periodStart: time.Now(), periodCount: 9}
			r.report.Reads = reportedRate
			tracker := loadTracker{ranges: []*rangeLoad{r}}
			for index := range int(rate / samplingInterval / 2) {
				tracker.addSample(getRowKey(index), wire.Load{Reads: 1})
			}
			tracker.waitForPeriodEnd(t.Context())
			if actual := time.Since(r.periodStart); actual != expected || (r.periodCount == 0) != (reportedRate < rate) {
				t.Errorf("reported rate %d: period %d took %v, expected %v", reportedRate, r.periodCount, actual, expected)
			}
		})
	}
}
