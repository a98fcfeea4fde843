package keys

import (
	"math/bits"

	"github.com/beacon-ledger/lamina/internal/item"
)

// IndexPrefix returns the prefix of an index's entry keys.
func IndexPrefix(indexID uint32) []byte { return appendPrefix(nil, classIndexEntry, indexID) }

// AppendIndexBucket appends the prefix of one bucket of an index partition
// value, and returns the value's hash, which does not depend on bucket. The
// bit-reversed bucket is added to the hash in the key, so any power-of-two
// count of buckets is evenly spaced over the index.
func AppendIndexBucket(dst []byte, indexID uint32, partition []item.Value, bucket uint8) (prefix []byte, valueHash uint64) {
	dst, valueHash = appendPartition(appendPrefix(dst, classIndexEntry, indexID), partition, bits.Reverse32(uint32(bucket)))
	return append(dst, bucket), valueHash
}

// AppendIndexPosition appends the part of an entry's key after its bucket
// prefix: the sort values, then the table key values that the index key lacks.
// Positions order the entries of a partition value across all its buckets.
func AppendIndexPosition(dst []byte, sort, tableKey []item.Value) []byte {
	for _, value := range sort {
		dst = item.AppendKey(dst, value)
	}
	for _, value := range tableKey {
		dst = item.AppendValue(dst, value)
	}
	return dst
}

// DecodeIndexEntry appends the partition, sort and table key values in an
// entry's key to dst. They refer to key.
func DecodeIndexEntry(dst []item.Value, key []byte, partitionCount int, sortTypes []item.Type) ([]item.Value, error) {
	rest, err := skipHash(key)
	for i := 0; err == nil && (len(rest) > 0 || i < partitionCount+len(sortTypes)); i++ {
		var value item.Value
		if sortIndex := i - partitionCount; sortIndex >= 0 && sortIndex < len(sortTypes) {
			value, rest, err = item.DecodeKey(rest, sortTypes[sortIndex])
		} else {
			value, rest, err = item.DecodeValue(rest)
		}
		if i == partitionCount-1 {
			if len(rest) == 0 {
				return nil, ErrCorrupt
			}
			rest = rest[1:] // The bucket.
		}
		dst = append(dst, value)
	}
	if err != nil {
		return nil, ErrCorrupt
	}
	return dst, nil
}
