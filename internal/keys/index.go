package keys

import (
	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/item"
)

// IndexPrefix returns the prefix of an index's entry keys.
func IndexPrefix(indexID uint32) []byte { return appendPrefix(nil, classIndexEntry, indexID) }

// IndexBucketPrefix returns the prefix of one bucket of an index. Bucket 0 holds
// every value that was never hot. The bytes after this prefix do not depend on
// the bucket, so readers merge buckets by them and a cursor names no bucket.
func IndexBucketPrefix(indexID uint32, bucket uint8) []byte {
	return append(IndexPrefix(indexID), bucket)
}

// AppendIndexPartition appends the prefix of an index partition value's entries
// in one bucket, and returns the value's hash.
func AppendIndexPartition(dst []byte, indexID uint32, bucket uint8, partition []item.Value) (prefix []byte, valueHash uint64) {
	return appendPartition(append(appendPrefix(dst, classIndexEntry, indexID), bucket), partition)
}

// AppendIndexPosition appends the rest of an entry's key: the sort values, then
// the table key values that the index key lacks.
func AppendIndexPosition(dst []byte, sort, tableKey []item.Value) []byte {
	for _, value := range sort {
		dst = item.AppendKey(dst, value)
	}
	for _, value := range tableKey {
		dst = item.AppendValue(dst, value)
	}
	return dst
}

// GetIndexBucketOffset returns the offset of the bucket byte in an index's keys.
func GetIndexBucketOffset(indexID uint32) int {
	var buffer [8]byte
	return len(appendPrefix(buffer[:0], classIndexEntry, indexID))
}

// DecodeIndexEntry appends the partition, sort and table key values in an
// entry's key to dst. They refer to key.
func DecodeIndexEntry(dst []item.Value, key []byte, partitionCount int, sortTypes []item.Type) ([]item.Value, error) {
	rest, err := skipPrefix(key, 1+hashSize)
	for i := 0; err == nil && len(rest) > 0; i++ {
		var value item.Value
		if sortIndex := i - partitionCount; sortIndex >= 0 && sortIndex < len(sortTypes) {
			value, rest, err = item.DecodeKey(rest, sortTypes[sortIndex])
		} else {
			value, rest, err = item.DecodeValue(rest)
		}
		dst = append(dst, value)
	}
	if err != nil {
		return nil, corruption.ErrCorrupt
	}
	return dst, nil
}
