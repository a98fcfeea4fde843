package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// blockBytes is the uncompressed size from which a block ends.
	blockBytes = 128 << 10
	// MaxFileBytes is the size of keys and values from which a file should end. It bounds a writer's memory.
	MaxFileBytes = 64 << 20
	footerSize   = 4 + 8 + 1 + len(magic)
)

type entryKind uint8

// Stored format: the values are in data files.
const (
	kindSet   entryKind = 0
	kindClear entryKind = 1
	// kindSetThenRangeClear is a set that a later range clear of the same file and second covers.
	kindSetThenRangeClear entryKind = 2
	entryKindCount        entryKind = 3
	hasSecondFlag         entryKind = 0x80
)

type entry struct {
	kind       entryKind
	key, value []byte
	// second is that of the commit. Only a merged file stores it.
	second Second
}

type rangeClear struct {
	kv.Range
	second Second
}

// File refers to a data file.
type File struct {
	Name string
	Size int64
	// Keys contains every key of the file. It is zero for a log file.
	Keys kv.Range `json:",omitzero"`
}

func appendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// fileEncoder builds one data file from entries in key order. Its zero value is empty.
type fileEncoder struct {
	compressor            *zstd.Encoder
	content, block, index []byte
	blockCount, byteCount int
	firstKey, lastKey     []byte
}

func (e *fileEncoder) addEntry(added entry) {
	if e.firstKey == nil {
		e.firstKey = bytes.Clone(added.key)
	}
	if added.second == 0 {
		e.block = append(e.block, byte(added.kind))
	} else {
		e.block = binary.AppendUvarint(append(e.block, byte(added.kind|hasSecondFlag)), uint64(added.second))
	}
	e.block = appendBytes(appendBytes(e.block, added.key), added.value)
	e.lastKey, e.byteCount = added.key, e.byteCount+len(added.key)+len(added.value)
	if len(e.block) >= blockBytes {
		e.endBlock()
	}
}

func (e *fileEncoder) endBlock() {
	if len(e.block) == 0 {
		return
	}
	if e.compressor == nil {
		// These options are valid. The index has the checksum.
		e.compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(2*blockBytes), zstd.WithEncoderCRC(false))
	}
	start := len(e.content)
	e.content = e.compressor.EncodeAll(e.block, e.content)
	e.index = binary.BigEndian.AppendUint64(binary.AppendUvarint(e.index, uint64(len(e.content)-start)), xxh3.Hash(e.content[start:]))
	e.index, e.block, e.blockCount = appendBytes(e.index, e.lastKey), e.block[:0], e.blockCount+1
}

// finish returns the file. The index has its name, so that a reader detects swapped files.
func (e *fileEncoder) finish(name string, clears []rangeClear) []byte {
	e.endBlock()
	index := append(binary.AppendUvarint(appendBytes(nil, []byte(name)), uint64(e.blockCount)), e.index...)
	for _, cleared := range clears {
		index = appendBytes(appendBytes(index, cleared.Begin), cleared.End)
		index = binary.AppendUvarint(index, uint64(cleared.second))
	}
	content := binary.BigEndian.AppendUint32(append(e.content, index...), uint32(len(index)))
	return append(append(binary.BigEndian.AppendUint64(content, xxh3.Hash(index)), formatVersion), magic...)
}

// Writer stores rows in files with random names, so that a repeated attempt replaces nothing.
type Writer struct {
	location blob.Location
	prefix   string
	encoder  fileEncoder
}

// NewWriter returns a Writer whose file names start with prefix.
func NewWriter(location blob.Location, prefix string) *Writer {
	return &Writer{location: location, prefix: prefix}
}

// AddRow adds a row whose key is above all earlier ones. The key must not change until Flush.
func (w *Writer) AddRow(key, value []byte) {
	w.encoder.addEntry(entry{kind: kindSet, key: key, value: value})
}

// IsFull reports whether the caller should call Flush.
func (w *Writer) IsFull() bool { return w.encoder.byteCount >= MaxFileBytes }

// Flush writes the rows since the last Flush, and returns their file, or none without rows.
func (w *Writer) Flush(ctx context.Context) ([]File, error) {
	encoder := w.encoder
	w.encoder = (fileEncoder{compressor: encoder.compressor})
	if encoder.firstKey == nil {
		return nil, nil
	}
	name := w.prefix + rand.Text()
	content := encoder.finish(name, nil)
	return []File{{name, int64(len(content)), kv.Range{Begin: encoder.firstKey, End: kv.KeyAfter(encoder.lastKey)}}}, w.location.Write(ctx, name, content)
}
