package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// The first request reads minTailBytes and 1/tailFraction of a file. That usually has its index, and all of a small file.
	minTailBytes = 32 << 10
	tailFraction = 512
	readTimeout  = time.Minute
)

// decoder reads fields in order. After a failure every read returns a zero value.
type decoder struct {
	input     []byte
	hasFailed bool
}

func (d *decoder) readUint() uint64 {
	value, size := binary.Uvarint(d.input)
	if size <= 0 {
		d.input, d.hasFailed = nil, true
		return 0
	}
	d.input = d.input[size:]
	return value
}

func (d *decoder) readFixed(size uint64) []byte {
	if size > uint64(len(d.input)) {
		d.input, d.hasFailed = nil, true
		return make([]byte, min(size, 8))
	}
	value := d.input[:size:size]
	d.input = d.input[size:]
	return value
}

func (d *decoder) readBytes() []byte { return d.readFixed(d.readUint()) }

type blockHandle struct {
	offset, size int64
	checksum     uint64
	lastKey      []byte
}

// openFile is a data file whose index has been read. It is immutable.
type openFile struct {
	File
	location blob.Location
	blocks   []blockHandle
	clears   []rangeClear
	// tail is the last bytes of the file.
	tail []byte
}

func (f *openFile) newDamageError(format string, arguments ...any) error {
	return newDamageError(f.location, f.Name, format, arguments...)
}

func (f *openFile) readBytes(ctx context.Context, offset, length int64) ([]byte, error) {
	if tailOffset := f.Size - int64(len(f.tail)); offset >= tailOffset {
		return f.tail[offset-tailOffset:][:length], nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	content, err := blob.Read(ctx, f.location, f.Name, offset, length)
	if err == nil && int64(len(content)) != length {
		return nil, f.newDamageError("it is truncated: expected %d bytes", f.Size)
	}
	return content, markMissingAsDamage(f.Name, err)
}

func readIndex(ctx context.Context, location blob.Location, file File) (f *openFile, err error) {
	f = &openFile{File: file, location: location}
	tailBytes := min(file.Size, minTailBytes+file.Size/tailFraction)
	f.tail, err = f.readBytes(ctx, file.Size-tailBytes, tailBytes)
	if err != nil {
		return nil, err
	}
	if len(f.tail) < footerSize || !bytes.HasSuffix(f.tail, []byte(magic)) {
		return nil, f.newDamageError("it is truncated or is not a backup file: its %d bytes do not end with a footer", file.Size)
	}
	footer := f.tail[len(f.tail)-footerSize:]
	version := int(footer[4+8])
	if err := checkFormatVersion(location, file.Name, version, formatVersion); err != nil {
		return nil, err
	}
	indexSize := int64(binary.BigEndian.Uint32(footer))
	indexOffset := file.Size - int64(footerSize) - indexSize
	if indexOffset < 0 {
		return nil, f.newDamageError("its index of %d bytes exceeds the file", indexSize)
	}
	index, err := f.readBytes(ctx, indexOffset, indexSize)
	if err != nil {
		return nil, err
	}
	if xxh3.Hash(index) != binary.BigEndian.Uint64(footer[4:]) {
		return nil, f.newDamageError("the checksum of the index at offset %d does not match", indexOffset)
	}
	return f, f.decodeIndex(index, indexOffset, version)
}

func (f *openFile) decodeIndex(index []byte, indexOffset int64, version int) error {
	d := decoder{input: index}
	if name := d.readBytes(); string(name) != f.Name {
		return f.newDamageError("it has the content of %q", name)
	}
	var offset int64
	for remaining := d.readUint(); remaining > 0 && !d.hasFailed; remaining-- {
		block := blockHandle{offset, int64(uint32(d.readUint())), binary.BigEndian.Uint64(d.readFixed(8)), d.readBytes()}
		f.blocks, offset = append(f.blocks, block), offset+block.size
	}
	for len(d.input) > 0 {
		cleared := rangeClear{Range: kv.Range{Begin: d.readBytes(), End: d.readBytes()}}
		if version > 1 {
			cleared.second = Second(d.readUint())
		}
		f.clears = append(f.clears, cleared)
	}
	if d.hasFailed || offset != indexOffset {
		return f.newDamageError("its index lists %d bytes of blocks, but starts at offset %d", offset, indexOffset)
	}
	return nil
}

// selectBlocks returns the blocks that can hold a key of keyRange.
func (f *openFile) selectBlocks(keyRange kv.Range) []blockHandle {
	compareLastKey := func(block blockHandle, key []byte) int { return bytes.Compare(block.lastKey, key) }
	first, _ := slices.BinarySearchFunc(f.blocks, keyRange.Begin, compareLastKey)
	last, _ := slices.BinarySearchFunc(f.blocks, keyRange.End, compareLastKey)
	return f.blocks[first:max(first, min(last+1, len(f.blocks)))]
}

// maxCachedIndexCount bounds an indexCache, whose files take up to 300 kB each.
const maxCachedIndexCount = 512

// indexCache saves the requests for a file's index when several key ranges are read from it.
// Its zero value is empty. It is safe for concurrent use.
type indexCache struct {
	mu     sync.Mutex
	opened map[string]*openFile // by name
}

func (c *indexCache) openFile(ctx context.Context, location blob.Location, file File) (*openFile, error) {
	c.mu.Lock()
	opened := c.opened[file.Name]
	c.mu.Unlock()
	if opened != nil {
		return opened, nil
	}
	opened, err := readIndex(ctx, location, file)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.opened)%maxCachedIndexCount == 0 {
		c.opened = map[string]*openFile{}
	}
	c.opened[file.Name] = opened
	return opened, nil
}
