package maintenance

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/index"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/internal/table/walk"
)

// Items are ordered by a hash of their partition key, so the start of a segment
// is a random sample of whole partitions. A segment is read until it ends or its
// sample has both minimum sizes. If that takes fewer than maxExactItemCount items in
// all, reading continues, since segments are uneven and the table may be that small.
const (
	sampleSegmentCount  = 64
	minSampleItems      = 400
	minSamplePartitions = 16
	maxExactItemCount   = sampleSegmentCount * minSampleItems
)

// The wait between two measurements of a table is minRefreshInterval plus the
// time that keeps their reads below sampleBytesPerSecond.
const (
	minRefreshInterval   = time.Minute
	sampleBytesPerSecond = 50_000
)

// refreshStatistics measures each table whose statistics are due.
func (r *Runner) refreshStatistics(ctx context.Context, at kv.ReadVersion, tables []*catalog.Table) error {
	if len(tables) == 0 {
		return nil
	}
	statisticsKeys := make([][]byte, len(tables))
	for i, table := range tables {
		statisticsKeys[i] = keys.TableStatistics(table.ID)
	}
	values, err := r.Store.Get(ctx, at.Version, statisticsKeys)
	for i, value := range values {
		previous, decodeErr := catalog.DecodeValue[catalog.Statistics](value)
		if decodeErr != nil {
			previous = &catalog.Statistics{}
		}
		if previous.RefreshAt <= at.StoreTime {
			current, measureErr := r.measureTable(ctx, tables[i])
			if measureErr == nil {
				r.requestSplits(ctx, listGrowthSplitKeys(tables[i], tables, previous.UsageByID, current))
			}
			err = errors.Join(err, ignoreDropped(measureErr))
		}
	}
	return err
}

func (r *Runner) measureTable(ctx context.Context, table *catalog.Table) (usageTotals, error) {
	samples, err := r.sampleTable(ctx, table)
	if err != nil {
		return nil, err
	}
	total, readBytes := usageTotals{}, 0
	for segment, sample := range samples {
		readBytes += sample.readBytes
		if sample.remaining.IsEmpty() {
			total.addScaled(sample.whole, 1)
			total.addScaled(sample.last, 1)
		} else {
			total.addScaled(sample.whole, 1/(sample.lastHash*sampleSegmentCount-float64(segment)))
		}
	}
	return total, r.runCleanup(ctx, func(transaction *kv.Transaction) error {
		if current, err := catalog.Read(ctx, transaction, table.Name); err != nil || current.ID != table.ID {
			return err
		}
		refreshAt := transaction.At.StoreTime + minRefreshInterval + time.Duration(readBytes/sampleBytesPerSecond)*time.Second
		statistics := catalog.Statistics{UsageByID: total, MeasuredAt: transaction.At.StoreTime, RefreshAt: refreshAt}
		return catalog.WriteValue(transaction, keys.TableStatistics(table.ID), statistics)
	})
}

// sampleTable returns a sample of each segment, or a single one that has every item.
func (r *Runner) sampleTable(ctx context.Context, table *catalog.Table) (samples []*segmentSample, err error) {
	newSample := func(keyRange kv.Range) *segmentSample {
		return &segmentSample{chunkSize: r.ChunkSize, whole: usageTotals{}, last: usageTotals{}, remaining: keyRange}
	}
	readBatch := func(sample *segmentSample) (itemCount int) {
		previousCount := sample.itemCount
		sample.remaining, err = r.VisitBatch(ctx, table, sample.remaining, sample.addBatch)
		return sample.itemCount - previousCount
	}
	// One read settles a small table.
	first := newSample(kv.PrefixRange(keys.ItemPrefix(table.ID)))
	readBatch(first)
	if err != nil || first.remaining.IsEmpty() {
		return []*segmentSample{first}, err
	}
	itemCount := 0
	for segment := range sampleSegmentCount {
		sample := newSample(keys.SegmentRange(keys.ItemPrefix(table.ID), segment, sampleSegmentCount))
		for err == nil && !sample.remaining.IsEmpty() && (sample.whole[table.ID].ItemCount < minSampleItems || sample.partitionCount <= minSamplePartitions) {
			itemCount += readBatch(sample)
		}
		samples = append(samples, sample)
	}
	for _, sample := range samples {
		for err == nil && !sample.remaining.IsEmpty() && itemCount <= maxExactItemCount {
			itemCount += readBatch(sample)
		}
	}
	return samples, err
}

// usageTotals is keyed by the id of a table or index.
type usageTotals map[uint32]catalog.Usage

func (t usageTotals) add(id uint32, itemCount, sizeBytes float64) {
	t[id] = catalog.Usage{ItemCount: t[id].ItemCount + int64(math.Round(itemCount)), SizeBytes: t[id].SizeBytes + int64(math.Round(sizeBytes))}
}

func (t usageTotals) addScaled(other usageTotals, factor float64) {
	for id, usage := range other {
		t.add(id, factor*float64(usage.ItemCount), factor*float64(usage.SizeBytes))
	}
}

// segmentSample sums consecutive items. The partition at lastHash may be
// incomplete, so it is kept apart from the whole ones before it.
type segmentSample struct {
	chunkSize      record.ChunkSize
	whole, last    usageTotals
	lastHash       float64
	partitionCount int
	readBytes      int
	itemCount      int
	remaining      kv.Range
}

func (s *segmentSample) addBatch(ctx context.Context, batch *walk.Batch) error {
	items, err := batch.LoadIndexedAttributes(ctx, s.chunkSize)
	if err != nil {
		return err
	}
	table := batch.Table
	for i := range items {
		if hash := keys.GetItemHashFraction(table.ID, batch.Rows[i].Key); hash != s.lastHash {
			s.whole.addScaled(s.last, 1)
			clear(s.last)
			s.lastHash = hash
			s.partitionCount++
		}
		size := items[i].Item.Size()
		s.readBytes += size
		s.itemCount++
		s.last.add(table.ID, 1, float64(size))
		for _, secondary := range table.Indexes {
			if projected := index.Project(table, secondary, items[i].Item); projected != nil {
				s.last.add(secondary.ID, 1, float64(projected.Size()))
			}
		}
	}
	return nil
}
