package token

import (
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// MoveKey returns the key that a record, or a part of one, takes when a store with the Retention r is copied from
// the version source to a store at targetTime. The record then lasts at least BucketSpan from targetTime.
// MoveKey returns nil if it had expired at source.
func (r Retention) MoveKey(key []byte, source kv.ReadVersion, targetTime time.Duration) []byte {
	shard := key[1]
	if slices.ContainsFunc(r.AppendExpiredRanges(nil, shard, source), func(expired kv.Range) bool { return expired.Contains(key) }) {
		return nil
	}
	bucketPrefix := keys.TokensBefore(shard, getBucketNumber(targetTime)).End
	return slices.Concat(bucketPrefix, key[len(bucketPrefix):])
}
