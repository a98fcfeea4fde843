package sstable

import (
	"math/bits"
	"sync"
)

const (
	cacheShardCount  = 16
	slotsPerSet      = 4
	cacheBytesPerSet = 8 << 10
	maxSegmentSize   = 256 << 10
	minSegmentCount  = 2
)

// Cache holds indexes and decompressed data blocks, and evicts the oldest. It has
// no pointer per entry, and allocates nothing once it is full. It is safe for
// concurrent use.
type Cache struct{ shards [cacheShardCount]cacheShard }

// cacheShard is a ring buffer with a set-associative index.
type cacheShard struct {
	mu   sync.Mutex
	sets [][slotsPerSet]cacheSlot
	// segments are allocated on first use. No entry spans two.
	segments              [][]byte
	segmentSize, ringSize uint64
	// endPosition counts the bytes ever added, from 2*ringSize, so a zero slot is evicted.
	endPosition uint64
}

type cacheSlot struct{ key, position, size uint64 }

// NewCache returns a cache of about capacityBytes.
func NewCache(capacityBytes int64) *Cache {
	c, shardSize := &Cache{}, uint64(max(capacityBytes/cacheShardCount, cacheBytesPerSet))
	for i := range c.shards {
		s := &c.shards[i]
		s.segmentSize = min(shardSize/minSegmentCount, maxSegmentSize)
		s.sets, s.segments = make([][slotsPerSet]cacheSlot, shardSize/cacheBytesPerSet), make([][]byte, shardSize/s.segmentSize)
		s.ringSize = uint64(len(s.segments)) * s.segmentSize
		s.endPosition = 2 * s.ringSize
	}
	return c
}

func (c *Cache) findSet(key uint64) (*cacheShard, *[slotsPerSet]cacheSlot) {
	high, low := bits.Mul64(key, 0x9E3779B97F4A7C15)
	hash := high ^ low
	s := &c.shards[hash%cacheShardCount]
	return s, &s.sets[(hash>>32)*uint64(len(s.sets))>>32]
}

// lockEntry returns the entry of key with the lock that the caller must release, or nil.
func (c *Cache) lockEntry(key uint64) ([]byte, *sync.Mutex) {
	s, set := c.findSet(key)
	s.mu.Lock()
	for i := range set {
		if slot := &set[i]; slot.key == key && slot.position+s.ringSize >= s.endPosition {
			offset := slot.position % s.ringSize
			return s.segments[offset/s.segmentSize][offset%s.segmentSize:][:slot.size], &s.mu
		}
	}
	s.mu.Unlock()
	return nil, nil
}

// addEntry copies data into the cache, unless it exceeds a segment.
func (c *Cache) addEntry(key uint64, data []byte) {
	s, set := c.findSet(key)
	size := uint64(len(data))
	if size > s.segmentSize {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if remaining := s.segmentSize - s.endPosition%s.segmentSize; remaining < size {
		s.endPosition += remaining
	}
	offset := s.endPosition % s.ringSize
	segment := &s.segments[offset/s.segmentSize]
	if *segment == nil {
		*segment = make([]byte, s.segmentSize)
	}
	copy((*segment)[offset%s.segmentSize:], data)
	oldest := &set[0]
	for i := range set {
		if set[i].position < oldest.position {
			oldest = &set[i]
		}
	}
	*oldest = cacheSlot{key, s.endPosition, size}
	s.endPosition += size
}
