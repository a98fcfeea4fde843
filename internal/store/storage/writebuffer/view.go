package writebuffer

// Write is the last set or clear of a key. Its slices must not be modified.
type Write struct {
	Key, Value []byte
	IsClear    bool
}

// View is the state of a Buffer at one time.
type View struct {
	buffer    *Buffer
	endOffset int
}

// GetSize returns an upper bound on the bytes of the keys and values.
func (v View) GetSize() int { return v.endOffset }

// FindWrite returns the last write of key.
func (v View) FindWrite(key []byte) (Write, bool) {
	v.buffer.mu.RLock()
	defer v.buffer.mu.RUnlock()
	if at, isFound := v.buffer.searchKey(key); isFound {
		return v.readSlot(at)
	}
	return Write{}, false
}

// readSlot returns the newest entry of a key that is not newer than the view.
func (v View) readSlot(at position) (Write, bool) {
	offset := v.buffer.leaves[at.leaf][at.index].offset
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

	view View
	step int
	// at is the position of Key while the buffer has keyCount keys.
	at       position
	keyCount int
}

// NewCursor returns a cursor at the first key that is at least bound or, with
// isReverse, at the last key below bound.
func (v View) NewCursor(bound []byte, isReverse bool) Cursor {
	v.buffer.mu.RLock()
	defer v.buffer.mu.RUnlock()
	c, firstStep := Cursor{view: v, step: 1}, 0
	if isReverse {
		c.step, firstStep = -1, -1
	}
	c.at, _ = v.buffer.searchKey(bound)
	c.moveToVisibleKey(firstStep)
	return c
}

// Advance moves a valid cursor to the next key.
func (c *Cursor) Advance() {
	buffer := c.view.buffer
	buffer.mu.RLock()
	defer buffer.mu.RUnlock()
	if c.keyCount != buffer.keyCount {
		c.at, _ = buffer.searchKey(c.Key)
	}
	c.moveToVisibleKey(c.step)
}

func (c *Cursor) moveToVisibleKey(firstStep int) {
	buffer := c.view.buffer
	c.keyCount, c.IsValid = buffer.keyCount, false
	for c.at = buffer.movePosition(c.at, firstStep); buffer.isValidPosition(c.at); c.at = buffer.movePosition(c.at, c.step) {
		if c.Write, c.IsValid = c.view.readSlot(c.at); c.IsValid {
			return
		}
	}
}
