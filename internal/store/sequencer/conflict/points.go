package conflict

import (
	"bytes"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	shardCount        = 2048
	slotsPerCacheLine = 3
	minSlotCount      = 8

	chunkKeyCount = 4096
	// maxKeyLogBytes also bounds the pointIndex, whose slots keyOverhead includes.
	maxKeyLogBytes = 768 << 20
	keyOverhead    = 76
	// sortScanCount is the count of scans of a chunk that cost as much as sorting it.
	sortScanCount = 16
)

// pointIndex answers point reads against point writes in one cache miss, whatever
// the age of the read. Each shard is a hash table with linear probing, which
// drops its expired slots when it fills, so expiry needs no deletion and no long
// pause. Slots hold no pointers, so the garbage collector does not scan them.
type pointIndex struct {
	shards    [shardCount]shard
	liveSlots []slot // reused by rebuildShard
	loadedSum uint64 // keeps the compiler from removing the loads of loadSlots
}

type shard struct {
	slots     []slot
	usedCount int
}

type slot struct {
	hash    uint64
	version kv.Version   // 0 if the slot is free
	add     addReference // 0 unless the write was an add
}

func (s *shard) getHomeIndex(hash uint64) int { return int((hash >> 32) * uint64(len(s.slots)) >> 32) }

// findSlot returns the slot that holds hash, or the free slot for it.
func (s *shard) findSlot(hash uint64) *slot {
	index := s.getHomeIndex(hash)
	for s.slots[index].version != 0 && s.slots[index].hash != hash {
		if index++; index == len(s.slots) {
			index = 0
		}
	}
	return &s.slots[index]
}

// findLastWrite returns the zero slot if the history has no write of hash.
func (p *pointIndex) findLastWrite(hash uint64) slot {
	if s := &p.shards[hash%shardCount]; s.usedCount > 0 {
		return *s.findSlot(hash)
	}
	return slot{}
}

// loadSlots has no branch on a loaded slot, so the processor overlaps the cache misses.
func (p *pointIndex) loadSlots(hashes []uint64) {
	for _, hash := range hashes {
		if s := &p.shards[hash%shardCount]; s.usedCount > 0 {
			index := s.getHomeIndex(hash)
			p.loadedSum += s.slots[index].hash + s.slots[min(index+slotsPerCacheLine, len(s.slots)-1)].hash
		}
	}
}

// add records a write, and may drop writes at or below horizon.
func (p *pointIndex) add(write slot, horizon kv.Version) {
	s := &p.shards[write.hash%shardCount]
	if 4*s.usedCount >= 3*len(s.slots) {
		p.rebuildShard(s, horizon)
	}
	target := s.findSlot(write.hash)
	if target.version == 0 {
		s.usedCount++
	}
	*target = write
}

// rebuildShard leaves s at most half full.
func (p *pointIndex) rebuildShard(s *shard, horizon kv.Version) {
	p.liveSlots = p.liveSlots[:0]
	for _, candidate := range s.slots {
		if candidate.version > horizon {
			p.liveSlots = append(p.liveSlots, candidate)
		}
	}
	s.usedCount = len(p.liveSlots)
	if minCount := 2*s.usedCount + minSlotCount; len(s.slots) < minCount || len(s.slots) > 4*minCount {
		s.slots = make([]slot, minCount+minCount/4)
	} else {
		clear(s.slots)
	}
	for _, live := range p.liveSlots {
		*s.findSlot(live.hash) = live
	}
}

// keyLog answers range reads against point writes. A write only appends its
// key. A chunk is sorted once range reads have scanned it often enough.
type keyLog struct {
	chunks    []*keyChunk
	spare     *keyChunk
	byteCount int
}

type keyChunk struct {
	keyBytes    []byte
	writes      []keyWrite // in version order, or in key order if isSorted
	lastVersion kv.Version
	scanCount   int
	isSorted    bool
}

type keyWrite struct {
	version                kv.Version
	beginOffset, endOffset uint32
}

func (l *keyLog) add(key []byte, version kv.Version) {
	if count := len(l.chunks); count == 0 || len(l.chunks[count-1].writes) == chunkKeyCount {
		chunk := &keyChunk{}
		if l.spare != nil {
			chunk.keyBytes, chunk.writes, l.spare = l.spare.keyBytes[:0], l.spare.writes[:0], nil
		} else if count > 0 {
			chunk.keyBytes, chunk.writes = make([]byte, 0, len(l.chunks[count-1].keyBytes)), make([]keyWrite, 0, chunkKeyCount)
		}
		l.chunks = append(l.chunks, chunk)
	}
	chunk := l.chunks[len(l.chunks)-1]
	chunk.writes = append(chunk.writes, keyWrite{version, uint32(len(chunk.keyBytes)), uint32(len(chunk.keyBytes) + len(key))})
	chunk.keyBytes, chunk.lastVersion = append(chunk.keyBytes, key...), version
	l.byteCount += len(key) + keyOverhead
}

func (l *keyLog) intersects(keyRange kv.Range, after kv.Version) bool {
	hasSorted := false // one sort per call bounds its latency
	for i := len(l.chunks) - 1; i >= 0 && l.chunks[i].lastVersion > after; i-- {
		chunk := l.chunks[i]
		if !chunk.isSorted && len(chunk.writes) == chunkKeyCount {
			if chunk.scanCount++; chunk.scanCount > sortScanCount && !hasSorted {
				slices.SortFunc(chunk.writes, func(a, b keyWrite) int { return bytes.Compare(chunk.getKey(a), chunk.getKey(b)) })
				chunk.isSorted, hasSorted = true, true
			}
		}
		if chunk.intersects(keyRange, after) {
			return true
		}
	}
	return false
}

func (l *keyLog) expire(horizon kv.Version) kv.Version {
	for l.byteCount > maxKeyLogBytes || (len(l.chunks) > 0 && l.chunks[0].lastVersion <= horizon) {
		l.spare = l.chunks[0]
		horizon = max(horizon, l.spare.lastVersion)
		l.byteCount -= len(l.spare.keyBytes) + len(l.spare.writes)*keyOverhead
		l.chunks = slices.Delete(l.chunks, 0, 1)
	}
	return horizon
}

func (c *keyChunk) getKey(write keyWrite) []byte {
	return c.keyBytes[write.beginOffset:write.endOffset]
}

func (c *keyChunk) intersects(keyRange kv.Range, after kv.Version) bool {
	writes := c.writes
	if c.isSorted {
		compareKey := func(write keyWrite, key []byte) int { return bytes.Compare(c.getKey(write), key) }
		beginIndex, _ := slices.BinarySearchFunc(writes, keyRange.Begin, compareKey)
		endIndex, _ := slices.BinarySearchFunc(writes, keyRange.End, compareKey)
		writes = writes[beginIndex:endIndex]
	}
	for _, write := range writes {
		if write.version > after && keyRange.Contains(c.getKey(write)) {
			return true
		}
	}
	return false
}
