package record

import (
	"encoding/binary"
	"slices"

	"github.com/beacon-ledger/lamina/internal/corruption"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// A value that a commit-time add writes holds the attributes that its writer computed,
// and then a trailer, to which the store may append the correction of a kv.Add. Counters
// are fixed-point numbers, and kv.Add.Constants is the other attributes' values.
//
// A head or a stream record holds whole items, so it refers to attributes by index. An
// index entry or a returned result may hold only some, so it refers to them by name.
//
//	trailer       = attribute count (1), (attribute index<<1 | is counter)*, [correction]
//	named trailer = trailer with one name after each of those bytes

// MaxShapeAttributes bounds the attribute count of an item that has a trailer.
const MaxShapeAttributes = 128

// Add describes the commit-time add that changes an item. The zero Add is none.
type Add struct {
	// Number is the kv.Mutation.AddNumber of each value that has a trailer.
	Number uint16
	// Shape has one AppendShapeEntry for each of Names, the attributes that change.
	Shape []byte
	Names []string
}

// AppendShapeEntry appends one changed attribute to a shape.
func AppendShapeEntry(shape []byte, attributeIndex int, isCounter bool) []byte {
	if isCounter {
		return append(shape, byte(attributeIndex<<1|1))
	}
	return append(shape, byte(attributeIndex<<1))
}

func isCounterEntry(entry byte) bool { return entry&1 == 1 }

// OmitConstants returns a with only its counters. Its trailer ignores the constants of a correction.
func (a *Add) OmitConstants() Add {
	counters := Add{Number: a.Number}
	for i, entry := range a.Shape {
		if isCounterEntry(entry) {
			counters.Shape, counters.Names = append(counters.Shape, entry), append(counters.Names, a.Names[i])
		}
	}
	return counters
}

// AppendTrailer appends a trailer, unless a is the zero Add.
func (a *Add) AppendTrailer(dst []byte) []byte {
	if a.Number == 0 {
		return dst
	}
	return append(append(dst, byte(len(a.Shape))), a.Shape...)
}

// AppendNamedTrailer appends a named trailer.
func (a *Add) AppendNamedTrailer(dst []byte) []byte {
	dst = append(dst, byte(len(a.Shape)))
	for i, name := range a.Names {
		dst = item.AppendName(append(dst, a.Shape[i]), name)
	}
	return dst
}

// ApplyTrailer corrects newly decoded items in place. trailer may be empty, and
// either item may be nil.
func ApplyTrailer(trailer []byte, newItem, oldItem item.Item) error {
	if len(trailer) == 0 {
		return nil
	}
	shapeEnd := 1 + int(trailer[0])
	if len(trailer) < shapeEnd {
		return corruption.ErrCorrupt
	}
	shape := trailer[1:shapeEnd]
	return applyCorrection(shape, trailer[shapeEnd:], newItem, oldItem, func(i int) int { return int(shape[i] >> 1) })
}

// ApplyNamedTrailer corrects, in place, the newly decoded attributes of an item after the
// add or, if isOld, before it.
func ApplyNamedTrailer(trailer []byte, attributes item.Item, isOld bool) error {
	if len(trailer) == 0 {
		return corruption.ErrCorrupt
	}
	var shape []byte
	var indexes []int
	rest := trailer[1:]
	for range trailer[0] {
		if len(rest) == 0 {
			return corruption.ErrCorrupt
		}
		nameSize, size := binary.Uvarint(rest[1:])
		if size <= 0 || nameSize > uint64(len(rest)-1-size) {
			return corruption.ErrCorrupt
		}
		name := rest[1+size:][:nameSize]
		shape = append(shape, rest[0])
		indexes = append(indexes, slices.IndexFunc(attributes, func(attribute item.Attribute) bool { return attribute.Name == string(name) }))
		rest = rest[1+size+len(name):]
	}
	getIndex := func(i int) int { return indexes[i] }
	if isOld {
		return applyCorrection(shape, rest, nil, attributes, getIndex)
	}
	return applyCorrection(shape, rest, attributes, nil, getIndex)
}

// applyCorrection does nothing if correction is empty. getIndex returns the index in the
// items of the attribute of shape[i], or -1 if they omit it.
func applyCorrection(shape, correction []byte, newItem, oldItem item.Item, getIndex func(i int) int) error {
	if len(correction) == 0 {
		return nil
	}
	offsets := make([]int64, 0, 8)
	for _, entry := range shape {
		if isCounterEntry(entry) {
			offsets = append(offsets, 0)
		}
	}
	constants, ok := kv.DecodeCorrection(correction, offsets)
	for i := 0; i < len(shape) && ok; i++ {
		switch index := getIndex(i); {
		case isCounterEntry(shape[i]):
			ok = index < 0 || (addOffset(newItem, index, offsets[0]) && addOffset(oldItem, index, offsets[0]))
			offsets = offsets[1:]
		case oldItem != nil:
			value, rest, err := item.DecodeValue(constants)
			constants, ok = rest, err == nil && index < len(oldItem)
			if ok && index >= 0 {
				oldItem[index].Value = value
			}
		}
	}
	if !ok {
		return corruption.ErrCorrupt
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
