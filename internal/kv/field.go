package kv

import "encoding/binary"

// FieldFlags says how an Add uses a field. With none, it only requires that no overlapping path was written.
type FieldFlags uint8

const (
	// FieldIsCounter means that the Add tests and changes the field as Field.Counter describes.
	FieldIsCounter FieldFlags = 1 << iota
	// FieldIsSet means that the Add sets the field to Field.Constant. It excludes FieldIsCounter.
	FieldIsSet
	// FieldIsChanged means that Field.Constant differs from the field at the read version.
	FieldIsChanged
	// FieldIsRead means that the field must not have been written since the read version.
	FieldIsRead
)

// Field is an Add's use of one part of a value.
type Field struct {
	// Path identifies the part. A path contains every path that it is a prefix of.
	Path     []byte
	Flags    FieldFlags
	Counter  Counter
	Constant []byte
}

// Counter is a field that holds a number.
type Counter struct {
	// Value is the number at the read version.
	Value, Delta int64
	// Min and Max bound the number before Delta is added.
	Min, Max int64
}

// Has reports whether f has one of flags.
func (f *Field) Has(flags FieldFlags) bool { return f.Flags&flags != 0 }

// IsWrite reports whether the Add writes the field.
func (f *Field) IsWrite() bool { return f.Has(FieldIsSet) || f.Counter.Delta != 0 }

// ComparePaths orders two paths as bytes.Compare does. overlaps means that one is a proper prefix of the other.
func ComparePaths(a, b []byte) (order int, overlaps bool) {
	for i := range min(len(a), len(b)) {
		if a[i] != b[i] {
			return int(a[i]) - int(b[i]), false
		}
	}
	return len(a) - len(b), len(a) != len(b)
}

// Fields is an encoded list of Field, which the sequencer reads where it arrived.
//
//	field = flags (1), path size (1), content size (2), path, content
//
// The content is the four numbers of a counter, or a constant. Numbers are little-endian.
type Fields []byte

const fieldHeaderSize, counterSize int = 4, 32

// Append returns list with field added, whose Path is at most MaxPathSize.
func (list Fields) Append(field *Field) Fields {
	if !field.Has(FieldIsCounter) {
		list = binary.LittleEndian.AppendUint16(append(list, byte(field.Flags), byte(len(field.Path))), uint16(len(field.Constant)))
		return append(append(list, field.Path...), field.Constant...)
	}
	list = append(append(list, byte(field.Flags), byte(len(field.Path)), byte(counterSize), 0), field.Path...)
	for _, number := range [...]int64{field.Counter.Value, field.Counter.Delta, field.Counter.Min, field.Counter.Max} {
		list = binary.LittleEndian.AppendUint64(list, uint64(number))
	}
	return list
}

// DecodeNext sets field to the first of list, which must be well-formed, and returns the others.
func (list Fields) DecodeNext(field *Field) (rest Fields) {
	pathEnd := fieldHeaderSize + int(list[1])
	end := pathEnd + int(binary.LittleEndian.Uint16(list[2:]))
	field.Flags, field.Path = FieldFlags(list[0]), list[fieldHeaderSize:pathEnd]
	if !field.Has(FieldIsCounter) {
		field.Counter, field.Constant = Counter{}, list[pathEnd:end]
		return list[end:]
	}
	numbers, counter := (*[counterSize]byte)(list[pathEnd:]), &field.Counter
	counter.Value, counter.Delta = int64(binary.LittleEndian.Uint64(numbers[0:])), int64(binary.LittleEndian.Uint64(numbers[8:]))
	counter.Min, counter.Max = int64(binary.LittleEndian.Uint64(numbers[16:])), int64(binary.LittleEndian.Uint64(numbers[24:]))
	field.Constant = nil
	return list[end:]
}

// IsWellFormed reports whether list has at least one field, is within MaxFieldsSize, and can be decoded.
func (list Fields) IsWellFormed() bool {
	offset := 0
	for offset+fieldHeaderSize <= len(list) {
		flags, contentSize := FieldFlags(list[offset]), int(binary.LittleEndian.Uint16(list[offset+2:]))
		if flags&FieldIsCounter != 0 && (contentSize != counterSize || flags&FieldIsSet != 0) {
			return false
		}
		offset += fieldHeaderSize + int(list[offset+1]) + contentSize
	}
	return offset == len(list) && offset > 0 && offset <= MaxFieldsSize
}

// EncodeFields returns the list of fields.
func EncodeFields(fields ...Field) (list Fields) {
	for i := range fields {
		list = list.Append(&fields[i])
	}
	return list
}
