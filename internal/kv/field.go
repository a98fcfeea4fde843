package kv

import "encoding/binary"

// FieldFlags says how an Add uses a field. With none, it only requires that no overlapping path was written.
type FieldFlags uint8

const (
	// FieldIsCounter means that the Add tests and changes the field as Field.Counter describes.
	FieldIsCounter FieldFlags = 1 << iota
	// FieldIsSet means that the Add sets the field to Field.Constant. It excludes FieldIsCounter.
	FieldIsSet
	// FieldHasExclusion means that if the field was written since the read version, it must hold a constant
	// other than Field.Excluded. A caller that sets it so knows that the value changes. It needs FieldIsSet.
	FieldHasExclusion
	// FieldIsRead means that the field must not have been written since the read version.
	FieldIsRead
)

// Field is an Add's use of one part of a value.
type Field struct {
	// Path identifies the part. A path contains every path that it is a prefix of.
	Path               []byte
	Flags              FieldFlags
	Counter            Counter
	Constant, Excluded []byte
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
// The content is the four numbers of a counter, or [size (2), excluded] and a constant. Numbers are little-endian.
type Fields []byte

const fieldHeaderSize, counterSize int = 4, 32

// Append returns list with field added, whose Path is at most MaxPathSize.
func (list Fields) Append(field *Field) Fields {
	start := len(list)
	list = append(append(list, byte(field.Flags), byte(len(field.Path)), 0, 0), field.Path...)
	if field.Has(FieldIsCounter) {
		for _, number := range [...]int64{field.Counter.Value, field.Counter.Delta, field.Counter.Min, field.Counter.Max} {
			list = binary.LittleEndian.AppendUint64(list, uint64(number))
		}
	} else if field.Has(FieldHasExclusion) {
		list = append(binary.LittleEndian.AppendUint16(list, uint16(len(field.Excluded))), field.Excluded...)
	}
	list = append(list, field.Constant...)
	binary.LittleEndian.PutUint16(list[start+2:], uint16(len(list)-start-fieldHeaderSize-len(field.Path)))
	return list
}

// DecodeNext sets field to the first of list, which must be well-formed, and returns the others.
// Constant and Excluded are undefined without their flags.
func (list Fields) DecodeNext(field *Field) (rest Fields) {
	pathEnd := fieldHeaderSize + int(list[1])
	end := pathEnd + int(binary.LittleEndian.Uint16(list[2:]))
	field.Flags, field.Path = FieldFlags(list[0]), list[fieldHeaderSize:pathEnd]
	if !field.Has(FieldIsCounter) {
		field.Counter, field.Constant = Counter{}, list[pathEnd:end]
		if field.Has(FieldHasExclusion) {
			content := field.Constant[2:]
			size := binary.LittleEndian.Uint16(field.Constant)
			field.Excluded, field.Constant = content[:size], content[size:]
		}
		return list[end:]
	}
	numbers, counter := (*[counterSize]byte)(list[pathEnd:]), &field.Counter
	counter.Value, counter.Delta = int64(binary.LittleEndian.Uint64(numbers[0:])), int64(binary.LittleEndian.Uint64(numbers[8:]))
	counter.Min, counter.Max = int64(binary.LittleEndian.Uint64(numbers[16:])), int64(binary.LittleEndian.Uint64(numbers[24:]))
	return list[end:]
}

// IsWellFormed reports whether list has at least one field, is within MaxFieldsSize, and can be decoded.
func (list Fields) IsWellFormed() bool {
	for rest := list; len(rest) > 0; {
		if len(rest) < fieldHeaderSize {
			return false
		}
		flags, pathEnd := FieldFlags(rest[0]), fieldHeaderSize+int(rest[1])
		size := int(binary.LittleEndian.Uint16(rest[2:]))
		switch {
		case pathEnd+size > len(rest),
			flags&FieldIsCounter != 0 && (size != counterSize || flags&(FieldIsSet|FieldHasExclusion) != 0),
			flags&FieldHasExclusion != 0 && (size < 2 || size < 2+int(binary.LittleEndian.Uint16(rest[pathEnd:]))):
			return false
		}
		rest = rest[pathEnd+size:]
	}
	return len(list) > 0 && len(list) <= MaxFieldsSize
}

// EncodeFields returns the list of fields.
func EncodeFields(fields ...Field) (list Fields) {
	for i := range fields {
		list = list.Append(&fields[i])
	}
	return list
}
