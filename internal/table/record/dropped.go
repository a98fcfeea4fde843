package record

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// DroppedChunks is an entry of the queue under keys.DroppedChunksPrefix.
//
//	value = format version, 8-byte store time, chunk-list
type DroppedChunks struct {
	// StoreTime is that of the dropping transaction's read version.
	StoreTime time.Duration
	ChunkKeys [][]byte
}

// maxChunksPerEntry keeps a queue entry far below kv.MaxValueSize.
const maxChunksPerEntry = 4096

// AppendDroppedChunks appends queue entries for the chunks of before that after
// does not use. It adds their number to entryCount, which counts those of the transaction.
func AppendDroppedChunks(mutations []kv.Mutation, tableID uint32, before, after *Image, storeTime time.Duration, entryCount *uint16) []kv.Mutation {
	if before.chunks == nil {
		return mutations
	}
	ids := slices.DeleteFunc(slices.Clone(before.chunks.ids), func(id uint64) bool {
		return after.chunks != nil && slices.Contains(after.chunks.ids, id)
	})
	for entryIDs := range slices.Chunk(ids, maxChunksPerEntry) {
		dropped := Image{chunks: &chunkList{keyPrefix: before.chunks.keyPrefix, ids: entryIDs}}
		value := dropped.appendChunkList(binary.BigEndian.AppendUint64([]byte{formatVersion}, uint64(storeTime)))
		key, stampOffset := keys.DroppedChunks(tableID, *entryCount)
		mutations = append(mutations, kv.SetVersionstampedKey(key, stampOffset, value).WithoutConflict())
		*entryCount++
	}
	return mutations
}

// DecodeDroppedChunks parses the value of a queue entry.
func DecodeDroppedChunks(value []byte) (DroppedChunks, error) {
	const headerSize = 9
	if len(value) < headerSize {
		return DroppedChunks{}, corruption.ErrCorrupt
	}
	if value[0] != formatVersion {
		return DroppedChunks{}, corruption.NewVersionError(int(value[0]))
	}
	dropped, rest, err := decodeChunkList(nil, value[headerSize:])
	if err != nil || len(rest) > 0 {
		return DroppedChunks{}, corruption.ErrCorrupt
	}
	return DroppedChunks{time.Duration(binary.BigEndian.Uint64(value[1:])), dropped.AppendChunkKeys(nil)}, nil
}
