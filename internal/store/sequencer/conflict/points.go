package conflict

import (
	"math/bits"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// generationKeyCount keeps a generation under 1 MB. It is 27 ms of writes at peak.
	generationKeyCount = 16 << 10
	// The newest recentGenerationCount generations are never merged. Each has one
	// bit in every byte of the filter.
	recentGenerationCount = 8
	filterWordCount       = 32 << 10

	shardCount        = 2048
	slotsPerCacheLine = 2
	minSlotCount      = 8
)

// pointIndex answers point reads against point writes.
//
// Writes go to the newest generation, and a read probes those after its read
// version. Most reads are recent, so both touch little memory. Under overload
// reads are old, and would probe many. So an old generation is moved into one large
// sharded table once its probes have cost as much as that move.
type pointIndex struct {
	generations []generation // oldest first; no two share a version
	spareSlots  []slot
	// filter has a byte per group of hashes, which names the recent generations that hold any.
	filter [filterWordCount]uint64

	merged        [shardCount]hashTable
	mergedVersion kv.Version // the highest in merged

	liveSlots []slot // reused by rebuildTable
	loadedSum uint64 // keeps the compiler from removing the loads of loadSlots
}

type generation struct {
	hashTable
	lastVersion kv.Version
	filterMask  uint8
	probeCount  int // since it left the recent generations
}

// hashTable uses linear probing, and drops its expired slots when it fills.
// Slots hold no pointers, so the garbage collector does not scan them.
type hashTable struct {
	slots     []slot
	usedCount int
}

type slot struct {
	hash    uint64
	version kv.Version   // 0 if the slot is free
	add     addReference // 0 unless the write was an add
}

func (t *hashTable) getHomeIndex(hash uint64) int {
	return int((hash >> 32) * uint64(len(t.slots)) >> 32)
}

func (t *hashTable) loadSlots(hash uint64) uint64 {
	index := t.getHomeIndex(hash)
	return t.slots[index].hash + t.slots[min(index+slotsPerCacheLine, len(t.slots)-1)].hash
}

// findSlot returns the slot that holds hash, or the free slot for it.
func (t *hashTable) findSlot(hash uint64) *slot {
	index := t.getHomeIndex(hash)
	for t.slots[index].version != 0 && t.slots[index].hash != hash {
		if index++; index == len(t.slots) {
			index = 0
		}
	}
	return &t.slots[index]
}

func (p *pointIndex) locateFilterByte(hash uint64) (word *uint64, shift uint64) {
	return &p.filter[hash/8%filterWordCount], hash % 8 * 8
}

// findLastWrite returns the last write of hash if its version is above after.
// Otherwise the result's version is from that of the last write up to after.
func (p *pointIndex) findLastWrite(hash uint64, after kv.Version) slot {
	word, shift := p.locateFilterByte(hash)
	last, candidates := slot{version: after}, uint8(*word>>shift)
	for i := len(p.generations) - 1; i >= 0 && p.generations[i].lastVersion > after; i-- {
		if i < len(p.generations)-recentGenerationCount {
			p.generations[i].probeCount++
		} else if candidates&p.generations[i].filterMask == 0 {
			continue
		}
		if found := p.generations[i].findSlot(hash); found.version > after {
			last = *found
			break
		}
	}
	if shard := &p.merged[hash%shardCount]; p.mergedVersion > last.version && shard.usedCount > 0 {
		if found := shard.findSlot(hash); found.version > last.version {
			return *found
		}
	}
	return last
}

// loadRecentSlots and loadMergedSlots have no branch on a loaded value, so the processor
// overlaps the cache misses. Even recent slots miss, as the goroutine changes cores.
func (p *pointIndex) loadRecentSlots(hashes []uint64) {
	if len(p.generations) == 0 {
		return
	}
	newest := &p.generations[len(p.generations)-1]
	for _, hash := range hashes {
		word, _ := p.locateFilterByte(hash)
		p.loadedSum += *word + newest.loadSlots(hash)
	}
}

func (p *pointIndex) loadMergedSlots(hashes []uint64) {
	for _, hash := range hashes {
		if shard := &p.merged[hash%shardCount]; shard.usedCount > 0 {
			p.loadedSum += shard.loadSlots(hash)
		}
	}
}

// add records a write. Versions must not decrease.
func (p *pointIndex) add(write slot) {
	if count := len(p.generations); count == 0 {
		p.startGeneration(1, 0)
	} else if newest := &p.generations[count-1]; newest.usedCount >= generationKeyCount && write.version > newest.lastVersion {
		p.startGeneration(bits.RotateLeft8(newest.filterMask, 1), 2*generationKeyCount)
	}
	newest := &p.generations[len(p.generations)-1]
	word, shift := p.locateFilterByte(write.hash)
	*word |= uint64(newest.filterMask) << shift
	newest.lastVersion = write.version
	p.insertWrite(&newest.hashTable, write, 0)
}

func (p *pointIndex) startGeneration(filterMask uint8, slotCount int) {
	const everyByte = 0x0101010101010101
	for i := range p.filter {
		p.filter[i] &^= uint64(filterMask) * everyByte
	}
	slots := append(p.spareSlots[:0], make([]slot, slotCount)...)
	p.generations, p.spareSlots = append(p.generations, generation{hashTable: hashTable{slots: slots}, filterMask: filterMask}), nil
}

// expire drops the generations at or below horizon. It merges at most one, which bounds its duration.
func (p *pointIndex) expire(horizon kv.Version) {
	for len(p.generations) > 0 && p.generations[0].lastVersion <= horizon {
		p.removeGeneration(0)
	}
	index := slices.IndexFunc(p.generations, func(g generation) bool { return g.probeCount > g.usedCount })
	if index < 0 {
		return
	}
	var hashes [64]uint64
	for writes := range slices.Chunk(p.generations[index].slots, len(hashes)) {
		for i := range writes {
			hashes[i] = writes[i].hash
		}
		p.loadMergedSlots(hashes[:len(writes)])
		for _, write := range writes {
			if write.version > horizon {
				p.insertWrite(&p.merged[write.hash%shardCount], write, horizon)
			}
		}
	}
	p.mergedVersion = max(p.mergedVersion, p.generations[index].lastVersion)
	p.removeGeneration(index)
}

func (p *pointIndex) removeGeneration(index int) {
	p.spareSlots = p.generations[index].slots
	p.generations = slices.Delete(p.generations, index, index+1)
}

// insertWrite keeps the later write of a hash, and may drop writes at or below horizon.
func (p *pointIndex) insertWrite(table *hashTable, write slot, horizon kv.Version) {
	if 4*table.usedCount >= 3*len(table.slots) {
		p.rebuildTable(table, horizon)
	}
	target := table.findSlot(write.hash)
	if target.version == 0 {
		table.usedCount++
	}
	if write.version >= target.version {
		*target = write
	}
}

// rebuildTable leaves table at most half full.
func (p *pointIndex) rebuildTable(table *hashTable, horizon kv.Version) {
	p.liveSlots = p.liveSlots[:0]
	for _, candidate := range table.slots {
		if candidate.version > horizon {
			p.liveSlots = append(p.liveSlots, candidate)
		}
	}
	table.usedCount = len(p.liveSlots)
	if minCount := 2*table.usedCount + minSlotCount; len(table.slots) < minCount || len(table.slots) > 4*minCount {
		table.slots = make([]slot, minCount+minCount/4)
	} else {
		clear(table.slots)
	}
	for _, live := range p.liveSlots {
		*table.findSlot(live.hash) = live
	}
}
