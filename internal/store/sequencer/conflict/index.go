package conflict

import (
	"math"
	"math/bits"
)

const (
	// With more shards, their headers would leave the first-level cache. A resize of one of these moves at most 2 MiB.
	shardBits   = 8
	shardCount  = 1 << shardBits
	wayCount    = 8
	bucketBytes = 8 * wayCount

	// An entry has the offset of its position from the shard's base in its upper half. The
	// lower half has the top 31 bits of the hash, whose lowest bits select the bucket, and a flag.
	flagBit         = 1
	fingerprintMask = math.MaxUint32 &^ flagBit
	// A sweep moves a base that is this far below the floor, long before an offset can overflow.
	maxBaseLag = 1 << 30
)

// hashIndex maps the hash of a key to the position of its last record, and one flag. A position
// is a number that never decreases: a version, or an offset in a log.
//
// It is set-associative, so a lookup reads one cache line whatever the count and the age of the
// entries. A shard doubles when a full bucket has no entry at or below floor. At maxBucketCount it
// evicts the oldest entry instead, and lookups then return an upper bound. Shards are small, so
// that no resize stalls the caller, and hold no pointers, so that the garbage collector skips them.
type hashIndex struct {
	shards [shardCount]shard
	// floor is the least argument of findLast from now on. It never decreases.
	floor          uint64
	maxBucketCount int // of one shard; a power of two
	sweepIndex     int
}

// shard has these invariants:
//   - A bucket is sorted by descending position, and has a fingerprint at most once.
//   - The last record of a hash that is absent is at or below floor, or base, or both lastEvicted
//     and the last entry of its bucket. A free entry is 0, which stands for the position base.
//   - No bucket is merged or split while lastEvicted is above floor. That would break the second rule.
type shard struct {
	buckets           []bucket
	base, lastEvicted uint64
}

type bucket [wayCount]uint64

func newHashIndex(floor uint64, maxBytes int) *hashIndex {
	index := &hashIndex{floor: floor, maxBucketCount: 1 << (bits.Len(uint(maxBytes/(shardCount*bucketBytes))|1) - 1)}
	buckets := make([]bucket, shardCount)
	for i := range index.shards {
		index.shards[i] = shard{buckets: buckets[i : i+1], base: floor}
	}
	return index
}

func getFingerprint(hash uint64) uint64 { return hash >> 32 & fingerprintMask }

func (s *shard) getBucket(fingerprint uint64) *bucket {
	return &s.buckets[int(fingerprint>>1)&(len(s.buckets)-1)]
}

func (s *shard) getPosition(entry uint64) uint64 { return s.base + entry>>32 }

func (b *bucket) hasFingerprint(fingerprint uint64) bool {
	f := uint32(fingerprint)
	return min(uint32(b[0])^f, uint32(b[1])^f, uint32(b[2])^f, uint32(b[3])^f, uint32(b[4])^f, uint32(b[5])^f, uint32(b[6])^f, uint32(b[7])^f) <= flagBit
}

// findLast returns the position and the flag of the last record of hash, or after if that is higher.
// If the record may have been evicted, position is an upper bound and hasFlag is false.
func (x *hashIndex) findLast(hash, after uint64) (position uint64, hasFlag bool) {
	s, fingerprint := &x.shards[hash%shardCount], getFingerprint(hash)
	for _, entry := range s.getBucket(fingerprint) {
		position = s.getPosition(entry)
		if position <= after {
			return after, false
		}
		if entry&fingerprintMask == fingerprint {
			return position, entry&flagBit != 0
		}
	}
	return max(after, s.base, min(position, s.lastEvicted)), false
}

// add records hash at position, which is at or above floor and every earlier position.
func (x *hashIndex) add(hash, position uint64, hasFlag bool) {
	s, fingerprint := &x.shards[hash%shardCount], getFingerprint(hash)
	if position-s.base > math.MaxUint32 {
		s.rebuild(len(s.buckets), max(x.floor, position-math.MaxInt32))
	}
	entry := (position-s.base)<<32 | fingerprint
	if hasFlag {
		entry |= flagBit
	}
	b := s.getBucket(fingerprint)
	// Most keys are new. Moving all entries then avoids a branch on the bucket's fill, which cannot be predicted.
	if last := b[wayCount-1]; !b.hasFingerprint(fingerprint) && (last == 0 || s.getPosition(last) <= x.floor) {
		b[0], b[1], b[2], b[3], b[4], b[5], b[6], b[7] = entry, b[0], b[1], b[2], b[3], b[4], b[5], b[6]
		return
	}
	// Each entry moves back by one, up to the first that is obsolete.
	for way := range b {
		entry, b[way] = b[way], entry
		if entry&fingerprintMask == fingerprint || entry>>32 == 0 || s.getPosition(entry) <= x.floor {
			return
		}
	}
	x.handleOverflow(s, entry)
}

// handleOverflow grows s until it has room for entry, or else evicts entry.
func (x *hashIndex) handleOverflow(s *shard, entry uint64) {
	position := s.getPosition(entry)
	for len(s.buckets) < x.maxBucketCount {
		s.rebuild(2*len(s.buckets), max(s.base, x.floor))
		if s.insertEntry(position, entry) {
			return
		}
	}
	s.lastEvicted = max(s.lastEvicted, position)
}

// insertEntry stores the lower half of entry at position, which is above base. It returns false if the bucket is full.
func (s *shard) insertEntry(position, entry uint64) bool {
	entry = (position-s.base)<<32 | entry&math.MaxUint32
	b, way := s.getBucket(entry&fingerprintMask), wayCount-1
	if b[way] != 0 {
		return false
	}
	for ; way > 0 && b[way-1] < entry; way-- {
		b[way] = b[way-1]
	}
	b[way] = entry
	return true
}

// rebuild keeps the entries above base. It changes nothing if bucketCount buckets cannot hold them.
func (s *shard) rebuild(bucketCount int, base uint64) (isDone bool) {
	next := shard{make([]bucket, bucketCount), base, s.lastEvicted}
	for i := range s.buckets {
		for _, entry := range &s.buckets[i] {
			position := s.getPosition(entry)
			if position <= base {
				break
			}
			if !next.insertEntry(position, entry) {
				return false
			}
		}
	}
	*s = next
	return true
}

// sweepShard maintains the next shard in turn: it returns unused memory, and moves its base. The
// shards would otherwise all be rebuilt at the same moment, when their offsets overflow.
func (x *hashIndex) sweepShard() {
	x.sweepIndex = (x.sweepIndex + 1) % shardCount
	s, usedBucketCount := &x.shards[x.sweepIndex], 0
	for i := range s.buckets {
		if s.getPosition(s.buckets[i][0]) > x.floor {
			usedBucketCount++
		}
	}
	base, sufficientCount := max(s.base, x.floor), 1<<bits.Len(uint(2*usedBucketCount))
	if sufficientCount < len(s.buckets) && s.lastEvicted <= x.floor && s.rebuild(sufficientCount, base) {
		return
	}
	if base-s.base > maxBaseLag {
		s.rebuild(len(s.buckets), base)
	}
}
