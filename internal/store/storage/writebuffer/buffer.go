// Package writebuffer is an in-memory ordered map of recent sets and clears,
// with a view of each earlier state.
//
// An insert costs a few cache misses: the index has two levels of sorted arrays
// that hold the first 16 bytes of each key. Entries are appended to chunks and
// never change, so a view is only an offset, and the keys and values that it
// returns stay valid. Neither leaves nor chunks hold pointers.
//
// One goroutine writes to a Buffer. Views are safe for concurrent use.
package writebuffer

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// chunkSize exceeds the size of the largest entry.
	chunkSize    = 256 << 10
	leafCapacity = 128

	// An entry is the offset of its key's previous entry or 0 (8 bytes), the value
	// length (4), the key length (2), the mutation kind (1), the key and the value.
	entryHeaderSize = 15
	// indexBytesPerKey is the size of a slot in a half-full leaf.
	indexBytesPerKey = 48
)

// keyPrefix is the first 16 bytes of a key, padded with zeros.
type keyPrefix struct{ high, low uint64 }

func newKeyPrefix(key []byte) keyPrefix {
	var padded [16]byte
	copy(padded[:], key)
	return keyPrefix{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}
}

// slot refers to an entry. In a leaf it is the newest entry of its key.
type slot struct {
	keyPrefix
	offset int
}

// position is that of a slot in Buffer.leaves.
type position struct{ leaf, index int }

// Buffer is the map. The zero Buffer is empty.
type Buffer struct {
	mu     sync.RWMutex
	chunks []*[chunkSize]byte
	// endOffset follows the last entry. No entry has offset 0.
	endOffset int
	// leaves are in key order and not empty. separators[i] has the first key of leaves[i+1].
	leaves     [][]slot
	separators []slot
	keyCount   int
}

// GetSize returns the approximate memory use in bytes.
func (b *Buffer) GetSize() int { return b.endOffset + b.keyCount*indexBytesPerKey }

// NewView returns a view of the mutations added so far.
func (b *Buffer) NewView() View { return View{b, b.endOffset} }

// AddMutations copies sets and clears into the buffer. A range clear becomes a
// clear of each key that the buffer has in the range.
func (b *Buffer) AddMutations(mutations []kv.Mutation) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range mutations {
		if mutation := &mutations[i]; mutation.Kind == kv.KindClearRange {
			b.clearRange(mutation.Key, mutation.Value)
		} else {
			target := b.ensureSlot(mutation.Key)
			target.offset = b.appendEntry(mutation, target.offset)
		}
	}
}

func (b *Buffer) clearRange(begin, end []byte) {
	at, _ := b.searchKey(begin)
	for at = b.movePosition(at, 0); b.isValidPosition(at); at = b.movePosition(at, 1) {
		target := &b.leaves[at.leaf][at.index]
		newest := b.getEntry(target.offset)
		if bytes.Compare(newest.getKey(), end) >= 0 {
			return
		}
		if !newest.isClear() {
			target.offset = b.appendEntry(&kv.Mutation{Kind: kv.KindClear, Key: newest.getKey()}, target.offset)
		}
	}
}

// ensureSlot returns the slot of key. A new slot has offset 0.
func (b *Buffer) ensureSlot(key []byte) *slot {
	at, isFound := b.searchKey(key)
	if isFound {
		return &b.leaves[at.leaf][at.index]
	}
	if len(b.leaves) == 0 {
		b.leaves = [][]slot{make([]slot, 0, leafCapacity)}
	}
	if leaf := b.leaves[at.leaf]; len(leaf) == leafCapacity {
		const middle = leafCapacity / 2
		b.leaves[at.leaf] = leaf[:middle]
		b.leaves = slices.Insert(b.leaves, at.leaf+1, append(make([]slot, 0, leafCapacity), leaf[middle:]...))
		b.separators = slices.Insert(b.separators, at.leaf, leaf[middle])
		if at.index > middle {
			at = position{at.leaf + 1, at.index - middle}
		}
	}
	b.keyCount++
	b.leaves[at.leaf] = slices.Insert(b.leaves[at.leaf], at.index, slot{keyPrefix: newKeyPrefix(key)})
	return &b.leaves[at.leaf][at.index]
}

// searchKey returns the position at which key is or would be inserted.
func (b *Buffer) searchKey(key []byte) (at position, isFound bool) {
	if len(b.leaves) == 0 {
		return at, false
	}
	prefix := newKeyPrefix(key)
	if at.leaf, isFound = b.searchSlots(b.separators, prefix, key); isFound {
		return position{at.leaf + 1, 0}, true
	}
	at.index, isFound = b.searchSlots(b.leaves[at.leaf], prefix, key)
	return at, isFound
}

func (b *Buffer) searchSlots(slots []slot, prefix keyPrefix, key []byte) (index int, isFound bool) {
	return slices.BinarySearchFunc(slots, prefix, func(candidate slot, prefix keyPrefix) int {
		switch {
		case candidate.high != prefix.high:
			return cmp.Compare(candidate.high, prefix.high)
		case candidate.low != prefix.low:
			return cmp.Compare(candidate.low, prefix.low)
		default:
			return bytes.Compare(b.getEntry(candidate.offset).getKey(), key)
		}
	})
}

// movePosition adds a step of -1, 0 or 1 to at, and continues in the adjacent leaf if needed.
func (b *Buffer) movePosition(at position, step int) position {
	switch at.index += step; {
	case at.index < 0 && at.leaf > 0:
		return position{at.leaf - 1, len(b.leaves[at.leaf-1]) - 1}
	case at.leaf < len(b.leaves) && at.index >= len(b.leaves[at.leaf]):
		return position{at.leaf + 1, 0}
	default:
		return at
	}
}

// isValidPosition reports whether a result of movePosition has a slot.
func (b *Buffer) isValidPosition(at position) bool { return at.index >= 0 && at.leaf < len(b.leaves) }

func (b *Buffer) appendEntry(mutation *kv.Mutation, previousOffset int) (offset int) {
	size := entryHeaderSize + len(mutation.Key) + len(mutation.Value)
	if capacity := len(b.chunks) * chunkSize; b.endOffset+size > capacity {
		b.chunks, b.endOffset = append(b.chunks, new([chunkSize]byte)), max(capacity, 1)
	}
	added := b.getEntry(b.endOffset)[:size]
	binary.LittleEndian.PutUint64(added, uint64(previousOffset))
	binary.LittleEndian.PutUint32(added[8:], uint32(len(mutation.Value)))
	binary.LittleEndian.PutUint16(added[12:], uint16(len(mutation.Key)))
	added[14] = byte(mutation.Kind)
	keyEnd := entryHeaderSize + copy(added[entryHeaderSize:], mutation.Key)
	copy(added[keyEnd:], mutation.Value)
	b.endOffset += size
	return b.endOffset - size
}

// entry starts with one encoded entry.
type entry []byte

func (b *Buffer) getEntry(offset int) entry { return b.chunks[offset/chunkSize][offset%chunkSize:] }

func (e entry) getPreviousOffset() int { return int(binary.LittleEndian.Uint64(e)) }
func (e entry) isClear() bool          { return kv.MutationKind(e[14]) == kv.KindClear }
func (e entry) getKey() []byte         { return e[entryHeaderSize:][:binary.LittleEndian.Uint16(e[12:])] }

func (e entry) decodeWrite() Write {
	key := e.getKey()
	return Write{key, e[entryHeaderSize+len(key):][:binary.LittleEndian.Uint32(e[8:])], e.isClear()}
}
