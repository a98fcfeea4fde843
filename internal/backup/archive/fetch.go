package archive

import (
	"context"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// A request reads consecutive blocks until it has requestBytes.
const requestBytes = 1 << 20

// layer is a sorted set of changes. Within a second, its range clears precede the entries of its files.
type layer struct {
	location blob.Location
	// files are in key order. Only the first may have range clears of its own.
	files  []File
	clears []rangeClear
	// second is that of the changes which store none. It is 0 unless the layer is a log file.
	second Second
}

func listLogLayers(location blob.Location, files []LogFile) []layer {
	layers := make([]layer, len(files))
	for i, file := range files {
		layers[i] = layer{location: location, files: []File{file.getFile()}, second: file.Second}
	}
	return layers
}

// fetchResult is the bytes of consecutive blocks of one file, or an error.
type fetchResult struct {
	file    *openFile
	blocks  []blockHandle
	content []byte
	err     error
}

// fetchQueue delivers the results of a layer in order.
type fetchQueue chan fetchResult

// takeResult returns false at the end of the layer, or with an error.
func (q fetchQueue) takeResult(ctx context.Context) (result fetchResult, isValid bool, err error) {
	result, isOpen := <-q
	if !isOpen {
		return result, false, ctx.Err() // a cancelled fetch must not look like the end of the layer
	}
	return result, result.err == nil, result.err
}

// fetchFiles sends the blocks that overlap keyRange, one request ahead of the receiver, and closes results.
func (l layer) fetchFiles(ctx context.Context, indexes *indexCache, keyRange kv.Range, results fetchQueue) {
	defer close(results)
	send := func(result fetchResult) (shouldContinue bool) {
		select {
		case results <- result:
			return result.err == nil
		case <-ctx.Done():
			return false
		}
	}
	for _, file := range l.files {
		if file.Keys.End != nil && file.Keys.Intersect(keyRange).IsEmpty() {
			continue
		}
		opened, err := indexes.openFile(ctx, l.location, file)
		if err != nil {
			send(fetchResult{err: err})
			return
		}
		// A file without a selected block has a result too, which delivers its range clears.
		for remaining, isFirst := opened.selectBlocks(keyRange), true; isFirst || len(remaining) > 0; isFirst = false {
			blockCount := 0
			for size := int64(0); blockCount < len(remaining) && size < requestBytes; blockCount++ {
				size += remaining[blockCount].size
			}
			shouldContinue := send(opened.fetchBlocks(ctx, remaining[:blockCount]))
			if !shouldContinue {
				return
			}
			remaining = remaining[blockCount:]
		}
	}
}

// fetchBlocks reads consecutive blocks in one request.
func (f *openFile) fetchBlocks(ctx context.Context, blocks []blockHandle) fetchResult {
	result := fetchResult{file: f, blocks: blocks}
	if len(blocks) > 0 {
		last := blocks[len(blocks)-1]
		result.content, result.err = f.readBytes(ctx, blocks[0].offset, last.offset+last.size-blocks[0].offset)
	}
	return result
}

// takeBlock removes the first block from r, and returns its verified bytes.
func (r *fetchResult) takeBlock() (compressed []byte, err error) {
	block := r.blocks[0]
	compressed = r.content[:block.size]
	r.blocks, r.content = r.blocks[1:], r.content[block.size:]
	if xxh3.Hash(compressed) != block.checksum {
		return nil, r.file.newDamageError("the checksum of the block at offset %d does not match", block.offset)
	}
	return compressed, nil
}

func (r *fetchResult) decompressNextBlock(decompressor *zstd.Decoder) ([]byte, error) {
	offset := r.blocks[0].offset
	compressed, err := r.takeBlock()
	if err != nil {
		return nil, err
	}
	entries, err := decompressor.DecodeAll(compressed, nil)
	if err != nil {
		return nil, r.file.newDamageError("the block at offset %d: %v", offset, err)
	}
	return entries, nil
}

// verifyChecksums reads all of a data file.
func verifyChecksums(ctx context.Context, location blob.Location, file File) error {
	ctx, cancel := context.WithCancel(ctx)
	var fetches sync.WaitGroup
	defer fetches.Wait()
	defer cancel()
	queue := make(fetchQueue)
	fetches.Go(func() {
		layer{location: location, files: []File{file}}.fetchFiles(ctx, new(indexCache), kv.Range{End: kv.MaxKey}, queue)
	})
	for {
		result, isValid, err := queue.takeResult(ctx)
		for isValid && err == nil && len(result.blocks) > 0 {
			_, err = result.takeBlock()
		}
		if !isValid || err != nil {
			return err
		}
	}
}

// forEachIndex makes the calls for the indexes below count concurrently, and returns their first error.
func forEachIndex(ctx context.Context, count int, call func(ctx context.Context, index int) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(requestConcurrency)
	for index := range count {
		calls.Go(func() error { return call(ctx, index) })
	}
	return calls.Wait()
}
