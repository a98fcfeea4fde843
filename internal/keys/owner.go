package keys

import "encoding/binary"

// ListOwnedPrefixes returns the prefixes of the rows that a table, an index or a stream with id would take for its own.
func ListOwnedPrefixes(id uint32) [][]byte {
	return append(ListLoadPrefixes(id),
		ItemPrefix(id), IndexPrefix(id), ChunkPrefix(id), DroppedChunksPrefix(id), ExpiryPrefix(id), IndexJobPrefix(id),
		StreamPrefix(id), ShardEventPrefix(id), TableTags(id), TableStatistics(id))
}

// ParseRecoverySettingID returns the table id in a key that RecoverySetting returned.
func ParseRecoverySettingID(key []byte) uint32 { return binary.BigEndian.Uint32(key[len(key)-4:]) }
