package engine

import (
	"bytes"
	"encoding/binary"
	"sort"
)

// restartInterval is the number of separators in a group, of which only the first is stored whole.
const restartInterval = 16

// blockIndex locates the data blocks of a table. The separator of a block is at
// least its last key, and at most the first key of the next block.
type blockIndex struct {
	// offsets has a uint32 for each block, and one for the end of the last block.
	offsets []byte
	// restarts has a uint32 for each group: its offset in separators.
	restarts []byte
	// separators has for each block uvarint(size of the prefix shared with the previous one), uvarint(size), suffix.
	separators []byte
}

// blockIndexBuilder takes contiguous blocks in order.
type blockIndexBuilder struct {
	blockIndex
	lastSeparator []byte
	endOffset     uint32
}

func (b *blockIndexBuilder) addBlock(separator []byte, size uint32) {
	sharedSize := 0
	if len(b.offsets)/4%restartInterval == 0 {
		b.restarts = binary.LittleEndian.AppendUint32(b.restarts, uint32(len(b.separators)))
	} else {
		sharedSize = countSharedBytes(b.lastSeparator, separator)
	}
	b.separators = binary.AppendUvarint(b.separators, uint64(sharedSize))
	b.separators = binary.AppendUvarint(b.separators, uint64(len(separator)-sharedSize))
	b.separators = append(b.separators, separator[sharedSize:]...)
	b.lastSeparator = append(b.lastSeparator[:0], separator...)
	b.offsets = binary.LittleEndian.AppendUint32(b.offsets, b.endOffset)
	b.endOffset += size
}

func (b *blockIndexBuilder) finishIndex() blockIndex {
	b.offsets = binary.LittleEndian.AppendUint32(b.offsets, b.endOffset)
	return b.blockIndex
}

func countSharedBytes(a, b []byte) (count int) {
	for count < len(a) && count < len(b) && a[count] == b[count] {
		count++
	}
	return count
}

func (x *blockIndex) countBlocks() int { return len(x.offsets)/4 - 1 }

// getExtent returns the position in the file of the blocks from begin up to end.
func (x *blockIndex) getExtent(begin, end int) (offset, size int64) {
	offset = int64(binary.LittleEndian.Uint32(x.offsets[4*begin:]))
	return offset, int64(binary.LittleEndian.Uint32(x.offsets[4*end:])) - offset
}

func (x *blockIndex) getGroup(groupIndex int) []byte {
	return x.separators[binary.LittleEndian.Uint32(x.restarts[4*groupIndex:]):]
}

func decodeSeparator(encoded []byte) (sharedSize int, suffix, remaining []byte) {
	shared, firstSize := binary.Uvarint(encoded)
	suffixSize, secondSize := binary.Uvarint(encoded[firstSize:])
	encoded = encoded[firstSize+secondSize:]
	return int(shared), encoded[:suffixSize], encoded[suffixSize:]
}

// findBlock returns the first block whose separator is at least key, or countBlocks.
func (x *blockIndex) findBlock(key []byte) int {
	groupCount := sort.Search(len(x.restarts)/4, func(groupIndex int) bool {
		_, separator, _ := decodeSeparator(x.getGroup(groupIndex))
		return bytes.Compare(separator, key) >= 0
	})
	if groupCount == 0 {
		return 0
	}
	// The separators before index are below key, and the last of them shares matchedSize bytes with it.
	index, end := (groupCount-1)*restartInterval, min(groupCount*restartInterval, x.countBlocks())
	for encoded, matchedSize := x.getGroup(groupCount-1), 0; index < end; index++ {
		sharedSize, suffix, remaining := decodeSeparator(encoded)
		encoded = remaining
		if sharedSize > matchedSize {
			continue
		}
		if sharedSize < matchedSize || bytes.Compare(suffix, key[matchedSize:]) >= 0 {
			break
		}
		matchedSize += countSharedBytes(suffix, key[matchedSize:])
	}
	return index
}
