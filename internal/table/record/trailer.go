package record

import (
	"encoding/binary"

	"github.com/beacon-ledger/lamina/internal/item"
)

// The head and the stream record of a commit-time add hold the images that its
// writer computed, followed by a trailer:
//
//	trailer = shape length (1), shape, [correction of kv.Add]
//	shape   = (attribute index<<1 | is counter)*, one byte each
//
// An index refers to the whole item, key attributes included. Counters are
// fixed-point numbers, and kv.Add.Constants is the other attributes' values.

// MaxShapeAttributes bounds the attribute count of an item that has a trailer.
const MaxShapeAttributes = 128

// AppendShapeEntry appends one changed attribute to a shape.
func AppendShapeEntry(shape []byte, attributeIndex int, isCounter bool) []byte {
	if isCounter {
		return append(shape, byte(attributeIndex<<1|1))
	}
	return append(shape, byte(attributeIndex<<1))
}

// AppendTrailer appends a trailer to which the store may append a correction.
func AppendTrailer(dst, shape []byte) []byte { return append(append(dst, byte(len(shape))), shape...) }

// ApplyTrailer corrects newly decoded items in place. trailer may be empty, and
// either item may be nil.
func ApplyTrailer(trailer []byte, newItem, oldItem item.Item) (err error) {
	if len(trailer) == 0 || len(trailer) == 1+int(trailer[0]) {
		return nil
	}
	if len(trailer) <= int(trailer[0]) {
		return ErrCorrupt
	}
	shape, correction := trailer[1:][:trailer[0]], trailer[1:][trailer[0]:]
	for _, entry := range shape {
		if entry&1 == 0 {
			continue
		}
		offset, size := binary.Varint(correction)
		if size <= 0 || !addOffset(newItem, int(entry>>1), offset) || !addOffset(oldItem, int(entry>>1), offset) {
			return ErrCorrupt
		}
		correction = correction[size:]
	}
	for _, entry := range shape {
		if entry&1 == 1 || oldItem == nil {
			continue
		}
		if int(entry>>1) >= len(oldItem) {
			return ErrCorrupt
		}
		if oldItem[entry>>1].Value, correction, err = item.DecodeValue(correction); err != nil {
			return err
		}
	}
	return nil
}

func addOffset(it item.Item, index int, offset int64) (ok bool) {
	if index >= len(it) || it[index].Value.Type() != item.TypeNumber {
		return it == nil
	}
	var err error
	it[index].Value, err = item.AddNumbers(it[index].Value, item.FromFixedPoint(offset))
	return err == nil
}
