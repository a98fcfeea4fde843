package writebuffer

import (
	"bytes"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// Write is the last set or clear of a key. Its slices must not be modified.
type Write struct {
	Key, Value []byte
	IsClear    bool
}

// View is the state of a Buffer at one time. The zero View is empty.
type View struct {
	buffer    *Buffer
	endOffset int
}

// GetSize returns an upper bound on the bytes of the keys and values.
func (v View) GetSize() int { return v.endOffset }

// FindWrite returns the last write of key.
func (v View) FindWrite(key []byte) (Write, bool) {
	if v.endOffset == 0 {
		return Write{}, false
	}
	v.buffer.mu.RLock()
	defer v.buffer.mu.RUnlock()
	if at, isFound := v.buffer.searchKey(key); isFound {
		return v.readSlot(at)
	}
	return Write{}, false
}

// readSlot returns the newest entry of a key that is not newer than the view.
func (v View) readSlot(at position) (Write, bool) {
	offset := at.leaf.slots[at.index].offset
	for offset != 0 && offset >= v.endOffset {
		offset = v.buffer.getEntry(offset).getPreviousOffset()
	}
	if offset == 0 {
		return Write{}, false
	}
	return v.buffer.getEntry(offset).decodeWrite(), true
}

// Cursor visits the writes of a View in key order, or in reverse.
type Cursor struct {
	// Write is the current write while IsValid is true.
	Write
	IsValid bool

	view   View
	bounds kv.Range
	step   int
	// at is the position of Key while Buffer.moveCount equals moveCount.
	at        position
	moveCount int
	// advanceCount identifies a long scan, which prefetches. See Buffer.prefetchSum.
	advanceCount int
	prefetchSum  byte
}

// NewCursor returns a cursor at the first key of bounds or, with isReverse, at the last.
func (v View) NewCursor(bounds kv.Range, isReverse bool) Cursor {
	if v.endOffset == 0 {
		return Cursor{}
	}
	v.buffer.mu.RLock()
	defer v.buffer.mu.RUnlock()
	c, startKey, firstStep := Cursor{view: v, bounds: bounds, step: 1}, bounds.Begin, 0
	if isReverse {
		c.step, startKey, firstStep = -1, bounds.End, -1
	}
	c.at, _ = v.buffer.searchKey(startKey)
	c.moveToVisibleKey(firstStep)
	return c
}

// Advance moves a valid cursor to the next key.
func (c *Cursor) Advance() {
	buffer := c.view.buffer
	buffer.mu.RLock()
	defer buffer.mu.RUnlock()
	if c.moveCount != buffer.moveCount {
		c.at, _ = buffer.searchKey(c.Key)
	}
	previousLeaf := c.at.leaf
	c.moveToVisibleKey(c.step)
	if c.advanceCount++; c.IsValid && c.at.leaf != previousLeaf && c.advanceCount > nodeCapacity {
		c.prefetchSum += buffer.prefetchEntries(c.at.leaf)
	}
}

func (c *Cursor) moveToVisibleKey(firstStep int) {
	buffer := c.view.buffer
	c.moveCount, c.IsValid = buffer.moveCount, false
	for c.at = buffer.movePosition(c.at, firstStep); c.at.leaf != nil; c.at = buffer.movePosition(c.at, c.step) {
		if c.Write, c.IsValid = c.view.readSlot(c.at); c.IsValid {
			c.IsValid = (c.step > 0 && bytes.Compare(c.Key, c.bounds.End) < 0) || (c.step < 0 && bytes.Compare(c.Key, c.bounds.Begin) >= 0)
			return
		}
	}
}
