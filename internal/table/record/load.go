package record

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// ErrMissingChunk means that an image refers to a chunk that is not stored.
var ErrMissingChunk = fmt.Errorf("%w: a chunk is missing", corruption.ErrCorrupt)

// Load sets Item in each of images that lacks it, with at most one store read.
func Load(ctx context.Context, store kv.Store, version kv.Version, images ...*Image) error {
	if err := ReadChunks(ctx, store, version, images...); err != nil {
		return err
	}
	return DecodeChunks(images...)
}

// ReadChunks is the first step of Load. It charges for the chunks' bytes, but not for the
// attributes that DecodeChunks allocates, whose number CountAttributes then gives.
func ReadChunks(ctx context.Context, store kv.Store, version kv.Version, images ...*Image) error {
	var chunkKeys [][]byte
	var lists []*chunkList
	var previous *chunkList
	size := 0
	for _, image := range images {
		if !image.NeedsLoad() {
			continue
		}
		// The two images of a stream record have the same chunks after most updates.
		if previous != nil && slices.Equal(image.chunks.ids, previous.ids) && bytes.Equal(image.chunks.keyPrefix, previous.keyPrefix) {
			image.chunks = previous
		} else {
			chunkKeys, lists = image.AppendChunkKeys(chunkKeys), append(lists, image.chunks)
			size += image.chunks.size
		}
		previous = image.chunks
	}
	if len(chunkKeys) == 0 {
		return nil
	}
	if err := admission.Prepay(ctx, admission.StoredByteCost*size); err != nil {
		return err
	}
	getValues := store.Get
	if reader := store.GetCapabilities().BulkReader; reader != nil {
		getValues = reader.GetLargeValues
	}
	values, err := getValues(ctx, version, chunkKeys)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(values, func(value []byte) bool { return value == nil }); i >= 0 {
		return keys.LocateError(ErrMissingChunk, chunkKeys[i])
	}
	for _, list := range lists {
		if err := list.decompressValues(values[:len(list.ids)]); err != nil {
			return keys.LocateError(err, list.keyPrefix)
		}
		values = values[len(list.ids):]
	}
	return nil
}

// DecodeChunks sets Item in each of images that lacks it. It follows ReadChunks.
func DecodeChunks(images ...*Image) (err error) {
	var decoded *chunkList
	var attributes item.Item
	for _, image := range images {
		if !image.NeedsLoad() {
			continue
		}
		if image.chunks != decoded {
			decoded = image.chunks
			attributes, err = item.Decode(decoded.encoded)
			if err != nil {
				return keys.LocateError(err, decoded.keyPrefix)
			}
		}
		image.Item = Merge(image.Inline, attributes)
	}
	return nil
}

// decompressValues sets encoded and contents from the chunks' stored values.
func (l *chunkList) decompressValues(values [][]byte) (err error) {
	totalSize := 0
	for _, value := range values {
		size, err := s2.DecodedLen(value)
		if err != nil || size > kv.MaxValueSize {
			return corruption.ErrCorrupt
		}
		totalSize += size
	}
	encoded := make([]byte, totalSize)
	l.contents = make([][]byte, len(values))
	for i, offset := 0, 0; i < len(values); i++ {
		l.contents[i], err = s2.Decode(encoded[offset:], values[i])
		if err != nil {
			return corruption.ErrCorrupt
		}
		offset += len(l.contents[i])
	}
	l.encoded = encoded
	return nil
}

// AppendIfUnloaded appends image if its chunks have yet to be read.
func AppendIfUnloaded(images []*Image, image *Image) []*Image {
	if image.NeedsLoad() {
		return append(images, image)
	}
	return images
}
