package token

import (
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// A key holds a bucket number. Format version 1 numbered every version1Span, from 1.
// A bucket now covers numbersPerBucket of those and takes the last one's number, so
// the keys of both versions sort by age and expire through the same range clear.
// These constants are part of the stored format.
const (
	version1Span     = 11 * time.Minute
	numbersPerBucket = uint32(BucketSpan / version1Span)
)

// maxBucketCount is the most buckets that a lookup reads, besides retained ones: two of each numbering.
const maxBucketCount = 4

// This does not compile unless BucketSpan is a multiple of version1Span.
const _ = uint64(-(BucketSpan % version1Span))

func getBucketNumber(storeTime time.Duration) uint32 {
	return (uint32(storeTime/BucketSpan) + 1) * numbersPerBucket
}

// Keys holds a token's keys for one attempt.
type Keys struct {
	// Lookup holds, for each time bucket, the record's key under each digest. The
	// current bucket is first.
	Lookup [][]byte
	// HasVersion2Digest is true if Lookup ends with the keys that an invocation id had before format version 3.
	HasVersion2Digest bool
	// Conflicts has one key per digest. They name no time bucket, so attempts in
	// different buckets conflict.
	Conflicts [][]byte
}

// GetRecordKeys returns the keys under which this attempt stores its record.
func (k *Keys) GetRecordKeys() [][]byte { return k.Lookup[:len(k.Conflicts)] }

// appendBucketNumbers appends the buckets that a lookup reads at storeTime, the current one first.
func appendBucketNumbers(numbers []uint32, storeTime time.Duration, includesVersion1 bool) []uint32 {
	current := getBucketNumber(storeTime)
	numbers = append(numbers, current, current-numbersPerBucket)
	if includesVersion1 {
		latest := uint32(storeTime/version1Span) + 1
		for _, number := range [...]uint32{latest, latest - 1} {
			if number%numbersPerBucket != 0 {
				numbers = append(numbers, number)
			}
		}
	}
	return numbers
}

// GetKeys returns the keys for an attempt whose read version has storeTime.
// includesVersion1 may be false once GetVersion1Range has been found empty.
func (t *Token) GetKeys(arena *keys.Arena, storeTime time.Duration, includesVersion1 bool) Keys {
	return t.getKeysInBuckets(arena, appendBucketNumbers(make([]uint32, 0, maxBucketCount), storeTime, includesVersion1))
}

func (t *Token) getKeysInBuckets(arena *keys.Arena, numbers []uint32) Keys {
	list := make([][]byte, 0, (len(numbers)+1)*t.digestCount)
	for _, number := range numbers {
		for _, digest := range t.GetDigests() {
			list = append(list, arena.Retain(keys.AppendToken(arena.Reserve(0), digest, number)))
		}
	}
	lookupCount := len(list)
	for _, digest := range t.GetDigests() {
		list = append(list, arena.Retain(keys.AppendTokenConflict(arena.Reserve(0), digest)))
	}
	return Keys{Lookup: list[:lookupCount:lookupCount], Conflicts: list[lookupCount:]}
}

// GetVersion1Range returns the keys of a shard that only a lookup with includesVersion1
// reads at storeTime. Nothing writes there, so once it is empty in every shard, no later
// lookup needs includesVersion1.
func GetVersion1Range(shard uint8, storeTime time.Duration) kv.Range {
	current := getBucketNumber(storeTime)
	return kv.Range{Begin: keys.TokensBefore(shard, current-numbersPerBucket+1).End, End: keys.TokensBefore(shard, current).End}
}

// GetExpiredRange returns the keys of a shard that have expired by storeTime.
func GetExpiredRange(shard uint8, storeTime time.Duration) kv.Range {
	return keys.TokensBefore(shard, getBucketNumber(storeTime)-numbersPerBucket)
}
