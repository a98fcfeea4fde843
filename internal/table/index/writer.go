package index

import (
	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// Writer derives index mutations. It does no I/O.
type Writer struct {
	Arena     *keys.Arena
	ChunkSize record.ChunkSize
	// Monitor receives a sample of the entry writes.
	Monitor *Monitor
	// Add is the zero Add unless the change is a commit-time add, which changes no index key.
	Add record.Add
}

// AppendMutations appends the writes that take every index of table from before
// to after, both loaded, and sets after.Buckets.
func (w Writer) AppendMutations(mutations []kv.Mutation, table *catalog.Table, before, after *record.Record) []kv.Mutation {
	var oldKey, newKey keyValues
	for _, index := range table.Indexes {
		hadEntry, hasEntry := oldKey.extract(index, before.Item), newKey.extract(index, after.Item)
		hasSameKey := hadEntry && hasEntry && oldKey.equals(&newKey)
		bucket := before.GetBucket(index.ID)
		if hadEntry && !hasSameKey {
			key, valueHash := oldKey.appendEntryKey(w.Arena.Reserve(0), table, index, before.Item, bucket)
			mutations = append(mutations, kv.Clear(w.Arena.Retain(key)).WithoutConflict())
			w.Monitor.sampleWrite(table, index, valueHash, &oldKey)
		}
		if !hasEntry {
			continue
		}
		// A backfill skips items that change, so their entry is set even if it is the same.
		// So is one that an add projects into, which may not hold what was read.
		var previous item.Item
		if hasSameKey && index.State == catalog.IndexActive && !ProjectsAny(index, w.Add.Names) {
			previous = before.Item
		}
		if value, hasChanged := w.buildValue(table, index, previous, after.Item); hasChanged {
			key, valueHash := newKey.appendEntryKey(w.Arena.Reserve(0), table, index, after.Item, bucket)
			if !hasSameKey {
				bucketOffset := keys.GetIndexBucketOffset(index.ID)
				bucket = chooseBucket(key[bucketOffset+1:], index.GetBucketCount(valueHash))
				key[bucketOffset] = bucket
			}
			mutation := kv.Set(w.Arena.Retain(key), value).WithoutConflict()
			if len(value) > 0 && value[0] == formatTrailer {
				mutation.AddNumber = w.Add.Number
			}
			mutations = append(mutations, mutation)
			w.Monitor.sampleWrite(table, index, valueHash, &newKey)
		}
		if bucket != 0 {
			after.Buckets = append(after.Buckets, record.IndexBucket{IndexID: index.ID, Bucket: bucket})
		}
	}
	return mutations
}

// chooseBucket hashes the part of an entry's key after the bucket.
func chooseBucket(keySuffix []byte, bucketCount int) uint8 {
	if bucketCount == 1 {
		return 0
	}
	return uint8(xxh3.Hash(keySuffix) % uint64(bucketCount))
}

// buildValue returns the entry value of current, unless previous, which may be
// nil, has the same.
func (w Writer) buildValue(table *catalog.Table, index *catalog.Index, previous, current item.Item) (value []byte, hasChanged bool) {
	if index.Projection == catalog.ProjectKeysOnly {
		return []byte{}, previous == nil
	}
	var oldBuffer, newBuffer [16]item.Attribute
	nonKey := appendNonKey(newBuffer[:0], table, index, current)
	if previous != nil && nonKey.Equal(appendNonKey(oldBuffer[:0], table, index, previous)) {
		return nil, false
	}
	sizeHint := 1 + min(nonKey.EncodedSize(), w.ChunkSize.GetMaxProjectionSize())
	value = appendEntryValue(w.Arena.Reserve(sizeHint), nonKey, w.ChunkSize)
	if w.Add.Number != 0 && len(value) > 0 && value[0] == formatInline {
		value[0] = formatTrailer
		value = w.Add.AppendPartialTrailer(value, nonKey, current)
	}
	return w.Arena.Retain(value), true
}
