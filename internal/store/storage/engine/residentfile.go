package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// Estimates of the memory that a fileMetadata and a rangeClear take in the Go heap, besides keys.
const fileOverheadBytes, rangeClearOverheadBytes = 1 << 10, 128

// referenceCounter never rises from 0.
type referenceCounter struct{ atomic.Int32 }

func (c *referenceCounter) tryRetain() bool {
	for count := c.Load(); count > 0; count = c.Load() {
		if c.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

// residentFile is a table file, with those parts of its metadata that have been loaded.
// Each view that lists it holds a reference, and so does each goroutine that loads a part.
type residentFile struct {
	owner      *residentTables
	number     uint64
	references referenceCounter
	// isDeleted means that Pebble no longer lists the file.
	isDeleted atomic.Bool

	// Each part is set at most once. Without metadata, the reads that reach the file use Pebble.
	metadata  atomic.Pointer[fileMetadata]
	keyFilter atomic.Pointer[[]byte]
	summary   atomic.Pointer[partitionSummary]
	// needsKeyFilter and needsSummary mean that a read has requested that part.
	needsKeyFilter, needsSummary atomic.Bool
	// These fields belong to the goroutine that loads a part. Parts load in sequence.
	allocations  []block.Value
	chargedBytes int64
	hasFailed    bool

	blocks fileBlocks
}

// fileMetadata holds all that a read needs of a table file, except its data blocks.
type fileMetadata struct {
	blockIndex
	handle vfs.File
	// rangeClears is ascending and disjoint.
	rangeClears []rangeClear
	// filterHandle locates the key filter. Its length is 0 if the file has none.
	filterHandle block.Handle
	// fingerprint distinguishes the file from others with its number.
	fingerprint uint64
}

// rangeClear hides the entries of its keys that have a sequence number below one of sequences, which is descending.
type rangeClear struct {
	kv.Range
	sequences []pebble.SeqNum
}

func (f *residentFile) getPath() string { return f.owner.db.getTablePath(f.number) }

// releaseReference may wait for the disk, since it may close a deleted file.
func (f *residentFile) releaseReference() {
	if f.references.Add(-1) > 0 {
		return
	}
	f.owner.cache.removeFile(f)
	for _, allocation := range f.allocations {
		allocation.Release()
	}
	f.owner.metadataBytes.Add(-f.chargedBytes)
	if metadata := f.metadata.Load(); metadata != nil {
		_ = metadata.handle.Close() // it was only read
		f.owner.openFileCount.Add(-1)
	}
	if f.isDeleted.Load() || f.owner.hasWrongResult.Load() {
		f.removeSummaryFile()
	}
}

// retainBytes moves each of parts out of the Go heap, whose growth between collections
// would add to their cost. It charges them to the budget.
func (f *residentFile) retainBytes(parts ...*[]byte) {
	size := 0
	for _, part := range parts {
		size += len(*part)
	}
	allocation := block.Alloc(size, nil)
	remaining := allocation.BlockData()
	for _, part := range parts {
		partSize := copy(remaining, *part)
		*part, remaining = remaining[:partSize:partSize], remaining[partSize:]
	}
	f.allocations = append(f.allocations, allocation)
	f.chargeBytes(size)
}

func (f *residentFile) chargeBytes(size int) {
	f.chargedBytes += int64(size)
	f.owner.metadataBytes.Add(int64(size))
	f.owner.cache.evictBlocks(f.owner.getCacheCapacity())
}

// loadMetadata opens the file. It loads the key filter too if withKeyFilter is set.
func (f *residentFile) loadMetadata(withKeyFilter bool) error {
	handle, err := f.owner.db.fs.Open(f.getPath(), vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	metadata := &fileMetadata{handle: handle}
	err = metadata.readFrom(f.owner.db)
	if err == nil && withKeyFilter {
		err = f.loadKeyFilter(metadata)
	}
	if err != nil {
		return errors.Join(err, handle.Close())
	}
	heapBytes := fileOverheadBytes
	for _, cleared := range metadata.rangeClears {
		heapBytes += rangeClearOverheadBytes + len(cleared.Begin) + len(cleared.End)
	}
	f.chargeBytes(heapBytes)
	f.retainBytes(&metadata.offsets, &metadata.restarts, &metadata.separators)
	f.owner.openFileCount.Add(1)
	f.loadSummaryFile(metadata)
	f.metadata.Store(metadata)
	return nil
}

func (f *residentFile) loadKeyFilter(metadata *fileMetadata) error {
	if metadata.filterHandle.Length == 0 {
		return nil
	}
	filter, err := metadata.readBlock(metadata.filterHandle)
	if err == nil {
		f.retainBytes(&filter)
		f.keyFilter.Store(&filter)
	}
	return err
}

// mayContainKey requests the key filter if it is not loaded.
func (f *residentFile) mayContainKey(key []byte) bool {
	filter := f.keyFilter.Load()
	if filter == nil {
		f.owner.requestPart(f, &f.needsKeyFilter)
		return true
	}
	return filterPolicy.MayContain(pebble.TableFilter, *filter, key)
}

func (m *fileMetadata) readFrom(db *DB) error {
	reader, err := db.borrowTableReader(m.handle)
	if err != nil {
		return err
	}
	defer reader.Close()
	layout, err := reader.Layout()
	if err != nil {
		return err
	}
	if !layout.Format.BlockColumnar() || layout.Footer.Offset > math.MaxUint32 {
		return fmt.Errorf("the table has format %s and %d bytes, expected columnar blocks and at most 4 GiB",
			layout.Format, layout.Footer.Offset)
	}
	if err := errors.Join(m.readIndex(layout.Index), m.readRangeClears(reader)); err != nil {
		return err
	}
	filterTrailer := make([]byte, block.TrailerLen) // its checksum depends on every key
	if len(layout.Filter) > 0 {
		m.filterHandle = layout.Filter[0].Handle
		_, err = m.handle.ReadAt(filterTrailer, int64(m.filterHandle.Offset+m.filterHandle.Length))
	}
	m.fingerprint = xxh3.Hash(slices.Concat(m.offsets, m.separators, filterTrailer))
	return err
}

func (m *fileMetadata) readBlock(handle block.Handle) ([]byte, error) {
	stored := make([]byte, handle.Length+block.TrailerLen)
	if _, err := m.handle.ReadAt(stored, int64(handle.Offset)); err != nil {
		return nil, err
	}
	return decodeBlock(stored, func(size int) []byte { return make([]byte, size, size+16) }) // 16 bytes are aligned
}

func (m *fileMetadata) readIndex(handles []block.Handle) error {
	var builder blockIndexBuilder
	for _, handle := range handles {
		content, err := m.readBlock(handle)
		if err != nil {
			return err
		}
		var iterator colblk.IndexIter
		if err := iterator.Init(pebble.DefaultComparer, content, block.NoTransforms); err != nil {
			return err
		}
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			data, err := iterator.BlockHandleWithProperties()
			if err != nil {
				return err
			}
			if data.Offset != uint64(builder.endOffset) {
				return fmt.Errorf("a data block is at offset %d, expected %d", data.Offset, builder.endOffset)
			}
			builder.addBlock(iterator.Separator(), uint32(data.Length+block.TrailerLen))
		}
	}
	m.blockIndex = builder.finishIndex()
	return nil
}

func (m *fileMetadata) readRangeClears(reader *sstable.Reader) error {
	iterator, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if iterator == nil {
		return err
	}
	defer iterator.Close()
	span, err := iterator.First()
	for ; span != nil; span, err = iterator.Next() {
		cleared := rangeClear{Range: kv.Range{Begin: span.Start, End: span.End}.Clone()}
		for _, key := range span.Keys {
			cleared.sequences = append(cleared.sequences, key.SeqNum())
		}
		m.rangeClears = append(m.rangeClears, cleared)
	}
	return err
}

// findRangeClear returns the range clear that contains key, or nil.
func (m *fileMetadata) findRangeClear(key []byte) *rangeClear {
	index := sort.Search(len(m.rangeClears), func(i int) bool { return bytes.Compare(m.rangeClears[i].End, key) > 0 })
	if index == len(m.rangeClears) || bytes.Compare(m.rangeClears[index].Begin, key) > 0 {
		return nil
	}
	return &m.rangeClears[index]
}
