package bulk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/beacon-ledger/lamina/internal/keys"
)

// Rows is a sequence of rows, encoded as in a block.
type Rows []byte

const rowHeaderSize = 6

// Append adds a copy of a row.
func (r Rows) Append(key, value []byte) Rows {
	r = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(r, uint16(len(key))), uint32(len(value)))
	return append(append(r, key...), value...)
}

func (r Rows) cutFirst() (key, value []byte, rest Rows) {
	keyEnd := rowHeaderSize + int(binary.LittleEndian.Uint16(r))
	valueEnd := keyEnd + int(binary.LittleEndian.Uint32(r[2:]))
	return r[rowHeaderSize:keyEnd], r[keyEnd:valueEnd], r[valueEnd:]
}

// getKeyWord returns the eight bytes of key from offset on, padded with zeros, as a number with their order.
func getKeyWord(key []byte, offset int) uint64 {
	if len(key) >= offset+8 {
		return binary.BigEndian.Uint64(key[offset:])
	}
	var padded [8]byte
	copy(padded[:], key[min(offset, len(key)):])
	return binary.BigEndian.Uint64(padded[:])
}

// rowBuffer sorts rows in memory, which it reuses after reset.
type rowBuffer struct {
	// pages[:pageCount] hold the rows.
	pages     []Rows
	pageCount int
	entries   []sortEntry
	byteCount int
}

// sortEntry locates a row. It has a word of the key, so that a comparison reads no row.
type sortEntry struct {
	word         uint64
	page, offset uint32
}

const (
	sortEntrySize = 16
	pageBytes     = 256 << 10
)

func (b *rowBuffer) addRows(rows Rows) {
	for len(rows) > 0 {
		_, _, rest := rows.cutFirst()
		row := rows[:len(rows)-len(rest)]
		if b.pageCount == 0 || len(b.pages[b.pageCount-1])+len(row) > pageBytes {
			b.startPage()
		}
		page := &b.pages[b.pageCount-1]
		b.entries = append(b.entries, sortEntry{page: uint32(b.pageCount - 1), offset: uint32(len(*page))})
		*page, b.byteCount, rows = append(*page, row...), b.byteCount+len(row)+sortEntrySize, rest
	}
}

func (b *rowBuffer) startPage() {
	if b.pageCount == len(b.pages) {
		b.pages = append(b.pages, make(Rows, 0, pageBytes))
	}
	b.pages[b.pageCount] = b.pages[b.pageCount][:0]
	b.pageCount++
}

func (b *rowBuffer) reset() { *b = rowBuffer{pages: b.pages, entries: b.entries[:0]} }

func (b *rowBuffer) getRow(entry sortEntry) (key, value []byte) {
	key, value, _ = b.pages[entry.page][entry.offset:].cutFirst()
	return key, value
}

// sortEntries requires that the padded keys of entries are equal before offset.
func (b *rowBuffer) sortEntries(pacer *pacer, entries []sortEntry, offset int) {
	hasBytesLeft := false
	for i := range entries {
		key, _ := b.getRow(entries[i])
		entries[i].word, hasBytesLeft = getKeyWord(key, offset), hasBytesLeft || len(key) > offset
		pacer.chargeCost(keyFetchCost)
	}
	for i := 0; !hasBytesLeft && i < len(entries); i++ { // The keys differ only in their final zeros.
		key, _ := b.getRow(entries[i])
		entries[i].word = uint64(len(key))
	}
	slices.SortFunc(entries, func(x, y sortEntry) int {
		pacer.chargeCost(comparisonCost)
		return cmp.Compare(x.word, y.word)
	})
	for begin, end := 0, 0; hasBytesLeft && begin < len(entries); begin = end {
		for end < len(entries) && entries[end].word == entries[begin].word {
			end++
		}
		if end-begin > 1 {
			b.sortEntries(pacer, entries[begin:end], offset+8)
		}
	}
}

// DuplicateKeyError means that two different items have one key.
type DuplicateKeyError struct{ Key []byte }

func (*DuplicateKeyError) Error() string { return "two different items have the same key" }

// duplicateFilter keeps the first of the sorted rows that have one key.
type duplicateFilter struct{ previousKey, previousValue []byte }

// isRepeated keeps its arguments. Other rows differ only if their items do, so only those are reported.
func (f *duplicateFilter) isRepeated(key, value []byte) (bool, error) {
	switch {
	case !bytes.Equal(key, f.previousKey):
		f.previousKey, f.previousValue = key, value
		return false, nil
	case keys.GetItemTableID(key) != 0 && !bytes.Equal(value, f.previousValue):
		return true, &DuplicateKeyError{bytes.Clone(key)}
	}
	return true, nil
}
