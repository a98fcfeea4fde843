package archive

import (
	"bytes"
	"context"
	"slices"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/singleflight"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// Lookup reads single rows from the files of a Writer. It is safe for concurrent use with one context.
type Lookup struct {
	location     blob.Location
	files        []File
	decompressor *zstd.Decoder
	indexReads   singleflight.Group
	indexes      indexCache
}

// NewLookup returns a Lookup in files, which are in key order.
func NewLookup(location blob.Location, files []File) *Lookup {
	return &Lookup{location: location, files: files, decompressor: newDecompressor()}
}

// GetValues returns the value of each key, or nil if it is absent. It reads adjacent blocks in one request.
func (l *Lookup) GetValues(ctx context.Context, keys [][]byte) ([][]byte, error) {
	valuesByKey := make(map[string][]byte, len(keys))
	for _, key := range keys {
		valuesByKey[string(key)] = nil
	}
	for remaining := slices.SortedFunc(slices.Values(keys), bytes.Compare); len(remaining) > 0; {
		index, _ := slices.BinarySearchFunc(l.files, kv.KeyAfter(remaining[0]), func(file File, end []byte) int { return bytes.Compare(file.Keys.End, end) })
		if index == len(l.files) {
			break
		}
		file, err := l.openFile(ctx, l.files[index])
		if err != nil {
			return nil, err
		}
		var blocks []blockHandle
		blocks, remaining = file.selectAdjacentBlocks(remaining)
		if len(blocks) == 0 {
			return nil, file.newDamageError("it ends before its listed last key")
		}
		if err := l.readValues(ctx, file, blocks, valuesByKey); err != nil {
			return nil, err
		}
	}
	values := make([][]byte, len(keys))
	for i, key := range keys {
		values[i] = valuesByKey[string(key)]
	}
	return values, nil
}

func (l *Lookup) openFile(ctx context.Context, file File) (*openFile, error) {
	result := <-l.indexReads.DoChan(file.Name, func() (any, error) { return l.indexes.openFile(ctx, l.location, file) })
	return result.Val.(*openFile), result.Err
}

// selectAdjacentBlocks returns consecutive blocks that each can hold one of the first sortedKeys, and the keys after them.
func (f *openFile) selectAdjacentBlocks(sortedKeys [][]byte) (blocks []blockHandle, remaining [][]byte) {
	blocks = f.selectBlocks(kv.Range{Begin: sortedKeys[0], End: kv.MaxKey})
	for count, block := range blocks {
		keyCount, _ := slices.BinarySearchFunc(sortedKeys, kv.KeyAfter(block.lastKey), bytes.Compare)
		if keyCount == 0 {
			return blocks[:count], sortedKeys
		}
		sortedKeys = sortedKeys[keyCount:]
	}
	return blocks, sortedKeys
}

// readValues sets the value of each key of valuesByKey that is in blocks.
func (l *Lookup) readValues(ctx context.Context, file *openFile, blocks []blockHandle, valuesByKey map[string][]byte) error {
	fetched := file.fetchBlocks(ctx, blocks)
	for fetched.err == nil && len(fetched.blocks) > 0 {
		entries, err := fetched.decompressNextBlock(l.decompressor)
		if err != nil {
			return err
		}
		for block := (decoder{input: entries}); len(block.input) > 0; {
			found, err := file.decodeEntry(&block)
			if err != nil {
				return err
			}
			if _, isRequested := valuesByKey[string(found.key)]; isRequested {
				valuesByKey[string(found.key)] = found.value
			}
		}
	}
	return fetched.err
}
