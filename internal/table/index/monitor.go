package index

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// A value's buckets double until each takes at most maxBucketShare of all keys
// written, or under minBucketRate keys a second, and never over maxBucketRate.
// Each bucket costs a Query one range read, so counts are no higher than that.
const (
	maxBucketShare = 1.0 / 64
	minBucketRate  = 250
	maxBucketRate  = 6000
	// MaxBucketCount bounds the buckets of one partition value.
	MaxBucketCount = 64
)

const (
	writesPerSample  = 8
	maxSampledValues = 8192
	// minSampleCount is the lowest count whose lower confidence bound is positive.
	minSampleCount = 10
	// maxHotValuesPerTable keeps bucket counts to half of a descriptor's size limit.
	maxHotValuesPerTable = 2000
	splitTimeout         = time.Second
)

// Monitor finds the hot partition values among one node's writes. Load balancers
// give every node the same mix, so nodes exchange no counts. The zero Monitor is
// ready to use. It is safe for concurrent use, with one caller of GrowBuckets.
type Monitor struct {
	mutationCount atomic.Int64
	mutex         sync.Mutex
	samples       map[valueID]valueSample
	// droppedCount counts the samples for which samples had no room.
	droppedCount int
	writeRates   map[uint32]float64
}

type valueID struct {
	indexID   uint32
	valueHash uint64
}

type valueSample struct {
	count       int
	tableName   string
	bucketCount int
	// prefix is the value's key prefix in bucket 0, from minSampleCount on.
	prefix []byte
}

// CountMutations adds to the number of keys of every class that the node wrote.
func (m *Monitor) CountMutations(count int) { m.mutationCount.Add(int64(count)) }

func (m *Monitor) sampleWrite(table *catalog.Table, index *catalog.Index, valueHash uint64, key *keyValues) {
	if rand.Uint32()%writesPerSample != 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	id := valueID{index.ID, valueHash}
	sample, exists := m.samples[id]
	if !exists && len(m.samples) >= maxSampledValues {
		m.droppedCount++
		return // A hot value is among the first to be sampled.
	}
	sample.count++
	sample.tableName, sample.bucketCount = table.Name, index.GetBucketCount(valueHash)
	if sample.count == minSampleCount {
		sample.prefix, _ = keys.AppendIndexPartition(nil, index.ID, 0, key.getPartition(index))
	}
	if m.samples == nil {
		m.samples = map[valueID]valueSample{}
	}
	m.samples[id] = sample
}

// GetWriteRates returns the entries written per second before the last GrowBuckets, by index id.
// The caller must not change the map.
func (m *Monitor) GetWriteRates() map[uint32]float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.writeRates
}

// updateWriteRates divides the dropped samples in the proportions of the others. The caller holds m.mutex.
func (m *Monitor) updateWriteRates(elapsed time.Duration) {
	rates, keptCount := map[uint32]float64{}, 0
	for id, sample := range m.samples {
		rates[id.indexID] += float64(sample.count)
		keptCount += sample.count
	}
	for indexID := range rates {
		rates[indexID] *= writesPerSample * float64(keptCount+m.droppedCount) / float64(keptCount) / elapsed.Seconds()
	}
	m.writeRates, m.droppedCount = rates, 0
}

// chooseBucketCount returns the bucket count for a value that takes share of all
// keys written, and rate keys a second in the whole cluster.
func chooseBucketCount(share, rate float64) int {
	required := max(min(share/maxBucketShare, rate/minBucketRate), rate/maxBucketRate)
	count := 1
	for float64(count) < required && count < MaxBucketCount {
		count *= 2
	}
	return count
}

// growthPlan holds the new bucket counts of one table.
type growthPlan struct {
	bucketCounts map[valueID]int
	splitKeys    [][]byte
}

// planGrowth consumes the samples and returns a plan for each table name.
func (m *Monitor) planGrowth(elapsed time.Duration, nodeCount int) map[string]*growthPlan {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	defer clear(m.samples)
	m.updateWriteRates(elapsed)
	mutationCount := float64(max(1, m.mutationCount.Swap(0)))
	plans := map[string]*growthPlan{}
	for id, sample := range m.samples {
		if sample.count < minSampleCount {
			continue
		}
		// Counts never shrink, so sampling noise must not raise them.
		writeCount := (float64(sample.count) - 3*math.Sqrt(float64(sample.count))) * writesPerSample
		count := chooseBucketCount(writeCount/mutationCount, writeCount*float64(nodeCount)/elapsed.Seconds())
		if count <= sample.bucketCount {
			continue
		}
		plan := plans[sample.tableName]
		if plan == nil {
			plan = &growthPlan{bucketCounts: map[valueID]int{}}
			plans[sample.tableName] = plan
		}
		plan.bucketCounts[id] = count
		for bucket := range count {
			splitKey := slices.Clone(sample.prefix)
			splitKey[keys.GetIndexBucketOffset(id.indexID)] = uint8(bucket)
			plan.splitKeys = append(plan.splitKeys, splitKey)
		}
	}
	return plans
}

// GrowBuckets raises the bucket counts of the values that were hot since its
// last call, elapsed ago, with at most one descriptor change per table.
// nodeCount is the number of API nodes.
func (m *Monitor) GrowBuckets(ctx context.Context, store kv.Store, elapsed time.Duration, nodeCount int) error {
	var errs []error
	for tableName, plan := range m.planGrowth(elapsed, nodeCount) {
		// Split first: a range moves at no cost while it is empty.
		if splitter := store.GetCapabilities().Splitter; splitter != nil {
			splitContext, cancel := context.WithTimeout(ctx, splitTimeout)
			errs = append(errs, splitter.SplitAt(splitContext, plan.splitKeys))
			cancel()
		}
		errs = append(errs, catalog.RaiseBucketCounts(ctx, store, tableName, plan.applyTo))
	}
	return errors.Join(errs...)
}

func (p *growthPlan) applyTo(table *catalog.Table) (hasChanged bool) {
	hotValueCount := 0
	for _, index := range table.Indexes {
		hotValueCount += len(index.BucketCounts)
	}
	for id, count := range p.bucketCounts {
		index := table.FindIndexByID(id.indexID)
		if index == nil || count <= index.GetBucketCount(id.valueHash) {
			continue
		}
		if index.GetBucketCount(id.valueHash) == 1 {
			hotValueCount++
			if hotValueCount > maxHotValuesPerTable {
				continue
			}
		}
		if index.BucketCounts == nil {
			index.BucketCounts = map[uint64]int{}
		}
		index.BucketCounts[id.valueHash], hasChanged = count, true
	}
	return hasChanged
}
