// Package sstable reads and writes immutable files of sorted entries.
//
//	table   = section* filter-page* top-index footer
//	section = data-block* index
//	footer  = stored size of the top index (4)
//
// Each part but the footer ends with an XXH3 checksum, seeded with its table and
// offset. A data block is compressed with S2. An index is a block that maps lower
// bounds to data blocks. The top index is the count (4) and size (4) of the filter
// pages, and a block that maps lower bounds to indexes. Only it stays in memory:
// less than 1/10,000 of the data.
//
//	block = row* offset(4)* row-count(4)
//	row   = key length << 1 | is-clear (2), key, value
//
// Integers are little-endian. The manifest that names a table holds the format version.
package sstable

import (
	"bytes"
	"encoding/binary"
)

// Entry is a row, or with IsClear a tombstone.
type Entry struct {
	Key, Value []byte
	IsClear    bool
}

// block is a decoded view of sorted rows.
type block struct {
	data []byte
	// offsets holds the start of each row, and the end of the last.
	offsets  []byte
	rowCount int
}

func decodeBlock(data []byte) block {
	end := len(data) - 4
	rowCount := int(binary.LittleEndian.Uint32(data[end:]))
	return block{data, data[end-4*(rowCount+1) : end], rowCount}
}

func (b *block) getOffset(index int) uint32 { return binary.LittleEndian.Uint32(b.offsets[4*index:]) }

func (b *block) getKey(index int) []byte {
	row := b.data[b.getOffset(index):]
	return row[2:][:binary.LittleEndian.Uint16(row)>>1]
}

func (b *block) readEntry(index int, entry *Entry) {
	row := b.data[b.getOffset(index):b.getOffset(index+1)]
	header := binary.LittleEndian.Uint16(row)
	keyEnd := 2 + header>>1
	entry.Key, entry.Value, entry.IsClear = row[2:keyEnd:keyEnd], row[keyEnd:], header&1 != 0
}

// searchKey returns the index of the first row at or above key.
func (b *block) searchKey(key []byte) (index int, isFound bool) {
	for end := b.rowCount; index < end; {
		middle := (index + end) / 2
		switch order := bytes.Compare(b.getKey(middle), key); {
		case order < 0:
			index = middle + 1
		case order > 0:
			end = middle
		default:
			return middle, true
		}
	}
	return index, false
}

func (b *block) findEntry(key []byte) (entry Entry, isFound bool) {
	index, isFound := b.searchKey(key)
	if isFound {
		b.readEntry(index, &entry)
	}
	return entry, isFound
}

// findChild returns the row of an index whose child may hold key.
func (b *block) findChild(key []byte) int {
	index, isFound := b.searchKey(key)
	if isFound {
		return index
	}
	return max(index-1, 0)
}

// handle locates a part of a table. It is the value of an index row.
type handle struct {
	// size includes the checksum.
	offset, size uint32
}

func (b *block) getHandle(index int) handle {
	value := b.data[b.getOffset(index+1)-8:]
	return handle{binary.LittleEndian.Uint32(value), binary.LittleEndian.Uint32(value[4:])}
}

type blockBuilder struct{ rows, offsets []byte }

func (b *blockBuilder) getRowCount() int { return len(b.offsets) / 4 }

func (b *blockBuilder) addEntry(entry *Entry) {
	header := uint16(len(entry.Key) << 1)
	if entry.IsClear {
		header |= 1
	}
	b.offsets = binary.LittleEndian.AppendUint32(b.offsets, uint32(len(b.rows)))
	b.rows = append(append(binary.LittleEndian.AppendUint16(b.rows, header), entry.Key...), entry.Value...)
}

func (b *blockBuilder) addHandle(lowerBound []byte, h handle) {
	b.addEntry(&Entry{Key: lowerBound})
	b.rows = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(b.rows, h.offset), h.size)
}

// finishBlock resets the builder. The result is valid until the next addition.
func (b *blockBuilder) finishBlock() []byte {
	data := binary.LittleEndian.AppendUint32(append(b.rows, b.offsets...), uint32(len(b.rows)))
	data = binary.LittleEndian.AppendUint32(data, uint32(b.getRowCount()))
	b.rows, b.offsets = data[:0], b.offsets[:0]
	return data
}
