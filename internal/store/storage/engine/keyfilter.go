package engine

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/greatroar/blobloom"
	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// A filter gets 1 / filterDivisor of the block cache's size.
	filterDivisor  = 32
	maxFilterCount = 4
	// A full filter passes about 1% of the absent keys.
	minBitsPerKey   = 10
	filterHashCount = 6
	// A read of an absent key costs about as much as scanning scanBytesPerAbsentRead
	// of table files. A filter is built once such reads have cost more than its scan.
	scanBytesPerAbsentRead = 4 << 10
	minAbsentReadCount     = 256
	// A class with over maxBytesPerKey of table files for each key that fits is not scanned.
	maxBytesPerKey = 128
)

// keyFilter is a Bloom filter of all keys of one class in Pebble. A class is a first
// key byte. It answers a read of an absent key with one CPU cache miss, where
// Pebble opens a table on each level. It is safe for concurrent use.
type keyFilter struct {
	class  byte
	hashes *blobloom.SyncFilter
	// remainingCount is the number of further keys that fit. It is negative if the filter must be dropped.
	remainingCount atomic.Int64
	// isComplete means that the keys from before the filter's creation are all added.
	isComplete atomic.Bool
}

func (f *keyFilter) addKey(key []byte) {
	if hash := xxh3.Hash(key); !f.hashes.Has(hash) {
		f.hashes.Add(hash)
		f.remainingCount.Add(-1)
	}
}

func (f *keyFilter) mayContainKey(key []byte) bool { return f.hashes.Has(xxh3.Hash(key)) }

func (f *keyFilter) getKeys() kv.Range { return kv.PrefixRange([]byte{f.class}) }

// addTable adds the keys of a table that is about to be ingested. If it cannot read them, it drops the filter.
func (f *keyFilter) addTable(db *DB, path string, keys kv.Range) {
	cursor, err := db.openTableCursor(path, keys, false)
	if err == nil {
		for cursor.readRow() {
			f.addKey(cursor.Key)
		}
		err = cursor.close()
	}
	if err != nil {
		f.remainingCount.Store(-1)
	}
}

// addSnapshot adds the keys of the filter's class in base.
func (f *keyFilter) addSnapshot(ctx context.Context, base *Snapshot) (hasSucceeded bool) {
	iterator, err := base.tree.NewIter(&pebble.IterOptions{LowerBound: []byte{f.class}, UpperBound: []byte{f.class + 1}})
	if err != nil {
		return false
	}
	hasKey := iterator.First()
	for ; hasKey && ctx.Err() == nil && f.remainingCount.Load() >= 0; hasKey = iterator.Next() {
		f.addKey(iterator.Key())
	}
	return iterator.Close() == nil && !hasKey // Pebble reports corruption to its event listener
}

// filterList has at most one filter for each class.
type filterList []*keyFilter

func (l filterList) findFilter(key []byte) *keyFilter {
	for _, f := range l {
		if len(key) > 0 && f.class == key[0] {
			return f
		}
	}
	return nil
}

// keyFilters holds the filters of the classes in which reads often find nothing,
// such as idempotency tokens. A filter never loses a key. A full one is dropped, and
// further reads then cause a new one, without the keys that have been cleared.
type keyFilters struct {
	// maintained belongs to the change in progress, which adds its keys before it ingests them.
	maintained filterList
	// absentReadCounts counts by class the reads that found nothing and had no filter.
	absentReadCounts [256]atomic.Int64
}

// listComplete drops the full filters, and returns those that hold every stored key of their class.
func (k *keyFilters) listComplete() (complete filterList) {
	k.maintained = slices.DeleteFunc(k.maintained, func(f *keyFilter) bool { return f.remainingCount.Load() < 0 })
	for _, f := range k.maintained {
		k.absentReadCounts[f.class].Store(0)
		if f.isComplete.Load() {
			complete = append(complete, f)
		}
	}
	return complete
}

// updateFilters ends a change, and starts to build the filters that have become worth their scan.
func (db *DB) updateFilters() {
	k, bitCount := &db.filters, 8*db.config.Sizes.CacheBytes/filterDivisor
	for class := range kv.MaxKey[0] {
		readCount := k.absentReadCounts[class].Load()
		if readCount < minAbsentReadCount || len(k.maintained) == maxFilterCount || k.maintained.findFilter([]byte{class}) != nil {
			continue
		}
		size, err := db.tree.EstimateDiskUsage([]byte{class}, []byte{class + 1})
		if err != nil || int64(size) > min(readCount*scanBytesPerAbsentRead, bitCount/minBitsPerKey*maxBytesPerKey) {
			continue
		}
		f := &keyFilter{class: class, hashes: blobloom.NewSync(uint64(bitCount), filterHashCount)}
		f.remainingCount.Store(bitCount / minBitsPerKey)
		k.maintained = append(k.maintained, f)
		base := db.AcquireSnapshot()
		db.workers.Go(func() {
			defer base.Release()
			if f.addSnapshot(db.background, base) {
				f.isComplete.Store(true)
			} else {
				f.remainingCount.Store(-1)
			}
		})
	}
}
