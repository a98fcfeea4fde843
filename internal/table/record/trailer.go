package record

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// A value that a commit-time add writes holds the attributes that its writer computed, and then
// a trailer, to which the store may append the correction of a kv.Add. A counter is a
// fixed-point number, and a constant is an encoded item.Value.
//
// An add creates and removes no attribute, so a field's path starts with the attribute's index in the item.
// An index entry or a returned result may hold only some attributes, so its trailer has their indexes.
// Stored format:
//
//	path            = attribute index (1), (uvarint(name size), name of a map entry)*
//	set field       = is also in the old image (1), path size (1), path
//	trailer         = trailerMarker, uvarint(size), set field*, [correction]
//	partial trailer = trailerMarker, uvarint(size), set field*, attribute index (1) for each attribute, [correction]

const (
	trailerFormatVersion = 2
	// trailerMarker is above the first byte of any trailer of version 1.
	trailerMarker byte = 0x80 + trailerFormatVersion

	// MaxAddAttributes bounds the attribute count of an item that has a trailer. No attribute has the index 255.
	MaxAddAttributes int = 255
)

// AppendPath appends the path of a field, which is in the attribute at attributeIndex.
func AppendPath(dst []byte, attributeIndex int, entryNames []string) []byte {
	dst = append(dst, byte(attributeIndex))
	for _, name := range entryNames {
		dst = item.AppendName(dst, name)
	}
	return dst
}

// Add describes the commit-time add that changes an item. The zero Add is none.
type Add struct {
	// Number is the kv.Mutation.AddNumber of each value that has a trailer.
	Number uint16
	// SetFields has one AppendSetField for each field that the transaction has set so far.
	SetFields []byte
	// Names holds those of the attributes that the update may change.
	Names []string
}

// AppendSetField appends to Add.SetFields a field whose correction does not apply to the new image.
// isInOldImage means that an earlier call of the transaction set it, so it applies to neither.
func AppendSetField(dst, path []byte, isInOldImage bool) []byte {
	dst = append(dst, 0, byte(len(path)))
	if isInOldImage {
		dst[len(dst)-2] = 1
	}
	return append(dst, path...)
}

// AppendTrailer appends a trailer, unless a is the zero Add.
func (a *Add) AppendTrailer(dst []byte) []byte {
	if a.Number == 0 {
		return dst
	}
	return append(binary.AppendUvarint(append(dst, trailerMarker), uint64(len(a.SetFields))), a.SetFields...)
}

// AppendPartialTrailer appends the partial trailer of attributes, whose names are all in whole.
func (a *Add) AppendPartialTrailer(dst []byte, attributes, whole item.Item) []byte {
	dst = a.AppendTrailer(dst)
	index := 0
	for i := range attributes {
		for whole[index].Name != attributes[i].Name {
			index++
		}
		dst = append(dst, byte(index))
	}
	return dst
}

// ApplyTrailer corrects newly decoded items in place. trailer may be empty, and
// either item may be nil.
func ApplyTrailer(trailer []byte, newItem, oldItem item.Item) error {
	if len(trailer) == 0 || trailer[0] != trailerMarker {
		return applyVersion1Trailer(trailer, newItem, oldItem)
	}
	return correctedImages{newItem: newItem, oldItem: oldItem}.applyTrailer(trailer)
}

// ApplyPartialTrailer corrects, in place, some newly decoded attributes of an item after the
// add or, if isOld, before it.
func ApplyPartialTrailer(trailer []byte, attributes item.Item, isOld bool) error {
	switch {
	case len(trailer) == 0 || trailer[0] != trailerMarker:
		return applyVersion1NamedTrailer(trailer, attributes, isOld)
	case isOld:
		return correctedImages{oldItem: attributes, isPartial: true}.applyTrailer(trailer)
	}
	return correctedImages{newItem: attributes, isPartial: true}.applyTrailer(trailer)
}

// correctedImages is what one trailer corrects. Either item may be nil, and one is if isPartial.
type correctedImages struct {
	newItem, oldItem item.Item
	isPartial        bool
}

func (m correctedImages) applyTrailer(trailer []byte) error {
	indexCount := 0
	if m.isPartial {
		indexCount = len(m.newItem) + len(m.oldItem)
	}
	setSize, size := binary.Uvarint(trailer[1:])
	if size <= 0 || setSize > uint64(len(trailer)) || 1+size+int(setSize)+indexCount > len(trailer) {
		return corruption.ErrCorrupt
	}
	setFields, rest := trailer[1+size:][:setSize], trailer[1+size+int(setSize):]
	indexes, correction := rest[:indexCount], rest[indexCount:]
	for len(correction) > 0 {
		var field kv.FieldCorrection
		var ok bool
		correction, ok = field.DecodeNext(correction)
		if !ok || len(field.Path) == 0 {
			return corruption.ErrCorrupt
		}
		index := int(field.Path[0])
		if m.isPartial {
			index = bytes.IndexByte(indexes, field.Path[0])
		}
		isSet, isInOldImage, ok := findSetField(setFields, field.Path)
		if !ok || (!isSet && !m.correctItem(m.newItem, index, &field)) || (!isInOldImage && !m.correctItem(m.oldItem, index, &field)) {
			return corruption.ErrCorrupt
		}
	}
	return nil
}

func findSetField(setFields, path []byte) (isSet, isInOldImage, ok bool) {
	for len(setFields) >= 2 && len(setFields) >= 2+int(setFields[1]) {
		if bytes.Equal(setFields[2:][:setFields[1]], path) {
			return true, setFields[0] == 1, true
		}
		setFields = setFields[2+int(setFields[1]):]
	}
	return false, false, len(setFields) == 0
}

// correctItem corrects the attribute at index, which is -1 if a partial item omits it.
func (m correctedImages) correctItem(it item.Item, index int, field *kv.FieldCorrection) (ok bool) {
	if it == nil || index < 0 {
		return true
	}
	if index >= len(it) {
		return false
	}
	it[index].Value, ok = m.correctValue(it[index].Value, field.Path[1:], field)
	return ok
}

// correctValue returns value with the field corrected, whose path in value is entryNames.
func (m correctedImages) correctValue(value item.Value, entryNames []byte, field *kv.FieldCorrection) (_ item.Value, ok bool) {
	if len(entryNames) == 0 {
		return correctField(value, field)
	}
	nameSize, size := binary.Uvarint(entryNames)
	if size <= 0 || nameSize > uint64(len(entryNames)-size) {
		return value, false
	}
	entries := item.Item(slices.AppendSeq(make([]item.Attribute, 0, 8), value.Entries()))
	index := entries.Index(string(entryNames[size:][:nameSize]))
	if index < 0 {
		return value, m.isPartial
	}
	entries[index].Value, ok = m.correctValue(entries[index].Value, entryNames[size+int(nameSize):], field)
	return item.Map(entries), ok
}

func correctField(value item.Value, field *kv.FieldCorrection) (_ item.Value, ok bool) {
	switch field.Kind {
	case kv.CorrectionOffset:
		return addOffset(value, field.Number)
	case kv.CorrectionCounter:
		return item.FromFixedPoint(field.Number), true
	}
	constant, rest, err := item.DecodeValue(field.Constant)
	return constant, err == nil && len(rest) == 0
}

func addOffset(value item.Value, offset int64) (_ item.Value, ok bool) {
	if value.Type() != item.TypeNumber {
		return value, false
	}
	sum, err := item.AddNumbers(value, item.FromFixedPoint(offset))
	return sum, err == nil
}
