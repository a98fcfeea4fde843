package archive

import (
	"bytes"
	"cmp"
	"context"

	"github.com/klauspost/compress/zstd"
)

// cursor iterates over the selected entries of one layer.
type cursor struct {
	entry
	selected *selection
	// layerIndex is higher for a newer layer.
	layerIndex  int
	layerSecond Second
	clears      []rangeClear

	fetches      fetchQueue
	fetched      fetchResult
	decompressor *zstd.Decoder
	block        decoder
}

func (c *cursor) getRank() int64 { return getRank(c.second, c.layerIndex) }

// advance moves to the next entry. Earlier entries stay valid.
func (c *cursor) advance(ctx context.Context) (hasEntry bool, err error) {
	for err == nil {
		switch {
		case len(c.block.input) > 0:
			c.entry, err = c.fetched.file.decodeEntry(&c.block)
			c.second = cmp.Or(c.second, c.layerSecond)
			if err == nil && c.selected.includesSecond(c.second) && bytes.Compare(c.key, c.selected.keyRange.Begin) >= 0 {
				return bytes.Compare(c.key, c.selected.keyRange.End) < 0, nil
			}
		case len(c.fetched.blocks) > 0:
			c.block.input, err = c.fetched.decompressNextBlock(c.decompressor)
		default:
			fetched, isValid, err := c.fetches.takeResult(ctx)
			if !isValid {
				return false, err
			}
			if fetched.file != c.fetched.file {
				c.clears = append(c.clears, fetched.file.clears...)
			}
			c.fetched = fetched
		}
	}
	return false, err
}

func (f *openFile) decodeEntry(block *decoder) (entry, error) {
	decoded := entry{kind: entryKind(block.readFixed(1)[0])}
	if decoded.kind&hasSecondFlag != 0 {
		decoded.kind, decoded.second = decoded.kind&^hasSecondFlag, Second(block.readUint())
	}
	decoded.key, decoded.value = block.readBytes(), block.readBytes()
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
