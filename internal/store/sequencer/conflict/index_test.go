package conflict

import (
	"math/rand/v2"
	"testing"
)

func (x *hashIndex) countBuckets() (bucketCount int) {
	for i := range x.shards {
		bucketCount += len(x.shards[i].buckets)
	}
	return bucketCount
}

// All hashes are in one shard, which grows to its limit, evicts, shrinks and moves its base as the rate changes.
func TestHashIndexBoundsTheLastRecord(t *testing.T) {
	const maxBucketCount, window = 64, 1 << 27
	type record struct {
		position uint64
		hasFlag  bool
	}
	random, index := rand.New(rand.NewPCG(1, 2)), newHashIndex(0, maxBucketCount*shardCount*bucketBytes)
	drawHash := func() uint64 { return random.Uint64N(2000) * 0x9E3779B1 << 33 }
	position, maxStep, records, boundCount, shrinkCount := uint64(window), uint64(1), map[uint64]record{}, 0, 0
	for step := range 200_000 {
		if step%1000 == 0 {
			maxStep = window >> random.IntN(14)
		}
		position += random.Uint64N(2) * random.Uint64N(maxStep)
		index.floor = position - window
		added, hash := record{position, random.IntN(2) == 0}, drawHash()
		index.add(hash, added.position, added.hasFlag)
		records[hash] = added
		s := &index.shards[0]
		if previousCount := len(s.buckets); step%20 == 0 && step/20_000%2 == 0 {
			index.sweepIndex = shardCount - 1
			index.sweepShard()
			shrinkCount += min(1, previousCount-len(s.buckets))
		}

		hash, after := drawHash(), position-random.Uint64N(window+1)
		expected := records[hash]
		if expected.position <= after {
			expected = record{position: after}
		}
		var actual record
		actual.position, actual.hasFlag = index.findLast(hash, after)
		if actual == expected {
			continue
		}
		boundCount++
		if actual.position < expected.position || actual.hasFlag || s.lastEvicted <= index.floor {
			t.Fatalf("step %d: last record after %d is %+v, expected %+v", step, after, actual, expected)
		}
	}
	if boundCount < 100 || shrinkCount < 10 || position < 1<<34 || len(index.shards[0].buckets) > maxBucketCount {
		t.Errorf("%d bounds, %d shrinks, %d buckets at position %d; expected evictions, shrinks and overflows",
			boundCount, shrinkCount, len(index.shards[0].buckets), position)
	}
}

func TestHashIndexMemoryFollowsTheEntryCount(t *testing.T) {
	const entryCount, maxBytesPerEntry = 100_000, 64
	random, index := rand.New(rand.NewPCG(1, 2)), newHashIndex(0, ampleBytes)
	for range entryCount {
		index.add(random.Uint64(), 1, false)
	}
	if byteCount := index.countBuckets() * bucketBytes; byteCount > entryCount*maxBytesPerEntry {
		t.Errorf("%d bytes for %d entries, expected at most %d each", byteCount, entryCount, maxBytesPerEntry)
	}
	index.floor = 1
	for range shardCount {
		index.sweepShard()
	}
	if bucketCount := index.countBuckets(); bucketCount != shardCount {
		t.Errorf("%d buckets after every entry has expired, expected %d", bucketCount, shardCount)
	}
}

func TestHashIndexBoundsARecordWhoseOffsetHasOverflowed(t *testing.T) {
	const firstHash, secondHash = 1 << 33, 2 << 33 // in one shard
	index := newHashIndex(0, ampleBytes)
	index.add(firstHash, 1, true)
	index.add(secondHash, 1<<32, true)
	if position, hasFlag := index.findLast(firstHash, 0); position < 1 || hasFlag {
		t.Errorf("position %d and flag %t, expected an upper bound of 1 without the flag", position, hasFlag)
	}
}

// Repeated entries of a hot key would fill its bucket, and double its shard.
func TestRewrittenHashKeepsOneEntry(t *testing.T) {
	const hash = 0xabcdef << 40
	index := newHashIndex(0, 1<<20)
	for position := range uint64(2 * wayCount) {
		index.add(hash, 1+position, position%2 == 0)
		if entries := index.shards[hash%shardCount].getBucket(getFingerprint(hash)); entries[1] != 0 {
			t.Fatalf("bucket %x after %d writes of one hash, expected one entry", entries, 1+position)
		}
	}
}
