package archive

import (
	"bytes"
	"context"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// maxOpenFiles bounds the indexes that a Lookup keeps, which take up to 40 kB each.
const maxOpenFiles = 1024

// Lookup reads single rows from the files of a Writer. It is not safe for concurrent use.
type Lookup struct {
	location     blob.Location
	files        []File
	opened       map[int]*openFile // by index in files
	decompressor *zstd.Decoder
	// lastEntries is the content of the last block read, since related keys are adjacent.
	lastEntries []byte
	lastBlock   *blockHandle
}

// NewLookup returns a Lookup in files, which are in key order.
func NewLookup(location blob.Location, files []File) *Lookup {
	return &Lookup{location: location, files: files, opened: map[int]*openFile{}, decompressor: newDecompressor()}
}

// GetValues returns the value of each key, or nil if it is absent.
func (l *Lookup) GetValues(ctx context.Context, keys [][]byte) (values [][]byte, err error) {
	values = make([][]byte, len(keys))
	for i := 0; i < len(keys) && err == nil; i++ {
		values[i], err = l.getValue(ctx, keys[i])
	}
	return values, err
}

func (l *Lookup) getValue(ctx context.Context, key []byte) (value []byte, err error) {
	index, _ := slices.BinarySearchFunc(l.files, kv.KeyAfter(key), func(file File, end []byte) int { return bytes.Compare(file.Keys.End, end) })
	if index == len(l.files) {
		return nil, nil
	}
	file := l.opened[index]
	if file == nil {
		if file, err = readIndex(ctx, l.location, l.files[index]); err != nil {
			return nil, err
		}
		if len(l.opened) == maxOpenFiles {
			clear(l.opened)
		}
		l.opened[index] = file
	}
	blocks := file.selectBlocks(kv.Range{Begin: key, End: key})
	if len(blocks) == 0 {
		return nil, nil
	}
	if &blocks[0] != l.lastBlock {
		fetched := fetchResult{file: file, blocks: blocks}
		if fetched.content, err = file.readBytes(ctx, blocks[0].offset, blocks[0].size); err != nil {
			return nil, err
		}
		entries, err := fetched.decompressNextBlock(l.decompressor)
		if err != nil {
			return nil, err
		}
		l.lastEntries, l.lastBlock = entries, &blocks[0]
	}
	for block := (decoder{input: l.lastEntries}); len(block.input) > 0; {
		if found, err := file.decodeEntry(&block); err != nil || bytes.Equal(found.key, key) {
			return found.value, err
		}
	}
	return nil, nil
}
