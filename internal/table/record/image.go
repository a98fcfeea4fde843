package record

import (
	"encoding/binary"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
)

// Image is one version of an item. The zero Image is an item that does not exist.
//
//	image      = item chunk-list
//	chunk-list = uvarint(chunk count) [4-byte size, 8-byte name filter, prefix length, key prefix, 8-byte chunk id*]
type Image struct {
	// Item is the whole item. For a decoded image with chunks it is nil until
	// Load or SkipChunks.
	Item item.Item
	// Inline holds the attributes outside the chunks, including the key attributes.
	Inline item.Item
	// chunks is nil if Inline is the whole item.
	chunks *chunkList
}

// chunkList names the chunks whose concatenation encodes the other attributes.
type chunkList struct {
	keyPrefix []byte
	ids       []uint64
	// size and names describe the attributes; size is their item.Item.Size.
	size  int
	names nameFilter
	// encoded is the concatenation of contents. Both are nil until the chunks are read.
	encoded  []byte
	contents [][]byte
}

// NewInlineImage returns an image of it with no chunks.
func NewInlineImage(it item.Item) Image { return Image{Item: it, Inline: it} }

// Exists reports whether m is an image of an existing item.
func (m *Image) Exists() bool { return m.Inline != nil }

// HasChunks reports whether part of the item is stored in chunks.
func (m *Image) HasChunks() bool { return m.chunks != nil }

// GetChunkCount returns the number of chunks that Load reads for m.
func (m *Image) GetChunkCount() int {
	if m.chunks == nil {
		return 0
	}
	return len(m.chunks.ids)
}

// GetChunkedSize returns the size, by DynamoDB's rules, of the attributes that are in chunks.
func (m *Image) GetChunkedSize() int {
	if m.chunks == nil {
		return 0
	}
	return m.chunks.size
}

// CountAttributes returns the length of Item. Before DecodeChunks it returns the length
// that Item will have, without the attributes in chunks that have not been read.
func (m *Image) CountAttributes() int {
	if !m.NeedsLoad() {
		return len(m.Item)
	}
	count, _ := binary.Uvarint(m.chunks.encoded) // DecodeChunks reports the errors.
	return len(m.Inline) + int(min(count, uint64(len(m.chunks.encoded))))
}

// hasChunkedAttributes reports whether chunked equals the attributes of a loaded or skipped image that are not in Inline.
func (m *Image) hasChunkedAttributes(chunked item.Item) bool {
	if m.chunks == nil || len(m.Inline)+len(chunked) != len(m.Item) {
		return false
	}
	inline := m.Inline
	for i := range m.Item {
		switch attribute := &m.Item[i]; {
		case len(inline) > 0 && inline[0].Name == attribute.Name:
			inline = inline[1:]
		case len(chunked) > 0 && chunked[0] == *attribute:
			chunked = chunked[1:]
		default:
			return false
		}
	}
	return true
}

// AppendChunkKeys appends the store key of each of m's chunks to dst.
func (m *Image) AppendChunkKeys(dst [][]byte) [][]byte {
	if m.chunks != nil {
		for _, id := range m.chunks.ids {
			dst = append(dst, keys.Chunk(m.chunks.keyPrefix, id))
		}
	}
	return dst
}

// AppendImage appends the self-delimiting encoding of an existing image. It can
// be decoded and loaded without the table's descriptor.
func AppendImage(dst []byte, image *Image) []byte {
	return image.appendChunkList(item.Append(dst, image.Inline))
}

// DecodeImage parses the image at the start of data and returns the bytes after it.
func DecodeImage(arena *item.Arena, data []byte) (image Image, rest []byte, err error) {
	inline, rest, err := item.DecodePrefixWith(arena, data, nil)
	if err != nil {
		return Image{}, nil, err
	}
	return decodeChunkList(inline, rest)
}

// AppendImageDifference appends target, encoded as a difference from base.
func AppendImageDifference(dst []byte, base, target *Image) []byte {
	return target.appendChunkList(item.AppendDifference(dst, base.Inline, target.Inline))
}

// ApplyImageDifference parses what AppendImageDifference appended for base.
func ApplyImageDifference(arena *item.Arena, base *Image, data []byte) (target Image, rest []byte, err error) {
	inline, rest, err := item.ApplyDifference(arena, base.Inline, data)
	if err != nil {
		return Image{}, nil, err
	}
	return decodeChunkList(inline, rest)
}

const (
	chunkIDSize      = 8
	chunkSummarySize = 4 + 8 // The size and the name filter.
)

func (m *Image) appendChunkList(dst []byte) []byte {
	if m.chunks == nil {
		return append(dst, 0)
	}
	dst = binary.AppendUvarint(dst, uint64(len(m.chunks.ids)))
	dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(dst, uint32(m.chunks.size)), uint64(m.chunks.names))
	dst = append(append(dst, byte(len(m.chunks.keyPrefix))), m.chunks.keyPrefix...)
	for _, id := range m.chunks.ids {
		dst = binary.BigEndian.AppendUint64(dst, id)
	}
	return dst
}

func decodeChunkList(inline item.Item, data []byte) (image Image, rest []byte, err error) {
	count, size := binary.Uvarint(data)
	if size <= 0 {
		return Image{}, nil, corruption.ErrCorrupt
	}
	data = data[size:]
	if count == 0 {
		return NewInlineImage(inline), data, nil
	}
	if len(data) < chunkSummarySize {
		return Image{}, nil, corruption.ErrCorrupt
	}
	chunks := &chunkList{size: int(binary.BigEndian.Uint32(data)), names: nameFilter(binary.BigEndian.Uint64(data[4:]))}
	data = data[chunkSummarySize:]
	if chunks.size > item.MaxSize || count > uint64(len(data)) || 1+int(data[0])+int(count)*chunkIDSize > len(data) {
		return Image{}, nil, corruption.ErrCorrupt
	}
	prefixEnd := 1 + int(data[0])
	chunks.keyPrefix, chunks.ids = data[1:prefixEnd], make([]uint64, count)
	data = data[prefixEnd:]
	for i := range chunks.ids {
		chunks.ids[i], data = binary.BigEndian.Uint64(data), data[chunkIDSize:]
	}
	return Image{Inline: inline, chunks: chunks}, data, nil
}
