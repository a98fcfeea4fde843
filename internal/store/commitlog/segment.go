package commitlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// A segment file is a header and a sequence of records, little-endian:
//
//	header: "LMNL", format version (4), salt (8), CRC-32 of these (4)
//	record: salt (8), length (4), checksummed wire.Batch
//
// Files are recycled, because overwriting syncs faster than appending. The
// random salt separates a segment's records from those of the file's last use.
// It is also the file's name, so the records outlive damage to the header.
const (
	segmentMagic      = "LMNL"
	formatVersion     = 3
	segmentHeaderSize = 20
	recordHeaderSize  = 12
)

type segment struct {
	path string
	file vfs.File
	salt uint64
	size int64
	// maxExpiry bounds the version at which any batch in the file can be ordered.
	maxExpiry kv.Version
	batchIDs  []wire.BatchID
	// unsealed holds the encoded batches by offset until the segment is sealed, and is nil afterwards.
	// Pulls read them here, so no read fills the page cache with a part of the file that is being written.
	unsealed map[int64][]byte
}

// location is the position of an encoded batch.
type location struct {
	segment *segment
	offset  int64
	size    int
	// encoded is the batch itself, if its segment is not sealed.
	encoded []byte
}

func appendSegmentHeader(buffer []byte, salt uint64) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, segmentMagic...), formatVersion)
	buffer = binary.LittleEndian.AppendUint64(buffer, salt)
	return binary.LittleEndian.AppendUint32(buffer, crc32.ChecksumIEEE(buffer[start:]))
}

func appendRecordHeader(buffer []byte, salt uint64, batchBytes int) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(buffer, salt), uint32(batchBytes))
}

// scanRecords calls visit for each intact batch, and returns the offset of the
// first damage that an intact batch follows, or -1. Damage costs only the records
// that it touches, because the next record is found by its salt, which no client
// knows. An acknowledged batch has copies on other nodes.
func (s *segment) scanRecords(buffer *bytes.Buffer, visit func(*wire.Batch, location)) (damageOffset int, err error) {
	buffer.Reset()
	if _, err := buffer.ReadFrom(s.file); err != nil {
		return -1, err
	}
	content := buffer.Bytes()
	hasHeader, err := checkHeader(content)
	if err != nil {
		return -1, err
	}
	intactEnd := 0
	if hasHeader {
		intactEnd = segmentHeaderSize
	}
	damageOffset = -1
	salt := binary.LittleEndian.AppendUint64(nil, s.salt)
	for offset := segmentHeaderSize; offset+recordHeaderSize <= len(content); {
		distance := bytes.Index(content[offset:], salt)
		if distance < 0 {
			break
		}
		offset += distance
		batch, size, isIntact := decodeRecord(content[offset:])
		if !isIntact {
			offset++
			continue
		}
		if offset != intactEnd && damageOffset < 0 {
			damageOffset = intactEnd
		}
		visit(&batch, location{segment: s, offset: int64(offset + recordHeaderSize), size: size})
		offset += recordHeaderSize + size
		intactEnd = offset
	}
	return damageOffset, nil
}

// decodeRecord returns the header and the encoded size of the batch in the record at the start of input.
func decodeRecord(input []byte) (header wire.Batch, size int, isIntact bool) {
	if len(input) < recordHeaderSize {
		return header, 0, false
	}
	size = int(binary.LittleEndian.Uint32(input[8:]))
	if size > len(input)-recordHeaderSize {
		return header, 0, false
	}
	header, _, err := wire.DecodeBatchHeader(input[recordHeaderSize:][:size])
	return header, size, err == nil
}

// batchReader reuses its memory, since a replay decodes many times the bytes that it sends.
type batchReader struct{ encoded, mutations []byte }

// readBatch fails if the record is corrupt or its segment was trimmed meanwhile.
// The result is valid until the next call.
func (r *batchReader) readBatch(at location, id wire.BatchID) (wire.Batch, error) {
	if at.encoded == nil {
		r.encoded = slices.Grow(r.encoded[:0], at.size)[:at.size]
		if _, err := at.segment.file.ReadAt(r.encoded, at.offset); err != nil {
			return wire.Batch{}, err
		}
		at.encoded = r.encoded
	}
	batch, compressedMutations, err := wire.DecodeBatchHeader(at.encoded)
	if err != nil {
		return wire.Batch{}, err
	}
	if batch.ID != id {
		return wire.Batch{}, errors.New("the record holds another batch")
	}
	r.mutations, err = rpc.DecompressBlock(r.mutations, compressedMutations)
	batch.Mutations = r.mutations
	return batch, err
}
