package record

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/keys"
)

// LoadFrom is Load for one image whose chunks are not in a store. getValues is like kv.Store.Get.
func LoadFrom(getValues func(chunkKeys [][]byte) ([][]byte, error), image *Image) error {
	chunkKeys := image.AppendChunkKeys(nil)
	values, err := getValues(chunkKeys)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(values, func(value []byte) bool { return value == nil }); i >= 0 {
		return keys.LocateError(ErrMissingChunk, chunkKeys[i])
	}
	if err := image.chunks.decompressValues(values); err != nil {
		return keys.LocateError(err, image.chunks.keyPrefix)
	}
	return DecodeChunks(image)
}
