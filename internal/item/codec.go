package item

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
)

// The binary format is canonical: equal items have equal bytes, and the
// decoders refuse every other spelling.
//
//	item      = uvarint(attribute count) attribute*
//	attribute = uvarint(name length) name value
//	value     = uvarint(header) payload
//	header    = length<<1            for S
//	          | length<<2 | 1        for N
//	          | length<<6 | type<<2 | 3
//
// So a number, or a string under 64 bytes, has a one-byte header. The payloads:
//
//	S, B    the bytes
//	N       see number.go
//	BOOL    empty for false, 0x01 for true
//	NULL    empty
//	L       value*
//	M       attribute*, in ascending order of name
//	sets    value+, in ascending order

// Append appends the binary encoding of it to dst.
func Append(dst []byte, it Item) []byte {
	return appendAttributes(binary.AppendUvarint(dst, uint64(len(it))), it)
}

func appendAttributes(dst []byte, attributes []Attribute) []byte {
	for i := range attributes {
		dst = AppendValue(AppendName(dst, attributes[i].Name), attributes[i].Value)
	}
	return dst
}

// AppendName appends name with a length prefix to dst.
func AppendName(dst []byte, name string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(name))), name...)
}

// AppendValue appends the self-delimiting binary encoding of v to dst.
func AppendValue(dst []byte, v Value) []byte {
	return append(binary.AppendUvarint(dst, v.encodeHeader()), v.payload...)
}

func (v Value) encodeHeader() uint64 {
	length := uint64(len(v.payload))
	switch v.dataType {
	case TypeString:
		return length << 1
	case TypeNumber:
		return length<<2 | 1
	}
	return length<<6 | uint64(v.dataType)<<2 | 3
}

// EncodedSize returns the number of bytes that Append adds.
func (it Item) EncodedSize() int {
	size := countUvarintBytes(uint64(len(it)))
	for i := range it {
		size += countUvarintBytes(uint64(len(it[i].Name))) + len(it[i].Name) + it[i].Value.EncodedSize()
	}
	return size
}

// EncodedSize returns the number of bytes that AppendValue adds.
func (v Value) EncodedSize() int { return countUvarintBytes(v.encodeHeader()) + len(v.payload) }

func countUvarintBytes(number uint64) int { return (bits.Len64(number|1) + 6) / 7 }

// Decode decodes an item that fills data. The result refers to data.
func Decode(data []byte) (Item, error) {
	it, rest, err := DecodePrefix(data)
	if len(rest) > 0 {
		return nil, corruption.ErrCorrupt
	}
	return it, err
}

// DecodePrefix decodes the item at the start of data, in one allocation, and
// returns the bytes after it. The result refers to data and is never nil.
func DecodePrefix(data []byte) (it Item, rest []byte, err error) {
	return DecodePrefixWith(nil, data, nil)
}

// DecodePrefixWith is DecodePrefix, and also merges in the attributes of extra,
// whose names must not be in data. arena may be nil.
func DecodePrefixWith(arena *Arena, data []byte, extra Item) (it Item, rest []byte, err error) {
	const minAttributeSize = 2
	input := reader{rest: viewString(data)}
	count := input.readUvarint()
	if input.failed || count > uint64(len(input.rest)/minAttributeSize) {
		return nil, nil, corruption.ErrCorrupt
	}
	it = arena.allocateItem(int(count) + len(extra))
	for range count {
		name, value := input.readName(), input.readValue()
		for len(extra) > 0 && extra[0].Name <= name {
			it, extra = append(it, extra[0]), extra[1:]
		}
		if input.failed || !value.isCanonical(MaxDepth) || (len(it) > 0 && it[len(it)-1].Name >= name) {
			return nil, nil, corruption.ErrCorrupt
		}
		it = append(it, Attribute{name, value})
	}
	return append(it, extra...), data[len(data)-len(input.rest):], nil
}

// DecodeValue decodes the value at the start of data and returns the bytes
// after it. The result refers to data.
func DecodeValue(data []byte) (v Value, rest []byte, err error) {
	input := reader{rest: viewString(data)}
	v = input.readValue()
	if input.failed || !v.isCanonical(MaxDepth) {
		return Value{}, nil, corruption.ErrCorrupt
	}
	return v, data[len(data)-len(input.rest):], nil
}

// isCanonical checks a payload that came from outside. Every other method
// relies on this check and reads payloads without reporting errors.
func (v Value) isCanonical(levelsLeft int) bool {
	if levelsLeft == 0 {
		return false
	}
	switch v.dataType {
	case TypeString, TypeBinary:
		return true
	case TypeNumber:
		return isCanonicalNumber(v.payload)
	case TypeBool:
		return v.payload == "" || v.payload == truePayload
	case TypeNull:
		return v.payload == ""
	case TypeList, TypeMap:
		return v.hasCanonicalChildren(levelsLeft - 1)
	}
	return v.dataType.IsSet() && v.payload != "" && v.hasCanonicalChildren(levelsLeft)
}

func (v Value) hasCanonicalChildren(levelsLeft int) bool {
	input := reader{rest: v.payload}
	var sortKey, previousKey string
	for first := true; input.rest != ""; first, previousKey = false, sortKey {
		if v.dataType == TypeMap {
			sortKey = input.readName()
		}
		child := input.readValue()
		if v.dataType.IsSet() {
			if child.dataType != v.dataType.MemberType() {
				return false
			}
			sortKey = child.payload
		}
		sorted := first || v.dataType == TypeList || previousKey < sortKey
		if input.failed || !sorted || !child.isCanonical(levelsLeft) {
			return false
		}
	}
	return true
}

// reader consumes the binary format. After a failure, rest is empty.
type reader struct {
	rest   string
	failed bool
}

func (r *reader) readUvarint() uint64 {
	if r.rest != "" && r.rest[0] < 0x80 {
		number := uint64(r.rest[0])
		r.rest = r.rest[1:]
		return number
	}
	number, length := binary.Uvarint(viewBytes(r.rest))
	if length != countUvarintBytes(number) {
		*r = reader{failed: true}
		return 0
	}
	r.rest = r.rest[length:]
	return number
}

func (r *reader) readString(length uint64) string {
	if length > uint64(len(r.rest)) {
		*r = reader{failed: true}
		return ""
	}
	text := r.rest[:length]
	r.rest = r.rest[length:]
	return text
}

func (r *reader) readName() string { return r.readString(r.readUvarint()) }

func (r *reader) readValue() Value {
	header := r.readUvarint()
	switch {
	case header&1 == 0:
		return Value{r.readString(header >> 1), TypeString}
	case header&2 == 0:
		return Value{r.readString(header >> 2), TypeNumber}
	}
	dataType := Type(header >> 2 & 15)
	if dataType <= TypeNumber {
		*r = reader{failed: true}
		return Value{}
	}
	return Value{r.readString(header >> 6), dataType}
}

// viewString returns data as a string without copying. data must not change.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// viewBytes returns text as read-only bytes without copying.
func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }
