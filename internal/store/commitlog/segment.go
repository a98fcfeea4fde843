package commitlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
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
}

// location is the position of an encoded batch.
type location struct {
	segment *segment
	offset  int64
	size    int
}

func appendSegmentHeader(buffer []byte, salt uint64) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, segmentMagic...), formatVersion)
	buffer = binary.LittleEndian.AppendUint64(buffer, salt)
	return binary.LittleEndian.AppendUint32(buffer, crc32.ChecksumIEEE(buffer[start:]))
}

func appendRecord(buffer []byte, salt uint64, encodedBatch []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, salt)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(encodedBatch)))
	return append(buffer, encodedBatch...)
}

// scanRecords calls visit for each intact batch, and returns the offset of the
// first damage that an intact batch follows, or -1. Damage costs only the records
// that it touches, because the next record is found by its salt, which no client
// knows. An acknowledged batch has copies on other nodes.
func (s *segment) scanRecords(visit func(*wire.Batch, location)) (damageOffset int, err error) {
	content, err := io.ReadAll(s.file)
	if err != nil {
		return -1, err
	}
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
		visit(&batch, location{s, int64(offset + recordHeaderSize), size})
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

// readBatch fails if the record is corrupt or its segment was trimmed meanwhile.
func (l location) readBatch(id wire.BatchID) (wire.Batch, error) {
	encoded := make([]byte, l.size)
	if _, err := l.segment.file.ReadAt(encoded, l.offset); err != nil {
		return wire.Batch{}, err
	}
	batch, err := wire.DecodeBatch(encoded)
	if err == nil && batch.ID != id {
		err = errors.New("the record holds another batch")
	}
	return batch, err
}
