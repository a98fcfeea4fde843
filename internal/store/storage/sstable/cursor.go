package sstable

import (
	"bytes"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// A forward scan becomes sequential after sequentialBlockCount blocks of a table,
// so that it evicts no others from the cache.
const sequentialBlockCount = 32

// Cursor visits the entries of a key range of a table. Its methods return nil after
// the last entry. An entry is valid until the next call. The zero Cursor is ready for use.
type Cursor struct {
	// IsSequential makes a forward scan read ahead and bypass the cache from its start.
	IsSequential bool

	reader    Reader
	bounds    kv.Range
	step      int // 1 or -1
	entry     Entry
	loadCount int

	// The current data block is number blockIndex of the blockCount in its section.
	section, blockIndex, blockCount int
	handle                          handle
	// Its rows from beginRow up to endRow are within bounds.
	row, beginRow, endRow int
}

// SeekRange returns the first entry of t within bounds or, with isReverse, the last.
func (c *Cursor) SeekRange(t *Table, bounds kv.Range, isReverse bool) (*Entry, error) {
	c.reader.setTable(t)
	c.bounds, c.step, c.loadCount, c.reader.isSequential = bounds, 1, 0, c.IsSequential
	if haveSamePrefix(bounds.Begin, bounds.End) {
		if mayContain, err := c.reader.MayContainHash(t, HashKey(bounds.Begin[:prefixSize])); !mayContain {
			return nil, err
		}
	}
	startKey := bounds.Begin
	if isReverse {
		c.step, startKey = -1, bounds.End
	}
	c.section = t.topIndex.findChild(startKey)
	if err := c.reader.visitIndex(c.section, func(index block) { c.selectBlock(&index, index.findChild(startKey)) }); err != nil {
		return nil, err
	}
	if err := c.loadBlock(); err != nil {
		return nil, err
	}
	return c.Advance()
}

// Advance returns the next entry. The previous call must have returned one.
func (c *Cursor) Advance() (*Entry, error) {
	for c.row += c.step; c.row < c.beginRow || c.row >= c.endRow; c.row += c.step {
		if hasBlock, err := c.loadNextBlock(); !hasBlock || err != nil {
			return nil, err
		}
	}
	c.reader.data.readEntry(c.row, &c.entry)
	return &c.entry, nil
}

func (c *Cursor) selectBlock(index *block, blockIndex int) {
	c.blockIndex, c.blockCount, c.handle = blockIndex, index.rowCount, index.getHandle(blockIndex)
}

func (c *Cursor) loadNextBlock() (hasBlock bool, err error) {
	if (c.step > 0 && c.endRow < c.reader.data.rowCount) || (c.step < 0 && c.beginRow > 0) {
		return false, nil
	}
	next := c.blockIndex + c.step
	if next < 0 || next == c.blockCount {
		if c.section += c.step; c.section < 0 || c.section == c.reader.table.topIndex.rowCount {
			return false, nil
		}
		next = min(next, 0) // -1 stands for the last block
	}
	err = c.reader.visitIndex(c.section, func(index block) { c.selectBlock(&index, (next+index.rowCount)%index.rowCount) })
	if err != nil {
		return false, err
	}
	if c.loadCount++; c.loadCount == sequentialBlockCount && c.step > 0 {
		c.reader.isSequential = true
	}
	return true, c.loadBlock()
}

// loadBlock positions the cursor one step before the first row in bounds of the block at c.handle.
func (c *Cursor) loadBlock() error {
	if err := c.reader.loadDataBlock(c.handle); err != nil {
		return err
	}
	data := &c.reader.data
	c.beginRow, c.endRow = 0, data.rowCount
	if bytes.Compare(data.getKey(0), c.bounds.Begin) < 0 {
		c.beginRow, _ = data.searchKey(c.bounds.Begin)
	}
	if bytes.Compare(data.getKey(data.rowCount-1), c.bounds.End) >= 0 {
		c.endRow, _ = data.searchKey(c.bounds.End)
	}
	if c.row = c.beginRow - 1; c.step < 0 {
		c.row = c.endRow
	}
	return nil
}

// GetCopyableEnd returns the last key of the current block, or nil unless the cursor moves
// forward from the first entry of a full block that is within bounds and has no tombstone.
func (c *Cursor) GetCopyableEnd() []byte {
	data := &c.reader.data
	if c.row != 0 || c.step < 0 || c.endRow < data.rowCount || len(data.data) < blockSize {
		return nil
	}
	var entry Entry
	for row := range data.rowCount {
		if data.readEntry(row, &entry); entry.IsClear {
			return nil
		}
	}
	return entry.Key
}
