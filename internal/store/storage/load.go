package storage

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/engine"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	measurementPeriod = 2 * time.Second
	// A period ends early, at one of its checksPerPeriod checks, if a range or the node has minSurgeSampleCount
	// samples and surgeFactor times its reported rate.
	checksPerPeriod     = 4
	minSurgeSampleCount = maxSampledKeys / 2
	surgeFactor         = 2
	// One operation in samplingInterval is counted.
	samplingInterval = 8
	maxSampledKeys   = 256
	// maxSampledPrefixes bounds wire.RangeReport.SampledPrefixes.
	maxSampledPrefixes = 64
	// smoothingWeight is the share of the last period in a rate.
	smoothingWeight = 0.3
)

// periodCounts holds the sampled operations on a range in one period.
type periodCounts struct {
	wire.Load
	sampleCount int
	samples     []keySample // a uniform sample of those sampleCount
}

// rangeLoad describes one replica.
type rangeLoad struct {
	bounds     kv.Range
	counts     periodCounts // guarded by loadTracker.mu
	wasCleared bool         // guarded by loadTracker.mu

	// The measurement goroutine owns the remaining fields.
	periodStart        time.Time
	periodCount        int
	report             wire.RangeReport
	splitCandidate     []byte
	candidateAge       int
	bytesAtSplitSearch int64
	// samples is sorted, and from the last period that had any.
	samples []keySample
}

// loadTracker measures the node's replicas. It is safe for concurrent use.
type loadTracker struct {
	mu     sync.Mutex
	epoch  wire.Epoch
	ranges []*rangeLoad // sorted; replaced, never modified
}

// setRanges tracks the replicas of id, keeping the history of unchanged ranges.
func (t *loadTracker) setRanges(topology *wire.Topology, id wire.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var ranges []*rangeLoad
	for i := range topology.Ranges {
		if !slices.Contains(topology.Ranges[i].Replicas, id) {
			continue
		}
		bounds := topology.GetBounds(i)
		r := t.findRange(bounds.Begin)
		if r == nil || !bytes.Equal(r.bounds.Begin, bounds.Begin) || !bytes.Equal(r.bounds.End, bounds.End) {
			r = &rangeLoad{bounds: bounds, periodStart: time.Now(), report: wire.RangeReport{Begin: bounds.Begin}}
		}
		ranges = append(ranges, r)
	}
	t.epoch, t.ranges = topology.Epoch, ranges
}

func (t *loadTracker) findRange(key []byte) *rangeLoad {
	index := sort.Search(len(t.ranges), func(i int) bool { return bytes.Compare(t.ranges[i].bounds.End, key) > 0 })
	if index == len(t.ranges) || !t.ranges[index].bounds.Contains(key) {
		return nil
	}
	return t.ranges[index]
}

func (t *loadTracker) recordWrites(mutations []kv.Mutation) (byteCount int) {
	for i := range mutations {
		size := len(mutations[i].Key) + len(mutations[i].Value)
		byteCount += size
		// An ingestion costs little and soon ends, so it is no reason to split or move its range.
		if rand.N(samplingInterval) == 0 && mutations[i].Kind != kv.KindIngest {
			t.addSample(mutations[i].Key, wire.Load{WriteKeys: 1, WriteBytes: int64(size)})
		}
	}
	return byteCount
}

// recordRangeClear marks the ranges whose first boundary has lost its purpose, as
// when a table is dropped. cleared must not be clipped to the node's keys.
func (t *loadTracker) recordRangeClear(cleared kv.Range) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range t.ranges {
		if cleared.Contains(r.bounds.Begin) && (!bytes.Equal(cleared.Begin, r.bounds.Begin) || bytes.Compare(r.bounds.End, cleared.End) <= 0) {
			r.wasCleared = true
		}
	}
}

func (t *loadTracker) recordRead(key []byte) {
	if rand.N(samplingInterval) == 0 {
		t.addSample(key, wire.Load{Reads: 1})
	}
}

func (t *loadTracker) addSample(key []byte, load wire.Load) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.findRange(key)
	if r == nil {
		return
	}
	counts := &r.counts
	counts.Add(load)
	if len(counts.samples) < maxSampledKeys {
		counts.samples = append(counts.samples, keySample{bytes.Clone(key), counts.sampleCount})
	} else if index := rand.N(counts.sampleCount + 1); index < maxSampledKeys {
		counts.samples[index] = keySample{append(counts.samples[index].key[:0], key...), counts.sampleCount}
	}
	counts.sampleCount++
}

func (t *loadTracker) runMeasurements(ctx context.Context, s *Storage, database *engine.DB) {
	var previous engine.Stats
	for t.waitForPeriodEnd(ctx) {
		s.unsentLoad.Store(t.measureRanges(ctx, database, s.getDirectives().MaxUnsplitBytes))
		if s.getDirectives().DropsHistory {
			database.DropHistory()
		}
		stats := database.RefreshStats()
		s.metrics.observeStats(previous, stats)
		previous = stats
	}
}

// waitForPeriodEnd returns false if ctx ends first.
func (t *loadTracker) waitForPeriodEnd(ctx context.Context) bool {
	for range checksPerPeriod {
		if !wait.Sleep(ctx, measurementPeriod/checksPerPeriod) {
			return false
		}
		if t.detectSurges() {
			break
		}
	}
	return true
}

// detectSurges restarts the smoothing of each range that has a surge, or of all if they have one together.
func (t *loadTracker) detectSurges() (hasSurge bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	isSurge := func(ranges []*rangeLoad) bool {
		sampleCount, expectedCount := 0, 0.0
		for _, r := range ranges {
			sampleCount += r.counts.sampleCount
			expectedCount += float64(r.report.GetOperationRate()) * time.Since(r.periodStart).Seconds() / samplingInterval
		}
		return sampleCount >= minSurgeSampleCount && float64(sampleCount) > surgeFactor*expectedCount
	}
	isNodeSurge := isSurge(t.ranges)
	for i, r := range t.ranges {
		if isNodeSurge || isSurge(t.ranges[i:i+1]) {
			r.periodCount, hasSurge = 0, true
		}
	}
	return hasSurge
}

func (t *loadTracker) measureRanges(ctx context.Context, database *engine.DB, maxUnsplitBytes int64) *wire.LoadReport {
	t.mu.Lock()
	report, ranges := &wire.LoadReport{Epoch: t.epoch}, t.ranges
	t.mu.Unlock()
	var measured []*rangeLoad
	for _, r := range ranges {
		if time.Since(r.periodStart) < measurementPeriod/checksPerPeriod/2 || ctx.Err() != nil {
			continue
		}
		t.mu.Lock()
		counts := r.counts
		r.counts, r.report.WasCleared = periodCounts{}, r.wasCleared
		t.mu.Unlock()
		r.updateRates(counts.Load)
		r.updateLoadSplitKeys(counts)
		r.updateSize(database, maxUnsplitBytes)
		if len(counts.samples) > 0 {
			r.samples = counts.samples
		}
		measured = append(measured, r)
	}
	report.Ranges = buildRangeReports(measured)
	return report
}

// buildRangeReports returns the reports of ranges, in which only the busiest have
// sampled prefixes and more than one load split key.
func buildRangeReports(ranges []*rangeLoad) (reports []wire.RangeReport) {
	busiest := slices.SortedFunc(slices.Values(ranges), func(a, b *rangeLoad) int {
		return cmp.Compare(b.report.GetOperationRate(), a.report.GetOperationRate())
	})[:min(len(ranges), wire.ListedRangeCount)]
	for _, r := range ranges {
		report := r.report
		if report.GetOperationRate() > 0 && slices.Contains(busiest, r) {
			count := min(len(r.samples), maxSampledPrefixes)
			for i := range count {
				key := r.samples[(2*i+1)*len(r.samples)/(2*count)].key
				report.SampledPrefixes = append(report.SampledPrefixes, wire.GetSampledPrefix(key))
			}
		} else {
			report.LoadSplitKeys = wire.SelectSplitKeys(report.LoadSplitKeys, 2)
		}
		reports = append(reports, report)
	}
	return reports
}

func (r *rangeLoad) updateRates(sampled wire.Load) {
	r.periodCount++
	weight, scale := max(smoothingWeight, 1/float64(r.periodCount)), samplingInterval/time.Since(r.periodStart).Seconds()
	updateRate := func(rate *int64, count int64) { *rate = int64((1-weight)*float64(*rate) + weight*scale*float64(count)) }
	updateRate(&r.report.WriteKeys, sampled.WriteKeys)
	updateRate(&r.report.WriteBytes, sampled.WriteBytes)
	updateRate(&r.report.Reads, sampled.Reads)
	r.periodStart = time.Now()
}
