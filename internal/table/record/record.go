// Package record stores an item as one head value and, if it is large, a list
// of immutable chunks.
//
//	head = uvarint(bucket count<<3 | format version) (uvarint(index id) bucket)* image [trailer]
//
// The head's image omits the key attributes, which the store key holds. Stream
// records and token results embed images too, and so share the item's chunks. A
// chunk that its item no longer uses is queued, and must be cleared only after
// every stream record and token written up to then has expired.
//
// Decoded values refer to their input, which must not change afterwards.
package record

import (
	"encoding/binary"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

const (
	formatVersion     = 1
	formatVersionBits = 3
)

// IndexBucket is the bucket that holds an item's entry in one index.
type IndexBucket struct {
	IndexID uint32
	Bucket  uint8
}

// Record is one stored item. The zero Record is an item that does not exist.
type Record struct {
	Image
	// Buckets omits the entries in bucket 0, so a backfill changes no head.
	Buckets []IndexBucket
}

// GetBucket returns the bucket of the item's entry in an index.
func (r *Record) GetBucket(indexID uint32) uint8 {
	for _, entry := range r.Buckets {
		if entry.IndexID == indexID {
			return entry.Bucket
		}
	}
	return 0
}

// AppendHead appends the value that is stored under the item's key.
func (r *Record) AppendHead(dst []byte, table *catalog.Table) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(r.Buckets))<<formatVersionBits|formatVersion)
	for _, entry := range r.Buckets {
		dst = append(binary.AppendUvarint(dst, uint64(entry.IndexID)), entry.Bucket)
	}
	var buffer [24]item.Attribute
	nonKey := buffer[:0]
	for _, attribute := range r.Inline {
		if !table.KeySchema.Contains(attribute.Name) {
			nonKey = append(nonKey, attribute)
		}
	}
	return r.appendChunkList(item.Append(dst, nonKey))
}

// Decode parses the head stored under key; a nil head gives the zero Record.
// If the item has chunks, Item is nil until Load.
func Decode(table *catalog.Table, key, head []byte) (Record, error) {
	if head == nil {
		return Record{}, nil
	}
	var buffer [2]item.Attribute
	keyAttributes, err := DecodeKey(buffer[:0], table, key)
	if err != nil {
		return Record{}, err
	}
	decoded, err := decodeHead(head, keyAttributes)
	if err != nil {
		return Record{}, keys.LocateError(err, key)
	}
	return decoded, nil
}

func decodeHead(head []byte, keyAttributes item.Item) (decoded Record, err error) {
	header, size := binary.Uvarint(head)
	if size <= 0 {
		return Record{}, corruption.ErrCorrupt
	}
	if version := int(header & (1<<formatVersionBits - 1)); version != formatVersion {
		return Record{}, corruption.NewVersionError(version)
	}
	head = head[size:]
	for range header >> formatVersionBits {
		indexID, size := binary.Uvarint(head)
		if size <= 0 || size == len(head) {
			return Record{}, corruption.ErrCorrupt
		}
		decoded.Buckets = append(decoded.Buckets, IndexBucket{uint32(indexID), head[size]})
		head = head[size+1:]
	}
	inline, rest, err := item.DecodePrefixWith(nil, head, keyAttributes)
	if err != nil {
		return Record{}, err
	}
	decoded.Image, rest, err = decodeChunkList(inline, rest)
	if err != nil {
		return Record{}, err
	}
	return decoded, ApplyTrailer(rest, decoded.Item, nil)
}

// Merge returns a new item with the attributes of a and b, whose names differ.
func Merge(a, b item.Item) item.Item {
	merged := make(item.Item, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if a[0].Name < b[0].Name {
			merged, a = append(merged, a[0]), a[1:]
		} else {
			merged, b = append(merged, b[0]), b[1:]
		}
	}
	return append(append(merged, a...), b...)
}
