package write

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/hotkey"
)

// The lists in messages between API nodes:
//
//	key hashes  = uvarint byte count, key hash (8)*
//	assignments = uvarint byte count, (key hash (8), queue id (8), start version (8), nanoseconds to expiry (8))*

const assignmentFieldCount int = 4

func appendKeyHashes(dst []byte, keyHashes []uint64) []byte {
	dst = binary.AppendUvarint(dst, uint64(8*len(keyHashes)))
	for _, keyHash := range keyHashes {
		dst = binary.BigEndian.AppendUint64(dst, keyHash)
	}
	return dst
}

func (r *fieldReader) readKeyHashes() (keyHashes []uint64) {
	for encoded := []byte(r.readString()); len(encoded) >= 8; encoded = encoded[8:] {
		keyHashes = append(keyHashes, binary.BigEndian.Uint64(encoded))
	}
	return keyHashes
}

func appendAssignments(dst []byte, list []hotkey.ItemAssignment) []byte {
	fields := make([]uint64, 0, assignmentFieldCount*len(list))
	for _, a := range list {
		fields = append(fields, a.KeyHash, a.QueueID, uint64(a.StartVersion), uint64(max(0, time.Until(a.Expiry))))
	}
	return appendKeyHashes(dst, fields)
}

func (r *fieldReader) readAssignments() (list []hotkey.ItemAssignment) {
	for fields := range slices.Chunk(r.readKeyHashes(), assignmentFieldCount) {
		if len(fields) < assignmentFieldCount {
			break
		}
		expiry := time.Now().Add(time.Duration(fields[3]))
		assignment := hotkey.Assignment{QueueID: fields[1], StartVersion: kv.Version(fields[2]), Expiry: expiry}
		list = append(list, hotkey.ItemAssignment{KeyHash: fields[0], Assignment: assignment})
	}
	return list
}
