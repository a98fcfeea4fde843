// Package expiry derives the internal index that orders a table's items by
// their time-to-live attribute, so that the sweep reads only items that are due.
// It does no I/O. An entry is a key with an empty value, written blindly.
package expiry

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// BucketCount is the number of key ranges over which entries are spread.
// Expiry times rise with the clock, so one range would be one hot tail.
// Stored format: an entry's key holds the hash of its item's key modulo this count.
const BucketCount = 16

// MaxAge is how far in the past an expiry time may be and still delete its
// item. An older value is presumed not to be a time in epoch seconds.
const MaxAge = 5 * 365 * 24 * time.Hour

// getEpochSeconds returns the expiry time of it, or 0 if it has none.
func getEpochSeconds(timeToLive *catalog.TimeToLive, it item.Item) int64 {
	if timeToLive == nil {
		return 0
	}
	value, _ := it.Get(timeToLive.AttributeName)
	if epochSeconds, ok := value.Int64(); ok && epochSeconds > 0 {
		return epochSeconds
	}
	return 0
}

// getDueSeconds returns the expiry times from begin up to end, which are due at a version. Each bound
// uses the time that deletes less: the confirmed time may be far behind, and the wall time far ahead.
func getDueSeconds(at kv.ReadVersion) (begin, end int64) {
	begin = max(0, at.WallTime.Add(-MaxAge).Unix())
	return begin, max(begin, at.GetConfirmedTime().Unix())
}

// IsExpired reports whether it is due for deletion at a version. timeToLive may be nil.
func IsExpired(timeToLive *catalog.TimeToLive, it item.Item, at kv.ReadVersion) bool {
	epochSeconds := getEpochSeconds(timeToLive, it)
	begin, end := getDueSeconds(at)
	return epochSeconds != 0 && begin <= epochSeconds && epochSeconds < end
}

// GetDueRange returns the entries of bucket whose items are expired at a version.
func GetDueRange(timeToLive *catalog.TimeToLive, bucket uint8, at kv.ReadVersion) kv.Range {
	begin, end := getDueSeconds(at)
	return kv.Range{Begin: keys.ExpiryEntry(timeToLive.IndexID, bucket, begin, nil), End: keys.ExpiryEntry(timeToLive.IndexID, bucket, end, nil)}
}

// BuildEntryKey returns the key of the entry of it, or nil if it has none.
func BuildEntryKey(timeToLive *catalog.TimeToLive, itemKey []byte, it item.Item) []byte {
	epochSeconds := getEpochSeconds(timeToLive, it)
	if epochSeconds == 0 {
		return nil
	}
	return keys.ExpiryEntry(timeToLive.IndexID, uint8(xxh3.Hash(itemKey)%BucketCount), epochSeconds, itemKey)
}

// AppendMutations appends the writes that take the index from oldItem to
// newItem, either of which may be nil. It appends nothing if timeToLive is nil.
func AppendMutations(mutations []kv.Mutation, timeToLive *catalog.TimeToLive, itemKey []byte, oldItem, newItem item.Item) []kv.Mutation {
	if timeToLive == nil {
		return mutations
	}
	if getEpochSeconds(timeToLive, oldItem) != getEpochSeconds(timeToLive, newItem) {
		if key := BuildEntryKey(timeToLive, itemKey, oldItem); key != nil {
			mutations = append(mutations, kv.Clear(key).WithoutConflict())
		}
	} else if timeToLive.State != catalog.IndexBackfilling {
		return mutations
	}
	if key := BuildEntryKey(timeToLive, itemKey, newItem); key != nil {
		mutations = append(mutations, kv.Set(key, []byte{}).WithoutConflict())
	}
	return mutations
}
