package engine

import (
	"container/list"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// cachedBlockOverhead estimates the memory of a cachedBlock besides its content.
const cachedBlockOverhead = 1 << 10

// cachedBlock is a decompressed data block. The cache and each cursor in it hold a reference.
type cachedBlock struct {
	// memory is outside the Go heap, as that of Pebble's cache.
	memory         block.Value
	decoder        colblk.DataBlockDecoder
	referenceCount atomic.Int32
	wasReused      atomic.Bool

	file    *residentFile
	index   int
	element *list.Element // guarded by blockCache.mu
}

func (b *cachedBlock) getSize() int64 { return int64(len(b.memory.BlockData())) + cachedBlockOverhead }

func (b *cachedBlock) releaseReference() {
	if b.referenceCount.Add(-1) == 0 {
		b.memory.Release()
	}
}

// fileBlocks holds the cached blocks of one file. A change needs both blockCache.mu and mu, in that order.
type fileBlocks struct {
	mu      sync.Mutex
	byIndex map[int]*cachedBlock
}

// acquireBlock returns a reference to a block, or nil.
func (f *fileBlocks) acquireBlock(index int) *cachedBlock {
	f.mu.Lock()
	defer f.mu.Unlock()
	cached := f.byIndex[index]
	if cached != nil {
		cached.referenceCount.Add(1)
		cached.wasReused.Store(true)
	}
	return cached
}

func (f *fileBlocks) hasBlock(index int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.byIndex[index] != nil
}

// blockCache evicts by the CLOCK algorithm. Once it is full, it admits a block only at its
// second miss within a short time, so a cold read allocates nothing and evicts nothing.
type blockCache struct {
	// recentMisses is a direct-mapped table of the hashes of blocks.
	recentMisses []atomic.Uint32
	usedBytes    atomic.Int64

	mu sync.Mutex
	// queue has the next candidate for eviction at its front.
	queue list.List
}

// admitsBlock records a miss, and reports whether its block should be inserted.
func (c *blockCache) admitsBlock(file *residentFile, index, size int, capacityBytes int64) bool {
	if c.usedBytes.Load()+int64(size)+cachedBlockOverhead <= capacityBytes {
		return true
	}
	hash := uint32((file.number*0x9E3779B97F4A7C15 + uint64(index)) * 0xD6E8FEB86659FD93 >> 32)
	return c.recentMisses[int(hash)%len(c.recentMisses)].Swap(hash) == hash
}

// insertBlock adds the cache's reference to inserted, unless a concurrent read has inserted the same block.
func (c *blockCache) insertBlock(inserted *cachedBlock, capacityBytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	blocks := &inserted.file.blocks
	if blocks.byIndex[inserted.index] != nil {
		return
	}
	inserted.referenceCount.Add(1)
	inserted.element = c.queue.PushBack(inserted)
	c.usedBytes.Add(inserted.getSize())
	blocks.mu.Lock()
	blocks.byIndex[inserted.index] = inserted
	blocks.mu.Unlock()
	c.evictLocked(capacityBytes)
}

// evictBlocks follows a reduction of the capacity.
func (c *blockCache) evictBlocks(capacityBytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.evictLocked(capacityBytes)
}

func (c *blockCache) evictLocked(capacityBytes int64) {
	const maxSparedCount = 64 // bounds the time for which an insertion holds the event loop
	for sparedCount := 0; c.usedBytes.Load() > capacityBytes && c.queue.Len() > 0; {
		candidate := c.queue.Front().Value.(*cachedBlock)
		if candidate.wasReused.Swap(false) && sparedCount < maxSparedCount {
			c.queue.MoveToBack(candidate.element)
			sparedCount++
			continue
		}
		c.removeLocked(candidate)
	}
}

func (c *blockCache) removeLocked(removed *cachedBlock) {
	blocks := &removed.file.blocks
	blocks.mu.Lock()
	delete(blocks.byIndex, removed.index)
	blocks.mu.Unlock()
	c.queue.Remove(removed.element)
	c.usedBytes.Add(-removed.getSize())
	removed.releaseReference()
}

// removeFile removes the blocks of a file that has no reader.
func (c *blockCache) removeFile(file *residentFile) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, cached := range file.blocks.byIndex {
		c.removeLocked(cached)
	}
}
