package kv

import "encoding/binary"

// CorrectionKind says how a FieldCorrection gives a field's value.
type CorrectionKind uint8

// Stored format: the values are in corrections.
const (
	// CorrectionOffset is for a counter of the Add. Number is its value minus Counter.Value.
	CorrectionOffset CorrectionKind = 0
	// CorrectionCounter is for any other field that was last written as a counter. Number is its value.
	CorrectionCounter CorrectionKind = 1
	// CorrectionConstant is for a field that was last set to Constant.
	CorrectionConstant CorrectionKind = 2
)

// FieldCorrection is the value of one field just before an Add committed. A correction has one for each
// field that was written after the read version, in ascending order of Path.
// Stored format: callers keep corrections in their values for good.
//
//	correction = (uvarint(path size<<2 | kind), path, varint(number or constant size), constant)*
type FieldCorrection struct {
	Path     []byte
	Kind     CorrectionKind
	Number   int64
	Constant []byte
}

// Append returns correction with c added.
func (c *FieldCorrection) Append(correction []byte) []byte {
	correction = append(binary.AppendUvarint(correction, uint64(len(c.Path))<<2|uint64(c.Kind)), c.Path...)
	if c.Kind != CorrectionConstant {
		return binary.AppendVarint(correction, c.Number)
	}
	return append(binary.AppendVarint(correction, int64(len(c.Constant))), c.Constant...)
}

// DecodeNext sets c to the first field of correction, and returns the others. ok is false if it is malformed.
func (c *FieldCorrection) DecodeNext(correction []byte) (rest []byte, ok bool) {
	header, size := binary.Uvarint(correction)
	if size <= 0 || header>>2 > uint64(len(correction)-size) || CorrectionKind(header&3) > CorrectionConstant {
		return nil, false
	}
	*c = FieldCorrection{Path: correction[size:][:header>>2], Kind: CorrectionKind(header & 3)}
	rest = correction[size+len(c.Path):]
	number, size := binary.Varint(rest)
	switch {
	case size <= 0:
		return nil, false
	case c.Kind != CorrectionConstant:
		c.Number = number
	case number < 0 || number > int64(len(rest)-size):
		return nil, false
	default:
		c.Constant = rest[size:][:number]
	}
	return rest[size+len(c.Constant):], true
}
