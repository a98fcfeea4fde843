package archive

import (
	"bytes"
	"context"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// A request reads consecutive blocks up to a size that doubles, within these bounds.
// A merge of many layers then starts with little memory, and a long scan takes few requests.
const (
	minRequestBytes = 128 << 10
	maxRequestBytes = 1 << 20
)

// layer is a sorted set of changes: its range clears, then the entries of its files.
type layer struct {
	// files are in key order. Only the first may have range clears of its own.
	files  []File
	clears []kv.Range
}

// fetchResult is the bytes of consecutive blocks of one file, or an error.
type fetchResult struct {
	file    *openFile
	blocks  []blockHandle
	content []byte
	err     error
}

// fetchLayer sends each file's index, and then its blocks that overlap keyRange.
// It reads one request ahead of the receiver, and closes results at the end.
func fetchLayer(ctx context.Context, location blob.Location, files []File, keyRange kv.Range, results chan<- fetchResult) {
	defer close(results)
	send := func(result fetchResult) (shouldContinue bool) {
		select {
		case results <- result:
			return result.err == nil
		case <-ctx.Done():
			return false
		}
	}
	requestBytes := int64(minRequestBytes)
	for _, file := range files {
		if file.Keys.End != nil && file.Keys.Intersect(keyRange).IsEmpty() {
			continue
		}
		opened, err := readIndex(ctx, location, file)
		if !send(fetchResult{file: opened, err: err}) {
			return
		}
		for blocks := opened.selectBlocks(keyRange); len(blocks) > 0; requestBytes = min(2*requestBytes, maxRequestBytes) {
			blockCount, size := 0, int64(0)
			for ; blockCount < len(blocks) && size < requestBytes; blockCount++ {
				size += blocks[blockCount].size
			}
			content, err := opened.readBytes(ctx, blocks[0].offset, size)
			if !send(fetchResult{opened, blocks[:blockCount], content, err}) {
				return
			}
			blocks = blocks[blockCount:]
		}
	}
}

// cursor iterates over the entries of one layer within a key range.
type cursor struct {
	entry
	// rank is higher for a newer layer.
	rank     int
	keyRange kv.Range
	clears   []kv.Range

	results      <-chan fetchResult
	fetched      fetchResult
	decompressor *zstd.Decoder
	block        decoder
}

// advance moves to the next entry. Earlier entries stay valid.
func (c *cursor) advance(ctx context.Context) (hasEntry bool, err error) {
	for {
		switch {
		case len(c.block.input) > 0:
			if c.entry, err = c.fetched.file.decodeEntry(&c.block); err != nil {
				return false, err
			}
			if bytes.Compare(c.key, c.keyRange.Begin) >= 0 {
				return bytes.Compare(c.key, c.keyRange.End) < 0, nil
			}
		case len(c.fetched.blocks) > 0:
			if c.block.input, err = c.fetched.decompressNextBlock(c.decompressor); err != nil {
				return false, err
			}
		default:
			var isOpen bool
			if c.fetched, isOpen = <-c.results; !isOpen {
				return false, ctx.Err() // a cancelled fetch must not look like the end of the layer
			} else if c.fetched.err != nil {
				return false, c.fetched.err
			}
			if len(c.fetched.blocks) == 0 {
				c.clears = append(c.clears, c.fetched.file.clears...)
			}
		}
	}
}

func (r *fetchResult) decompressNextBlock(decompressor *zstd.Decoder) ([]byte, error) {
	block := r.blocks[0]
	compressed := r.content[:block.size]
	r.blocks, r.content = r.blocks[1:], r.content[block.size:]
	if xxh3.Hash(compressed) != block.checksum {
		return nil, r.file.newDamageError("the checksum of the block at offset %d does not match", block.offset)
	}
	entries, err := decompressor.DecodeAll(compressed, nil)
	if err != nil {
		return nil, r.file.newDamageError("the block at offset %d: %v", block.offset, err)
	}
	return entries, nil
}

func (f *openFile) decodeEntry(block *decoder) (entry, error) {
	decoded := entry{entryKind(block.readFixed(1)[0]), block.readBytes(), block.readBytes()}
	if block.hasFailed || decoded.kind >= entryKindCount {
		return entry{}, f.newDamageError("a block has a malformed entry")
	}
	return decoded, nil
}

// newDecompressor returns a decoder that holds no goroutine, and so needs no Close.
func newDecompressor() *zstd.Decoder {
	decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxFileBytes)) // these options are valid
	return decompressor
}
