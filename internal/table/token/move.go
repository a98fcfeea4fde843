package token

import (
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
)

// MoveKey returns the key that a record, or a part of one, takes when a store at
// sourceTime is copied to a store at targetTime. The record then lasts at least
// BucketSpan from targetTime. MoveKey returns nil if it had expired at sourceTime.
func MoveKey(key []byte, sourceTime, targetTime time.Duration) []byte {
	shard := key[1]
	if GetExpiredRange(shard, sourceTime).Contains(key) {
		return nil
	}
	bucketPrefix := keys.TokensBefore(shard, getBucketNumber(targetTime)).End
	return slices.Concat(bucketPrefix, key[len(bucketPrefix):])
}
