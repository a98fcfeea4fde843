package keys

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// ItemPrefix returns the prefix of a table's item keys.
func ItemPrefix(tableID uint32) []byte { return appendPrefix(nil, classItem, tableID) }

// AppendItemPartition appends the prefix of the items with one partition value,
// and returns that value's hash. The top 32 bits of the hash are in the key.
func AppendItemPartition(dst []byte, tableID uint32, partition item.Value) (prefix []byte, partitionHash uint64) {
	return appendPartition(appendPrefix(dst, classItem, tableID), []item.Value{partition})
}

// AppendItem appends an item's key. sort is missing if the table has no sort key.
func AppendItem(dst []byte, tableID uint32, partition, sort item.Value) (key []byte, partitionHash uint64) {
	key, partitionHash = AppendItemPartition(dst, tableID, partition)
	if !sort.IsMissing() {
		key = item.AppendKey(key, sort)
	}
	return key, partitionHash
}

// appendPartition appends the hash of values, then values.
// Stored format: with another hash function or seed, no existing item is found.
func appendPartition(dst []byte, values []item.Value) (prefix []byte, valueHash uint64) {
	start := len(dst)
	dst = append(dst, 0, 0, 0, 0)
	for _, value := range values {
		dst = item.AppendValue(dst, value)
	}
	valueHash = xxh3.Hash(dst[start+hashSize:])
	binary.BigEndian.PutUint32(dst[start:], uint32(valueHash>>32))
	return dst, valueHash
}

// DecodeItem returns the values in an item's key, which they refer to.
// sortType is item.TypeMissing if the table has no sort key.
func DecodeItem(key []byte, sortType item.Type) (partition, sort item.Value, err error) {
	rest, err := skipPrefix(key, hashSize)
	if err == nil {
		partition, rest, err = item.DecodeValue(rest)
	}
	if err == nil && sortType != item.TypeMissing {
		sort, rest, err = item.DecodeKey(rest, sortType)
	}
	if err != nil || len(rest) > 0 {
		return item.Value{}, item.Value{}, corruption.ErrCorrupt
	}
	return partition, sort, nil
}

// SegmentRange returns one of segmentCount equal parts of the hash space under
// an ItemPrefix, IndexBucketPrefix or ChunkPrefix.
func SegmentRange(prefix []byte, segment, segmentCount int) kv.Range {
	getBoundary := func(segment int) []byte {
		return binary.BigEndian.AppendUint32(slices.Clip(prefix), uint32(uint64(segment)<<32/uint64(segmentCount)))
	}
	segmentRange := kv.PrefixRange(prefix)
	if segment > 0 {
		segmentRange.Begin = getBoundary(segment)
	}
	if segment+1 < segmentCount {
		segmentRange.End = getBoundary(segment + 1)
	}
	return segmentRange
}

// FindHashSegment returns the segment whose SegmentRange holds the keys with valueHash.
func FindHashSegment(valueHash uint64, segmentCount int) int {
	return int(((valueHash>>32+1)*uint64(segmentCount) - 1) >> 32)
}

// SplitPoints returns the first key of each of segmentCount segments of prefix.
func SplitPoints(prefix []byte, segmentCount int) [][]byte {
	points := make([][]byte, segmentCount)
	for segment := range points {
		points[segment] = SegmentRange(prefix, segment, segmentCount).Begin
	}
	return points
}

// GetItemHashFraction returns the hash in a table's item key as a fraction of
// the hash space, or 0 if key is too short to hold one.
func GetItemHashFraction(tableID uint32, key []byte) float64 {
	offset := len(ItemPrefix(tableID))
	if len(key) < offset+hashSize {
		return 0
	}
	return float64(binary.BigEndian.Uint32(key[offset:])) / (1 << 32)
}
