package sstable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/prefetch"
)

// ErrCorrupt marks a file whose content is not what was written.
var ErrCorrupt = errors.New("corrupt storage file")

// Table is an open table file. It is safe for concurrent use.
type Table struct {
	Number uint32
	Size   int64
	// DataSize is the result of Reader.EstimateSize for all keys.
	DataSize int64

	file     io.ReaderAt
	cache    *Cache
	topIndex block
	// The sizes exclude the checksums.
	filterOffset, filterSize, filterPageSize uint32
}

// getPartID returns the cache key and checksum seed of a part.
func getPartID(tableNumber uint32, h handle) uint64 {
	return uint64(tableNumber)<<32 | uint64(h.offset)
}

// OpenTable reads the top index of file. number must be unique among the users of cache.
func OpenTable(file io.ReaderAt, number uint32, size int64, cache *Cache) (*Table, error) {
	r := Reader{table: &Table{Number: number, Size: size, file: file, cache: cache}}
	footerOffset := uint32(size - footerSize)
	footer, err := r.readBytes(footerOffset, footerSize)
	if err != nil {
		return nil, err
	}
	indexSize := binary.LittleEndian.Uint32(footer)
	if indexSize < checksumSize || indexSize > footerOffset {
		return nil, r.table.newCorruptionError(footerOffset)
	}
	content, err := r.readPart(handle{offset: footerOffset - indexSize, size: indexSize})
	if err != nil {
		return nil, err
	}
	t := r.table
	t.topIndex = decodeBlock(content[8:])
	t.filterPageSize = binary.LittleEndian.Uint32(content[4:])
	t.filterSize = binary.LittleEndian.Uint32(content) * t.filterPageSize
	lastIndex := t.topIndex.getHandle(t.topIndex.rowCount - 1)
	t.DataSize, t.filterOffset = int64(lastIndex.offset), lastIndex.offset+lastIndex.size
	return t, nil
}

func (t *Table) newCorruptionError(offset uint32) error {
	return fmt.Errorf("%w: table %d at offset %d", ErrCorrupt, t.Number, offset)
}

// Reader holds the buffers with which one goroutine reads any tables of one cache.
// The zero Reader is ready for use.
type Reader struct {
	table *Table
	// isSequential makes reads fetch transferSize bytes, and keeps data blocks out of the cache.
	isSequential bool
	// window holds the bytes of table from windowOffset.
	window       []byte
	windowOffset uint32
	// data is the current data block.
	data block
	// value holds a copy of the last value found in the cache.
	value []byte
}

func (r *Reader) setTable(t *Table) {
	if r.table != t {
		r.table, r.window = t, r.window[:0]
	}
}

func (r *Reader) readBytes(offset, size uint32) ([]byte, error) {
	if offset < r.windowOffset || int(offset-r.windowOffset)+int(size) > len(r.window) {
		windowSize := int(size)
		if r.isSequential {
			windowSize = max(windowSize, min(transferSize, int(r.table.Size)-int(offset)))
		}
		r.window, r.windowOffset = slices.Grow(r.window[:0], windowSize), offset
		if byteCount, err := r.table.file.ReadAt(r.window[:windowSize], int64(offset)); byteCount < windowSize {
			if err == nil || errors.Is(err, io.EOF) {
				err = r.table.newCorruptionError(offset)
			}
			return nil, err
		}
		r.window = r.window[:windowSize]
	}
	return r.window[offset-r.windowOffset:][:size], nil
}

// readPart returns the verified content of a part. It is valid until the next read.
func (r *Reader) readPart(h handle) ([]byte, error) {
	stored, err := r.readBytes(h.offset, h.size)
	if err != nil {
		return nil, err
	}
	content := stored[:len(stored)-checksumSize]
	if xxh3.HashSeed(content, getPartID(r.table.Number, h)) != binary.LittleEndian.Uint64(stored[len(content):]) {
		return nil, r.table.newCorruptionError(h.offset)
	}
	return content, nil
}

// visitPart passes an index or a filter page to visit, which must not block or retain it.
func (r *Reader) visitPart(h handle, visit func(content []byte)) (err error) {
	t := r.table
	content, lock := t.cache.lockEntry(getPartID(t.Number, h))
	if lock != nil {
		defer lock.Unlock()
	} else {
		source := r
		if r.isSequential {
			source = &Reader{table: t} // the index follows its data blocks, which window must keep
		}
		if content, err = source.readPart(h); err != nil {
			return err
		}
		t.cache.addEntry(getPartID(t.Number, h), content)
	}
	visit(content)
	return nil
}

func (r *Reader) visitIndex(section int, visit func(index block)) error {
	return r.visitPart(r.table.topIndex.getHandle(section), func(content []byte) {
		prefetch.LoadBytes(content)
		visit(decodeBlock(content))
	})
}

// loadDataBlock sets r.data.
func (r *Reader) loadDataBlock(h handle) error {
	t := r.table
	if !r.isSequential {
		if cached, lock := t.cache.lockEntry(getPartID(t.Number, h)); lock != nil {
			r.data = decodeBlock(append(r.data.data[:0], cached...))
			lock.Unlock()
			return nil
		}
	}
	compressed, err := r.readPart(h)
	if err != nil {
		return err
	}
	buffer := slices.Grow(r.data.data[:0], blockSize*3/2)
	data, err := s2.Decode(buffer[:cap(buffer)], compressed)
	if err != nil {
		return t.newCorruptionError(h.offset)
	}
	if r.data = decodeBlock(data); !r.isSequential {
		t.cache.addEntry(getPartID(t.Number, h), data)
	}
	return nil
}

// findDataBlock returns the only block that may hold key.
func (r *Reader) findDataBlock(key []byte) (h handle, err error) {
	err = r.visitIndex(r.table.topIndex.findChild(key), func(index block) { h = index.getHandle(index.findChild(key)) })
	return h, err
}

// FindEntry returns the entry of key in t, which is valid until the next use of r.
// keyHash is HashKey(key).
func (r *Reader) FindEntry(t *Table, key []byte, keyHash uint64) (entry Entry, isFound bool, err error) {
	if mayContain, err := r.MayContainHash(t, keyHash); !mayContain {
		return entry, false, err
	}
	h, err := r.findDataBlock(key)
	if err != nil {
		return entry, false, err
	}
	if cached, lock := t.cache.lockEntry(getPartID(t.Number, h)); lock != nil {
		defer lock.Unlock()
		data := decodeBlock(cached)
		entry, isFound = data.findEntry(key)
		r.value = append(r.value[:0], entry.Value...)
		return Entry{key, r.value, entry.IsClear}, isFound, nil
	}
	if err := r.loadDataBlock(h); err != nil {
		return entry, false, err
	}
	entry, isFound = r.data.findEntry(key)
	return entry, isFound, nil
}

// EstimateSize returns the file size of the blocks of t that may hold keys of bounds, which is not empty.
func (r *Reader) EstimateSize(t *Table, bounds kv.Range) (int64, error) {
	r.setTable(t)
	first, err := r.findDataBlock(bounds.Begin)
	if err != nil {
		return 0, err
	}
	last, err := r.findDataBlock(bounds.End)
	return int64(last.offset + last.size - first.offset), err
}
