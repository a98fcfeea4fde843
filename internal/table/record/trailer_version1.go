package record

import (
	"encoding/binary"
	"slices"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/item"
)

// This file reads the trailers that releases up to 0.3.0 wrote. An add then followed only adds of the same attributes.
// A trailer refers to attributes by index, and a named trailer, which is for part of an item, by name.
//
//	trailer       = attribute count (1), (attribute index<<1 | is counter)*, [correction]
//	named trailer = trailer with one name after each of those bytes
//	correction    = varint(offset) for each counter, the previous value of each other attribute

func isCounterEntry(entry byte) bool { return entry&1 == 1 }

func applyVersion1Trailer(trailer []byte, newItem, oldItem item.Item) error {
	if len(trailer) == 0 {
		return nil
	}
	shapeEnd := 1 + int(trailer[0])
	if len(trailer) < shapeEnd {
		return corruption.ErrCorrupt
	}
	shape := trailer[1:shapeEnd]
	return applyVersion1Correction(shape, trailer[shapeEnd:], newItem, oldItem, func(i int) int { return int(shape[i] >> 1) })
}

func applyVersion1NamedTrailer(trailer []byte, attributes item.Item, isOld bool) error {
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
		return applyVersion1Correction(shape, rest, nil, attributes, getIndex)
	}
	return applyVersion1Correction(shape, rest, attributes, nil, getIndex)
}

// applyVersion1Correction does nothing if correction is empty. getIndex returns the index in the
// items of the attribute of shape[i], or -1 if they omit it.
func applyVersion1Correction(shape, correction []byte, newItem, oldItem item.Item, getIndex func(i int) int) error {
	if len(correction) == 0 {
		return nil
	}
	offsets, constants, ok := make([]int64, 0, 8), correction, true
	for _, entry := range shape {
		if isCounterEntry(entry) {
			offset, size := binary.Varint(constants)
			if size <= 0 {
				return corruption.ErrCorrupt
			}
			offsets, constants = append(offsets, offset), constants[size:]
		}
	}
	for i := 0; i < len(shape) && ok; i++ {
		switch index := getIndex(i); {
		case isCounterEntry(shape[i]):
			ok = index < 0 || (addAttributeOffset(newItem, index, offsets[0]) && addAttributeOffset(oldItem, index, offsets[0]))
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

func addAttributeOffset(it item.Item, index int, offset int64) (ok bool) {
	if index >= len(it) {
		return it == nil
	}
	it[index].Value, ok = addOffset(it[index].Value, offset)
	return ok
}
