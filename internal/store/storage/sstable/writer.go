package sstable

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	blockSize        = 8 << 10
	blocksPerSection = 64
	checksumSize     = 8
	footerSize       = 4
	// transferSize is the size of a write or a sequential read. The kernel
	// allocates its cache in large pages for aligned writes of this size.
	transferSize = 256 << 10
)

// Summary describes a table.
type Summary struct {
	Bounds                       kv.Range
	Size, EntryCount, ClearCount int64
}

// Writer writes one table at a time, of less than 4 GiB.
type Writer struct {
	// output keeps its first error, and then ignores all writes.
	output  *bufio.Writer
	err     error
	number  uint32
	size    uint32
	summary Summary

	data, index, topIndex blockBuilder
	// blockBound and sectionBound are the lower bounds of data and index.
	blockBound, sectionBound []byte
	lastKey                  []byte
	hashes                   []uint64
	buffer                   []byte
}

// StartTable starts the table with the given number.
func (w *Writer) StartTable(output io.Writer, number uint32) {
	*w = Writer{output: bufio.NewWriterSize(output, transferSize), number: number, hashes: w.hashes[:0]}
}

// IsFull reports whether the table has reached maxSize, or a write has failed.
func (w *Writer) IsFull(maxSize int64) bool { return int64(w.size) >= maxSize || w.err != nil }

// AddEntry adds an entry whose key is above all earlier ones, and shorter than 32 KiB.
func (w *Writer) AddEntry(entry *Entry) {
	if len(w.data.rows) == 0 {
		w.setBlockBound(entry.Key)
	}
	w.recordEntry(entry)
	if w.data.addEntry(entry); len(w.data.rows) >= blockSize {
		w.finishDataBlock()
	}
}

// CopyBlock adds the current block of source without compressing it again, and
// moves source to its last entry. source.GetCopyableEnd must have returned a key.
func (w *Writer) CopyBlock(source *Cursor) error {
	compressed, err := source.reader.readPart(source.handle)
	if err != nil {
		return err
	}
	w.finishDataBlock()
	w.setBlockBound(source.entry.Key)
	for source.row = range source.endRow {
		source.reader.data.readEntry(source.row, &source.entry)
		w.recordEntry(&source.entry)
	}
	w.writeDataBlock(compressed)
	return nil
}

// setBlockBound sets blockBound to the shortest prefix of firstKey that is above lastKey.
func (w *Writer) setBlockBound(firstKey []byte) {
	length := 0
	for length < len(w.lastKey) && firstKey[length] == w.lastKey[length] {
		length++
	}
	w.blockBound = append(w.blockBound[:0], firstKey[:min(length+1, len(firstKey))]...)
	if w.summary.EntryCount == 0 {
		w.summary.Bounds.Begin = slices.Clone(firstKey)
	}
}

func (w *Writer) recordEntry(entry *Entry) {
	w.hashes = append(w.hashes, HashKey(entry.Key))
	if len(entry.Key) > prefixSize && !haveSamePrefix(entry.Key, w.lastKey) {
		w.hashes = append(w.hashes, HashKey(entry.Key[:prefixSize]))
	}
	w.lastKey = append(w.lastKey[:0], entry.Key...)
	if w.summary.EntryCount++; entry.IsClear {
		w.summary.ClearCount++
	}
}

func (w *Writer) finishDataBlock() {
	if len(w.data.rows) > 0 {
		data := w.data.finishBlock()
		w.buffer = slices.Grow(w.buffer[:0], s2.MaxEncodedLen(len(data)))
		w.writeDataBlock(s2.Encode(w.buffer[:cap(w.buffer)], data))
	}
}

func (w *Writer) writeDataBlock(compressed []byte) {
	if w.index.getRowCount() == 0 {
		w.sectionBound = append(w.sectionBound[:0], w.blockBound...)
	}
	if w.index.addHandle(w.blockBound, w.writePart(compressed)); w.index.getRowCount() == blocksPerSection {
		w.finishSection()
	}
}

func (w *Writer) finishSection() {
	if w.index.getRowCount() > 0 {
		w.topIndex.addHandle(w.sectionBound, w.writePart(w.index.finishBlock()))
	}
}

func (w *Writer) writePart(content []byte) handle {
	h := handle{offset: w.size, size: uint32(len(content) + checksumSize)}
	checksum := xxh3.HashSeed(content, getPartID(w.number, h))
	_, _ = w.output.Write(content)
	_, w.err = w.output.Write(binary.LittleEndian.AppendUint64(w.output.AvailableBuffer(), checksum))
	w.size += h.size
	return h
}

// Finish writes the rest of a table that has at least one entry.
func (w *Writer) Finish() (Summary, error) {
	w.finishDataBlock()
	w.finishSection()
	filter, pageSize := buildFilter(w.hashes)
	for page := range slices.Chunk(filter, pageSize) {
		w.writePart(page)
	}
	header := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(filter)/pageSize)), uint32(pageSize))
	h := w.writePart(append(header, w.topIndex.finishBlock()...))
	_, _ = w.output.Write(binary.LittleEndian.AppendUint32(nil, h.size))
	w.summary.Bounds.End, w.summary.Size = kv.KeyAfter(w.lastKey), int64(w.size)+footerSize
	return w.summary, w.output.Flush()
}
