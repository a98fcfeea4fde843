package keys

import (
	"encoding/binary"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// classStream is the first byte of every key in a stream's logs.
const classStream = 0x03

// StreamPositionSize is the length of a position in a stream log: a 10-byte
// versionstamp and a 2-byte ordinal within the transaction.
const StreamPositionSize = 12

// StreamRange returns the keys of the logs of all streams.
func StreamRange() kv.Range { return kv.PrefixRange([]byte{classStream}) }

// StreamPrefix returns the prefix of all logs of a stream.
func StreamPrefix(streamID uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{classStream}, streamID)
}

// StreamLogKeySize is the length of a key in a stream log.
const StreamLogKeySize = 1 + 4 + 2 + StreamPositionSize

// AppendStreamLogKey appends the key at position in the log that is shared by
// the successive shards whose lowest partition hash is shardStart.
func AppendStreamLogKey(dst []byte, streamID uint32, shardStart uint16, position [StreamPositionSize]byte) []byte {
	dst = binary.BigEndian.AppendUint32(append(dst, classStream), streamID)
	return append(binary.BigEndian.AppendUint16(dst, shardStart), position[:]...)
}

// ShardEventRange returns the keys of the shard events of all streams.
func ShardEventRange() kv.Range { return kv.PrefixRange([]byte{classCatalog, catalogShard}) }

// ShardEventPrefix returns the prefix of the events of all shards of a stream.
func ShardEventPrefix(streamID uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{classCatalog, catalogShard}, streamID)
}

// ShardEvent returns the key that records the opening or closing of a shard.
func ShardEvent(streamID, shardNumber uint32, position [StreamPositionSize]byte) []byte {
	return append(binary.BigEndian.AppendUint32(ShardEventPrefix(streamID), shardNumber), position[:]...)
}
