package record

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// ChunkSize is the largest chunk that a writer creates, in bytes. The other
// size thresholds are fractions of it. Readers do not depend on any of them.
type ChunkSize int

// DefaultChunkSize lets each of 100 updates in a transaction rewrite five chunks.
const DefaultChunkSize ChunkSize = 16 << 10

// getMaxUnchunkedSize returns the largest encoded item that has no chunks.
func (s ChunkSize) getMaxUnchunkedSize() int { return int(s) / 2 }

// GetMaxProjectionSize returns the largest projection that an index entry copies.
func (s ChunkSize) GetMaxProjectionSize() int { return int(s) / 8 }

// FitsInHead reports whether it is small enough to be stored without chunks.
func (s ChunkSize) FitsInHead(it item.Item) bool { return it.EncodedSize() <= s.getMaxUnchunkedSize() }

// IsFragmented reports whether m has more chunks than BuildImage leaves in any item.
// Releases 0.1.0 and 0.2.0 could store such an image.
func (s ChunkSize) IsFragmented(m *Image) bool { return m.GetChunkCount() > 20*item.MaxSize/int(s) }

// MustCompact reports whether two lists of m's chunks might not fit in a stream record.
func (m *Image) MustCompact() bool { return m.GetChunkCount() > maxChunksPerEntry }

// getInlineBudget returns the bytes of non-key attributes in a chunked item's head.
func (s ChunkSize) getInlineBudget() int { return int(s) / 16 }

// BuildImage returns the image of it, the new content of the item at itemKey,
// and appends a mutation for each chunk that the loaded image previous lacks.
func (s ChunkSize) BuildImage(mutations []kv.Mutation, table *catalog.Table, itemKey []byte, previous *Image, it item.Item) (Image, []kv.Mutation) {
	return s.buildImage(mutations, table, itemKey, previous, it, func([]byte, uint64) uint64 { return rand.Uint64() })
}

// BuildRepeatableImage is BuildImage for a new item, with chunk ids that derive from the
// content. Equal items then have equal rows, and different ones different heads.
func (s ChunkSize) BuildRepeatableImage(mutations []kv.Mutation, table *catalog.Table, itemKey []byte, it item.Item) (Image, []kv.Mutation) {
	return s.buildImage(mutations, table, itemKey, &Image{}, it, func(content []byte, offset uint64) uint64 {
		return xxh3.HashSeed(itemKey, xxh3.HashSeed(content, offset)) // Items whose chunk prefixes collide must share no chunk.
	})
}

// chunkIDSource returns the id of a new chunk, whose content starts at offset.
type chunkIDSource func(content []byte, offset uint64) uint64

func (s ChunkSize) buildImage(mutations []kv.Mutation, table *catalog.Table, itemKey []byte, previous *Image, it item.Item, chooseID chunkIDSource) (Image, []kv.Mutation) {
	if s.FitsInHead(it) {
		return NewInlineImage(it), mutations
	}
	inline, chunked := s.partitionAttributes(table, it)
	if len(chunked) == 0 {
		return NewInlineImage(it), mutations
	}
	if previous.hasChunkedAttributes(chunked) {
		return Image{Item: it, Inline: inline, chunks: previous.chunks}, mutations
	}
	if chunked[0].Name == placeholderName {
		panic("record: an item whose chunks were skipped needs new chunks")
	}
	writer := chunkWriter{
		chunkSize: int(s),
		chooseID:  chooseID,
		encoded:   item.Append(make([]byte, 0, chunked.EncodedSize()), chunked),
		chunks:    &chunkList{keyPrefix: keys.ItemChunkPrefix(table.ID, itemKey), size: chunked.Size(), names: buildNameFilter(chunked)},
		mutations: mutations,
	}
	if previous.chunks != nil {
		writer.reuseChunks(previous.chunks)
	}
	writer.createChunks(len(writer.encoded))
	return Image{Item: it, Inline: inline, chunks: writer.chunks}, writer.mutations
}

// partitionAttributes keeps small attributes in the head, so that an update of
// a counter or a status rewrites no chunk.
func (s ChunkSize) partitionAttributes(table *catalog.Table, it item.Item) (inline, chunked item.Item) {
	budget := s.getInlineBudget()
	maxAttributeSize := budget / 4
	chunked = make(item.Item, 0, len(it))
	for _, attribute := range it {
		switch size := len(attribute.Name) + attribute.Value.EncodedSize(); {
		case table.KeySchema.Contains(attribute.Name):
			inline = append(inline, attribute)
		case size <= min(budget, maxAttributeSize):
			inline, budget = append(inline, attribute), budget-size
		default:
			chunked = append(chunked, attribute)
		}
	}
	return inline, chunked
}

// chunkWriter covers encoded with chunks, from left to right.
type chunkWriter struct {
	chunkSize int
	chooseID  chunkIDSource
	encoded   []byte
	offset    int // encoded[:offset] is covered.
	chunks    *chunkList
	mutations []kv.Mutation
}

func (w *chunkWriter) addChunk(id uint64, size int) []byte {
	content := w.encoded[w.offset : w.offset+size]
	w.chunks.ids, w.chunks.contents = append(w.chunks.ids, id), append(w.chunks.contents, content)
	w.offset += size
	return content
}

// createChunks covers encoded[offset:end] with new chunks of equal size. They are
// compressed here, once, because the store copies and sends each byte many times.
func (w *chunkWriter) createChunks(end int) {
	count := (end - w.offset + w.chunkSize - 1) / w.chunkSize
	output := make([]byte, end-w.offset+count*(s2.MaxEncodedLen(w.chunkSize)-w.chunkSize))
	for ; count > 0; count-- {
		size := (end - w.offset) / count
		id := w.chooseID(w.encoded[w.offset:][:size], uint64(w.offset))
		value := s2.Encode(output, w.addChunk(id, size))
		output = output[len(value):]
		w.mutations = append(w.mutations, kv.Set(keys.Chunk(w.chunks.keyPrefix, id), slices.Clip(value)).WithoutConflict())
	}
}

// reuseChunks keeps each previous chunk whose content is still in encoded.
func (w *chunkWriter) reuseChunks(previous *chunkList) {
	growth := len(w.encoded)
	for _, content := range previous.contents {
		growth -= len(content)
	}
	// Small chunks are rewritten with the adjacent new bytes when the length changes, or when
	// the mean chunk is small. So at most 1 + len(encoded)/minSize chunks are kept, and the
	// gaps between them add no more small chunks than that.
	minSize := w.chunkSize / 4
	keepsSmallChunks := growth == 0 && (len(previous.ids)-1)*minSize <= len(w.encoded)
	previousOffset, shift := 0, 0
	for i, content := range previous.contents {
		if keepsSmallChunks || len(content) >= minSize {
			if start := w.findContent(content, previousOffset+shift, previousOffset+growth); start >= 0 {
				w.createChunks(start)
				w.addChunk(previous.ids[i], len(content))
				shift = start - previousOffset
			}
		}
		previousOffset += len(content)
	}
}

// findContent returns an offset of content in the uncovered bytes, or -1. It
// tries the offset that follows from the edits so far, the offset that content
// has if no edit follows it, and the offsets near the former.
func (w *chunkWriter) findContent(content []byte, expectedOffset, offsetAfterAllEdits int) int {
	for _, start := range [...]int{expectedOffset, offsetAfterAllEdits} {
		if start >= w.offset && start <= len(w.encoded) && bytes.HasPrefix(w.encoded[start:], content) {
			return start
		}
	}
	radius := w.chunkSize / 8
	start, end := max(w.offset, expectedOffset-radius), min(len(w.encoded), expectedOffset+len(content)+radius)
	if start < end {
		if index := bytes.Index(w.encoded[start:end], content); index >= 0 {
			return start + index
		}
	}
	return -1
}
