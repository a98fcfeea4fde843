package keys

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// ChunkPrefix returns the prefix of a table's chunk keys.
func ChunkPrefix(tableID uint32) []byte { return appendPrefix(nil, classChunk, tableID) }

// ItemChunkPrefix returns the prefix of the chunks of the item at itemKey.
func ItemChunkPrefix(tableID uint32, itemKey []byte) []byte {
	return binary.BigEndian.AppendUint64(ChunkPrefix(tableID), xxh3.Hash(itemKey))
}

// Chunk returns the key of one chunk under an ItemChunkPrefix.
func Chunk(itemChunkPrefix []byte, chunkID uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(itemChunkPrefix), chunkID)
}

// DroppedChunksPrefix returns the prefix of a table's queue of dropped chunks.
func DroppedChunksPrefix(tableID uint32) []byte {
	return appendPrefix(nil, classDroppedChunks, tableID)
}

// DroppedChunks returns the key of a queue entry and the offset of its
// versionstamp. ordinal distinguishes the entries of one transaction.
func DroppedChunks(tableID uint32, ordinal uint16) (key []byte, stampOffset int) {
	prefix := DroppedChunksPrefix(tableID)
	return binary.BigEndian.AppendUint16(append(prefix, make([]byte, kv.VersionstampSize)...), ordinal), len(prefix)
}
