package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// A scan's readahead doubles up to maxReadaheadBlocks.
const maxReadaheadBlocks = 32

var (
	keySchema       = colblk.DefaultKeySchema(pebble.DefaultComparer, 16)
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	blockCursorPool = sync.Pool{New: func() any { return newBlockCursor() }}

	errValueBlock = errors.New("the visible value of a key is in a value block")
)

// blockCursor visits the entries of one resident table, old values and point tombstones included.
type blockCursor struct {
	table     *viewTable
	metadata  *fileMetadata
	bounds    kv.Range
	isReverse bool
	// isValid means that iterator is at an entry in bounds.
	isValid bool
	// isValueExternal means that the value of that entry is in a value block.
	isValueExternal bool

	blockIndex, stepCount int
	iterator              colblk.DataBlockIter
	// iterator reads cached, or if that is nil, decoder and decoded.
	cached          *cachedBlock
	decoder         colblk.DataBlockDecoder
	stored, decoded []byte
	// pointEnd is the buffer of bounds.End in a point read.
	pointEnd []byte
}

// externalValueMarker stands in for the reader of value blocks. Only tables of releases up to 0.3.0 have
// them, for values that no snapshot of this process sees. It is generic because Pebble does not export Value.
type externalValueMarker[Value any] struct{ cursor *blockCursor }

func (m externalValueMarker[Value]) GetInternalValueForPrefixAndValueHandle([]byte) (value Value) {
	m.cursor.isValueExternal = true
	return value
}

type valueBlockReader = block.GetInternalValueForPrefixAndValueHandler

func newValueMarker[Value any](cursor *blockCursor, _ func(valueBlockReader, []byte) Value) externalValueMarker[Value] {
	return externalValueMarker[Value]{cursor}
}

func newBlockCursor() *blockCursor {
	c := &blockCursor{}
	marker := newValueMarker(c, valueBlockReader.GetInternalValueForPrefixAndValueHandle)
	c.iterator.InitOnce(&keySchema, pebble.DefaultComparer, marker)
	return c
}

func acquireBlockCursor() *blockCursor { return blockCursorPool.Get().(*blockCursor) }

func (c *blockCursor) releaseCursor() {
	c.releaseBlock()
	c.table, c.metadata, c.bounds = nil, nil, kv.Range{}
	blockCursorPool.Put(c)
}

func (c *blockCursor) releaseBlock() {
	if c.cached != nil {
		c.cached.releaseReference()
		c.cached = nil
	}
}

func (c *blockCursor) getKey() []byte { return c.iterator.KV().K.UserKey }

func (c *blockCursor) getSequence() pebble.SeqNum {
	return c.table.getSequence(c.iterator.KV().SeqNum())
}

// getValue returns the value of the entry, which is valid until the cursor moves.
func (c *blockCursor) getValue() (value []byte, isTombstone bool) {
	entry := c.iterator.KV()
	kind := entry.Kind()
	return entry.InPlaceValue(), kind != sstable.InternalKeyKindSet && kind != sstable.InternalKeyKindSetWithDelete
}

// startScan selects the first block of bounds in scan order. seekInBlocks must follow.
func (c *blockCursor) startScan(table *viewTable, metadata *fileMetadata, bounds kv.Range, isReverse bool) {
	c.table, c.metadata, c.bounds, c.isReverse, c.stepCount = table, metadata, bounds, isReverse, 0
	c.blockIndex = metadata.findFirstBlock(bounds, isReverse)
}

// findFirstBlock returns the block in which a scan starts. It is out of range if there is none.
func (x *blockIndex) findFirstBlock(bounds kv.Range, isReverse bool) int {
	if isReverse {
		return min(x.findBlock(bounds.End), x.countBlocks()-1)
	}
	return x.findBlock(bounds.Begin)
}

// seekInBlocks moves to the first entry in bounds of the blocks from blockIndex on.
func (c *blockCursor) seekInBlocks() error {
	for c.isValid = false; c.blockIndex >= 0 && c.blockIndex < c.metadata.countBlocks(); c.stepBlock() {
		if err := c.openBlock(); err != nil {
			return err
		}
		c.isValueExternal = false
		if c.isReverse && c.iterator.SeekLT(c.bounds.End, 0) != nil ||
			!c.isReverse && c.iterator.SeekGE(c.bounds.Begin, 0) != nil {
			c.isValid = !isBeyond(c.getKey(), c.bounds, c.isReverse)
			break
		}
	}
	return nil
}

// advanceEntry requires isValid.
func (c *blockCursor) advanceEntry() error {
	c.isValueExternal = false
	if c.isReverse && c.iterator.Prev() != nil || !c.isReverse && c.iterator.Next() != nil {
		c.isValid = !isBeyond(c.getKey(), c.bounds, c.isReverse)
		return nil
	}
	c.stepBlock()
	return c.seekInBlocks()
}

// isBeyond reports whether key follows bounds in scan order.
func isBeyond(key []byte, bounds kv.Range, isReverse bool) bool {
	if isReverse {
		return string(key) < string(bounds.Begin)
	}
	return string(key) >= string(bounds.End)
}

// stepBlock selects the next block, or -1 if no further block has keys in bounds.
func (c *blockCursor) stepBlock() {
	lastIndex := min(c.metadata.findFirstBlock(c.bounds, !c.isReverse), c.metadata.countBlocks()-1)
	if c.blockIndex == lastIndex {
		c.blockIndex = -1
		return
	}
	c.stepCount++
	windowSize := min(c.stepCount, maxReadaheadBlocks)
	var begin, end int
	if c.isReverse {
		c.blockIndex--
		begin, end = max(c.blockIndex+1-windowSize, lastIndex), c.blockIndex+1
	} else {
		c.blockIndex++
		begin, end = c.blockIndex, min(c.blockIndex+windowSize, lastIndex+1)
	}
	isWindowStart := bits.OnesCount(uint(windowSize)) == 1 && c.stepCount%windowSize == 0
	if isWindowStart && end-begin > 1 && !c.table.file.owner.db.nonblocking.isCaller() {
		_ = c.metadata.handle.Prefetch(c.metadata.getExtent(begin, end)) // the reads report any error
	}
}

// startRead makes the disk read a block of any file, and does not wait. It uses only the cursor's buffer.
func (c *blockCursor) startRead(file *residentFile, blockIndex int) {
	metadata := file.metadata.Load()
	if blockIndex < 0 || blockIndex >= metadata.countBlocks() || file.blocks.hasBlock(blockIndex) {
		return
	}
	offset, size := metadata.getExtent(blockIndex, blockIndex+1)
	if file.owner.db.nonblocking.isCaller() { // Prefetch may wait for the file's extents
		c.stored = slices.Grow(c.stored[:0], int(size))[:size]
		readCached(metadata.handle, c.stored, offset)
	} else {
		_ = metadata.handle.Prefetch(offset, size) // the read reports any error
	}
}

func (c *blockCursor) openBlock() error {
	c.releaseBlock()
	file := c.table.file
	c.cached = file.blocks.acquireBlock(c.blockIndex)
	if c.cached == nil {
		if err := c.loadBlock(); errors.Is(err, ErrWouldBlock) {
			return err
		} else if err != nil {
			file.owner.db.config.OnReadFailure(file.getPath())
			return fmt.Errorf("reading block %d of table %d: %w", c.blockIndex, file.number, err)
		}
	}
	if c.cached != nil {
		return c.iterator.Init(&c.cached.decoder, block.NoTransforms)
	}
	return c.iterator.Init(&c.decoder, block.NoTransforms)
}

// loadBlock sets cached if the cache admits the block, and otherwise decoder.
func (c *blockCursor) loadBlock() error {
	file, owner := c.table.file, c.table.file.owner
	offset, size := c.metadata.getExtent(c.blockIndex, c.blockIndex+1)
	c.stored = slices.Grow(c.stored[:0], int(size))[:size]
	if owner.db.nonblocking.isCaller() {
		if !readCached(c.metadata.handle, c.stored, offset) {
			return ErrWouldBlock
		}
	} else if _, err := c.metadata.handle.ReadAt(c.stored, offset); errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: the file is truncated", pebble.ErrCorruption)
	} else if err != nil {
		return err
	}
	var admitted *cachedBlock
	content, err := decodeBlock(c.stored, func(size int) []byte {
		if owner.cache.admitsBlock(file, c.blockIndex, size, owner.getCacheCapacity()) {
			admitted = &cachedBlock{memory: block.Alloc(size, nil), file: file, index: c.blockIndex}
			return admitted.memory.BlockData()
		}
		c.decoded = slices.Grow(c.decoded[:0], size)[:size]
		return c.decoded
	})
	if admitted != nil {
		admitted.referenceCount.Store(1)
		c.cached = admitted
	}
	switch {
	case err != nil:
		c.releaseBlock()
	case admitted != nil:
		admitted.decoder.Init(&keySchema, content)
		owner.cache.insertBlock(admitted, owner.getCacheCapacity())
	default:
		c.decoder.Init(&keySchema, content)
	}
	return err
}

// verifyBlock takes a block with its trailer.
// It does not use block.ValidateChecksum, whose search for a flipped bit would stall the event loop.
func verifyBlock(stored []byte) error {
	const checksumRotation, checksumOffset = 17, 0xa282ead8 // of Pebble's table format
	size := len(stored) - block.TrailerLen
	checksum := bits.RotateLeft32(crc32.Checksum(stored[:size+1], castagnoliTable), checksumRotation) + checksumOffset
	if checksum != binary.LittleEndian.Uint32(stored[size+1:]) {
		return fmt.Errorf("%w: checksum mismatch", pebble.ErrCorruption)
	}
	return nil
}

// decodeBlock verifies a block with its trailer, and decompresses it into the result of allocate.
func decodeBlock(stored []byte, allocate func(size int) []byte) ([]byte, error) {
	if err := verifyBlock(stored); err != nil {
		return nil, err
	}
	size := len(stored) - block.TrailerLen
	compression := block.CompressionIndicator(stored[size])
	decodedSize, err := block.DecompressedLen(compression, stored[:size])
	if err != nil {
		return nil, err
	}
	content := allocate(decodedSize)
	return content, block.DecompressInto(compression, stored[:size], content)
}
