package conflict

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// generationKeyCount is 27 ms of writes at peak, and takes under 1 MB.
	generationKeyCount = 16 << 10
	// With filterSize groups, a second of writes at peak touches 4% of them.
	filterSize        = 16 << 20
	slotsPerCacheLine = 2
	minSlotCount      = 8
)

// pointIndex answers point reads against point writes. Writes go to the newest
// generation, and whole generations expire, so nothing is deleted or copied. A read
// probes only those after its read version that the filter does not exclude.
type pointIndex struct {
	generations []generation // oldest first
	// newestNumber counts generations. It may wrap, as maxKeyLogBytes allows far fewer than 65,536.
	newestNumber uint16
	// filter has, for each group of hashes, the number of the last generation that
	// wrote one. It is nil until there is a second generation.
	filter *[filterSize]uint16

	spareSlots []slot
	loadedSum  uint64 // keeps the compiler from removing the loads of loadSlots
}

// generation is a hash table with linear probing. Slots hold no pointers, so the
// garbage collector does not scan them.
type generation struct {
	slots       []slot
	usedCount   int
	lastVersion kv.Version
}

type slot struct {
	hash    uint64
	version kv.Version   // 0 if the slot is free
	add     addReference // 0 unless the write was an add
}

func (g *generation) getHomeIndex(hash uint64) int {
	return int((hash >> 32) * uint64(len(g.slots)) >> 32)
}

// findSlot returns the slot that holds hash, or the free slot for it.
func (g *generation) findSlot(hash uint64) *slot {
	index := g.getHomeIndex(hash)
	for g.slots[index].version != 0 && g.slots[index].hash != hash {
		index++
		if index == len(g.slots) {
			index = 0
		}
	}
	return &g.slots[index]
}

func (g *generation) growSlots() {
	previous := g.slots
	g.slots = make([]slot, 2*len(previous))
	for _, write := range previous {
		if write.version != 0 {
			*g.findSlot(write.hash) = write
		}
	}
}

// findLastWrite returns the last write of hash if its version is above after.
// Otherwise it returns a slot whose version is after.
func (p *pointIndex) findLastWrite(hash uint64, after kv.Version) slot {
	index := len(p.generations) - 1
	if p.filter != nil {
		index -= int(p.newestNumber - p.filter[hash%filterSize])
	}
	for ; index >= 0 && p.generations[index].lastVersion > after; index-- {
		if found := p.generations[index].findSlot(hash); found.version > after {
			return *found
		}
	}
	return slot{version: after}
}

// loadSlots has no branch on a loaded value, so the processor overlaps the cache
// misses. Even the newest generation misses, because the goroutine changes cores.
func (p *pointIndex) loadSlots(hashes []uint64) {
	if p.filter == nil {
		return
	}
	newest := &p.generations[len(p.generations)-1]
	for _, hash := range hashes {
		index := newest.getHomeIndex(hash)
		p.loadedSum += uint64(p.filter[hash%filterSize]) + newest.slots[index].hash + newest.slots[min(index+slotsPerCacheLine, len(newest.slots)-1)].hash
	}
}

// add records a write. Versions must not decrease.
func (p *pointIndex) add(write slot) {
	if len(p.generations) == 0 {
		p.generations = []generation{{slots: make([]slot, minSlotCount)}}
	} else if p.generations[len(p.generations)-1].usedCount == generationKeyCount {
		p.startGeneration()
	}
	newest := &p.generations[len(p.generations)-1]
	if 2*newest.usedCount >= len(newest.slots) {
		newest.growSlots() // only the first generation starts small
	}
	target := newest.findSlot(write.hash)
	if target.version == 0 {
		newest.usedCount++
	}
	*target, newest.lastVersion = write, write.version
	if p.filter != nil {
		p.filter[write.hash%filterSize] = p.newestNumber
	}
}

func (p *pointIndex) startGeneration() {
	if p.filter == nil {
		p.filter = new([filterSize]uint16) // every group may be in generation 0
	}
	slots := append(p.spareSlots[:0], make([]slot, 2*generationKeyCount)...)
	p.generations, p.spareSlots = append(p.generations, generation{slots: slots}), nil
	p.newestNumber++
}

// expire drops the generations at or below horizon, except the newest.
func (p *pointIndex) expire(horizon kv.Version) {
	for len(p.generations) > 1 && p.generations[0].lastVersion <= horizon {
		p.spareSlots = p.generations[0].slots
		p.generations = slices.Delete(p.generations, 0, 1)
	}
}
