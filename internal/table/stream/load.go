package stream

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// One record in recordsPerSample also appends a load sample to a log shared by
// all streams. One small read of that log gives the rate of every shard and hot
// partition, whatever the number of API nodes.
//
// Every count and rate in this file is of small records, of which MaxPageRecords
// fit in a page. A larger record counts as the small ones that it displaces.
const recordsPerSample = 128

// drawSampleCount returns how many samples a record of pageBytes adds. random is uniformly distributed.
func drawSampleCount(pageBytes int, random uint64) uint8 {
	// A page ends with the record that reaches maxPageBytes.
	recordsPerPage := uint64(min((maxPageBytes+pageBytes-1)/pageBytes, MaxPageRecords))
	// The mean of the result is MaxPageRecords / divisor.
	divisor := recordsPerPage * recordsPerSample
	return uint8((MaxPageRecords + random%divisor) / divisor)
}

const (
	// TargetShardRate is the rate in records a second for which new shards are sized.
	TargetShardRate = 600
	// maxShardRate is the rate that a shard must significantly exceed to be split.
	// The Kinesis adapter reads one page a second from a shard.
	maxShardRate = 800
	// MaxOpenShards bounds the open shards of one stream.
	MaxOpenShards = 1024

	hashSpaceSize = 1 << 16
)

type loadSample struct {
	streamID uint32
	SampledRecord
}

// SampledRecord is a record that adds Count samples, which is at least 1.
type SampledRecord struct {
	PartitionHash uint16
	Count         uint8
}

// Stored format: formatVersion, streamID, partitionHash, and count if it is above 1.
const minLoadSampleSize = 1 + 4 + 2

func (s loadSample) encode() []byte {
	encoded := append(make([]byte, 0, minLoadSampleSize+1), formatVersion)
	encoded = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(encoded, s.streamID), s.PartitionHash)
	if s.Count > 1 {
		encoded = append(encoded, s.Count)
	}
	return encoded
}

// GetLoadSampleRange returns the samples committed in the versions (after, through].
func GetLoadSampleRange(after, through kv.Version) kv.Range {
	return kv.Range{Begin: keys.LoadSample(getPositionAfter(after)), End: keys.LoadSample(getPositionAfter(through))}
}

// maxSamplesPerRead bounds the memory of one read. A truncated read
// underestimates the load, which only delays a split.
const maxSamplesPerRead = 200_000

// ReadLoadSamples returns, by stream id, the sampled records of the
// records committed in the versions (after, through].
func ReadLoadSamples(
	ctx context.Context, store kv.Store, after, through kv.Version,
) (map[uint32][]SampledRecord, error) {
	results, err := store.GetRanges(ctx, through, []kv.RangeRead{{Range: GetLoadSampleRange(after, through), RowLimit: maxSamplesPerRead}})
	if err != nil {
		return nil, err
	}
	records := map[uint32][]SampledRecord{}
	for _, row := range results[0].Rows {
		if len(row.Value) < minLoadSampleSize || row.Value[0] != formatVersion {
			return nil, fmt.Errorf("%w: load sample %x", corruption.ErrCorrupt, row.Key)
		}
		streamID, count := binary.BigEndian.Uint32(row.Value[1:]), uint8(1)
		if len(row.Value) > minLoadSampleSize {
			count = row.Value[minLoadSampleSize]
		}
		records[streamID] = append(records[streamID], SampledRecord{binary.BigEndian.Uint16(row.Value[5:]), count})
	}
	return records, nil
}

// PlanSplits returns the hashes at which new shards should start, given the
// records sampled during window. An overloaded shard is divided into as
// many children as its load needs at once, since each split aborts writes. The
// same plan isolates every hot hash, which would otherwise cause a later split.
func PlanSplits(shardStarts []uint16, records []SampledRecord, window time.Duration) []uint16 {
	samplesPerRate := window.Seconds() / recordsPerSample
	targetCount := TargetShardRate * samplesPerRate

	countByHash := map[uint16]float64{}
	loads := make([]shardLoad, len(shardStarts))
	for _, sampled := range records {
		count := float64(sampled.Count)
		countByHash[sampled.PartitionHash] += count
		loads[findShardIndex(shardStarts, sampled.PartitionHash)].squareSum += count * count
	}
	for hash, count := range countByHash {
		load := &loads[findShardIndex(shardStarts, hash)]
		load.total, load.hottest = load.total+count, max(load.hottest, count)
		if count > targetCount/2 {
			load.hotHashes = append(load.hotHashes, hash)
		} else {
			load.divisible += count
		}
	}
	isOverloaded := func(load shardLoad) bool { return load.isOverloaded(maxShardRate * samplesPerRate) }
	if !slices.ContainsFunc(loads, isOverloaded) {
		return nil
	}
	var newStarts []uint16
	for i, load := range loads {
		if !isOverloaded(load) {
			load.divisible = 0
		}
		newStarts = append(newStarts, load.planChildStarts(int(shardStarts[i]), getShardEnd(shardStarts, i), targetCount)[1:]...)
	}
	return newStarts[:min(len(newStarts), MaxOpenShards-len(shardStarts))]
}

// shardLoad holds one shard's sample counts.
type shardLoad struct {
	total, hottest float64
	// squareSum is that of the counts of the sampled records.
	squareSum float64
	// divisible is the part of total that is not on hotHashes.
	divisible float64
	hotHashes []uint16
}

// isOverloaded reports whether a split would help a shard that should have a mean of at most maxCount samples.
func (l shardLoad) isOverloaded(maxCount float64) bool {
	if l.total == 0 {
		return false
	}
	// The count of sampled records is Poisson distributed, and each adds weight samples. Shards never merge, so
	// the threshold is four standard deviations above maxCount. The last term covers the skew of heavy records.
	weight := l.squareSum / l.total
	threshold := maxCount + 4*math.Sqrt(maxCount*weight) + 2.5*(weight-1)
	// A split cannot help a shard whose load is nearly all one partition's.
	return l.total > threshold && l.total-l.hottest > threshold/16
}

// planChildStarts divides the hashes [begin, end) evenly, and gives each hot
// hash a shard of its own, which then never needs another split.
func (l shardLoad) planChildStarts(begin, end int, targetCount float64) []uint16 {
	starts := divideHashRange(begin, end, min(int(math.Ceil(l.divisible/targetCount)), MaxOpenShards))
	for _, hash := range l.hotHashes {
		starts = append(starts, hash, uint16(min(int(hash)+1, end-1)))
	}
	slices.Sort(starts)
	return slices.Compact(starts)
}

// getShardEnd returns the exclusive upper hash bound of the shard at index.
func getShardEnd(shardStarts []uint16, index int) int {
	if index+1 < len(shardStarts) {
		return int(shardStarts[index+1])
	}
	return hashSpaceSize
}

// divideHashRange returns the starts of up to partCount equal parts of [begin, end).
func divideHashRange(begin, end, partCount int) []uint16 {
	starts := make([]uint16, max(1, partCount))
	for i := range starts {
		starts[i] = uint16(begin + (end-begin)*i/len(starts))
	}
	return slices.Compact(starts)
}

// maxStoreRanges bounds the store ranges requested for one stream.
const maxStoreRanges = 64

// ListSplitKeys returns range boundaries that spread the tails of shardCount
// shards over the storage nodes. The boundaries for a higher count include those
// for a lower one.
func ListSplitKeys(streamID uint32, shardCount int) [][]byte {
	rangeCount := 1
	for 2*rangeCount <= min(shardCount, maxStoreRanges) {
		rangeCount *= 2
	}
	var splitKeys [][]byte
	for _, start := range divideHashRange(0, hashSpaceSize, rangeCount) {
		splitKeys = append(splitKeys, getLogPrefix(streamID, start))
	}
	return splitKeys
}

func getLogPrefix(streamID uint32, shardStart uint16) []byte {
	return keys.AppendStreamLogKey(nil, streamID, shardStart, Position{})[:keys.StreamLogKeySize-keys.StreamPositionSize]
}
