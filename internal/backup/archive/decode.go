package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// tailBytes usually holds the index, and all of a small file, so that one request suffices.
	tailBytes   = 16 << 10
	readTimeout = time.Minute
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
	clears   []kv.Range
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
	return content, markMissingAsDamage(err)
}

func readIndex(ctx context.Context, location blob.Location, file File) (f *openFile, err error) {
	f = &openFile{File: file, location: location}
	if f.tail, err = f.readBytes(ctx, max(0, file.Size-tailBytes), min(file.Size, tailBytes)); err != nil {
		return nil, err
	}
	if len(f.tail) < footerSize || !bytes.HasSuffix(f.tail, []byte(magic)) {
		return nil, f.newDamageError("it is truncated or is not a backup file: its %d bytes do not end with a footer", file.Size)
	}
	footer := f.tail[len(f.tail)-footerSize:]
	if err := checkFormatVersion(location, file.Name, int(footer[4+8])); err != nil {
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
	return f, f.decodeIndex(index, indexOffset)
}

func (f *openFile) decodeIndex(index []byte, indexOffset int64) error {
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
		f.clears = append(f.clears, kv.Range{Begin: d.readBytes(), End: d.readBytes()})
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
