// Package keys defines the layout of every store key. It does no I/O.
//
// The first byte of a key is its class, so a store can treat data with
// different lifetimes separately. A new layout takes a new class byte, which
// makes that byte the format version too. docs/design/key-layout.md lists the layouts.
package keys

import (
	"encoding/binary"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
)

// Stored format: these, and every other constant and hash function in this package.
const (
	classItem           = 0x10
	classIndexEntry     = 0x11
	classChunk          = 0x12
	classDroppedChunks  = 0x13
	classToken          = 0x14
	classTokenConflict  = 0x15
	classHeartbeat      = 0x16
	classTokenResult    = 0x17
	classSchemaConflict = 0x18
)

// hashSize is the length of the hash that precedes partition values.
const hashSize = 4

// appendPrefix appends a class and an id. No uvarint is a prefix of another.
func appendPrefix(dst []byte, class byte, id uint32) []byte {
	return binary.AppendUvarint(append(dst, class), uint64(id))
}

// GetOwnerPrefix returns the class of a stored key, with its table's or index's id if that is a
// uvarint. Uvarints do not sort by value: the keys of id 129 lie between those of 256 and 257.
func GetOwnerPrefix(key []byte) []byte {
	switch key[0] {
	case classItem, classIndexEntry, classChunk, classDroppedChunks, classRunBlock:
		_, idSize := binary.Uvarint(key[1:])
		return key[:1+max(idSize, 0)]
	default:
		return key[:1]
	}
}

// skipPrefix returns the bytes of key after its class, its id and fixedSize more bytes.
func skipPrefix(key []byte, fixedSize int) ([]byte, error) {
	if len(key) > 0 {
		if _, idSize := binary.Uvarint(key[1:]); idSize > 0 && len(key) >= 1+idSize+fixedSize {
			return key[1+idSize+fixedSize:], nil
		}
	}
	return nil, corruption.ErrCorrupt
}
