package sstable

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/store/storage/prefetch"
)

// A filter is a Bloom filter in which all bits of a hash share a CPU cache line.
// It holds each key and its first prefixSize bytes, so a scan within one such
// prefix skips a table as a point read does. It is stored and cached in pages.
const (
	filterLineSize  = 64
	maxLinesPerPage = 64
	bitsPerHash     = 12
	probeCount      = 6
	prefixSize      = 8
)

// HashKey returns the filter hash of key.
func HashKey(key []byte) uint64 { return xxh3.Hash(key) }

func haveSamePrefix(a, b []byte) bool {
	return len(a) >= prefixSize && len(b) >= prefixSize && bytes.Equal(a[:prefixSize], b[:prefixSize])
}

// locateHash returns the offset of the line of hash, and its bit positions as 9-bit fields from the top.
func locateHash(filterSize uint32, hash uint64) (lineOffset uint32, positions uint64) {
	return uint32((hash>>32)*uint64(filterSize/filterLineSize)>>32) * filterLineSize, hash * 0x9E3779B97F4A7C15
}

// buildFilter returns a filter whose size is a multiple of pageSize.
func buildFilter(hashes []uint64) (filter []byte, pageSize int) {
	minSize := (len(hashes)*bitsPerHash/(8*filterLineSize) + 1) * filterLineSize
	pageSize = min(minSize, maxLinesPerPage*filterLineSize)
	filter = make([]byte, (minSize+pageSize-1)/pageSize*pageSize)
	for _, hash := range hashes {
		lineOffset, positions := locateHash(uint32(len(filter)), hash)
		line := filter[lineOffset:][:filterLineSize]
		for range probeCount {
			line[positions>>58] |= 1 << (positions >> 55 & 7)
			positions <<= 9
		}
	}
	return filter, pageSize
}

// findFilterLine is locateHash with the page, and the offset within that.
func (t *Table) findFilterLine(hash uint64) (page handle, lineOffset uint32, positions uint64) {
	lineOffset, positions = locateHash(t.filterSize, hash)
	storedSize := t.filterPageSize + checksumSize
	return handle{t.filterOffset + lineOffset/t.filterPageSize*storedSize, storedSize}, lineOffset % t.filterPageSize, positions
}

// PrefetchFilters overlaps the CPU cache misses of testing hash in each of tables.
func PrefetchFilters(tables []*Table, hash uint64) {
	for _, t := range tables {
		page, _, _ := t.findFilterLine(hash)
		_, set := t.cache.findSet(getPartID(t.Number, page))
		prefetch.LoadValue(set)
	}
	for _, t := range tables {
		page, lineOffset, _ := t.findFilterLine(hash)
		if content, lock := t.cache.lockEntry(getPartID(t.Number, page)); lock != nil {
			prefetch.LoadBytes(content[lineOffset:][:filterLineSize])
			lock.Unlock()
		}
	}
}

// MayContainHash returns false only if t has no key with the given HashKey.
func (r *Reader) MayContainHash(t *Table, hash uint64) (mayContain bool, err error) {
	r.setTable(t)
	page, lineOffset, positions := t.findFilterLine(hash)
	err = r.visitPart(page, func(content []byte) {
		line, result := content[lineOffset:][:filterLineSize], byte(1)
		for range probeCount {
			result &= line[positions>>58] >> (positions >> 55 & 7)
			positions <<= 9
		}
		mayContain = result != 0
	})
	return mayContain, err
}
