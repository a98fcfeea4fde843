package keys

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
)

// LocateError adds the row at key to an error of package corruption, and returns any other
// error, or nil, unchanged. Errors are logged, so a key with attribute values is hashed.
func LocateError(err error, key []byte) error {
	if !corruption.IsUndecodable(err) || len(key) == 0 {
		return err
	}
	id, _ := binary.Uvarint(key[1:])
	switch key[0] {
	case classItem:
		return fmt.Errorf("item of table id %d, key hash %016x: %w", id, xxh3.Hash(key), err)
	case classIndexEntry:
		return fmt.Errorf("entry of index id %d, key hash %016x: %w", id, xxh3.Hash(key), err)
	case classChunk, classDroppedChunks:
		return fmt.Errorf("chunks of table id %d, key %x: %w", id, key, err)
	case classToken:
		return fmt.Errorf("token record, key %x: %w", key, err)
	case classStream:
		return fmt.Errorf("stream record, key %x: %w", key, err)
	case classCatalog:
		return fmt.Errorf("catalog value, key %q: %w", key, err)
	default:
		return fmt.Errorf("row of class %#x, key hash %016x: %w", key[0], xxh3.Hash(key), err)
	}
}
