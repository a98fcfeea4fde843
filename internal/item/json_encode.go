package item

import (
	"encoding/base64"
	"encoding/binary"
	"strconv"

	"github.com/go-faster/jx"
)

// AppendJSON appends it as a DynamoDB JSON object to dst.
func AppendJSON(dst []byte, it Item) []byte {
	dst = append(dst, '{')
	for i := range it {
		dst = AppendAttributeJSON(dst, it[i])
	}
	return closeJSON(dst, '}')
}

// AppendAttributeJSON appends an object member and a comma.
func AppendAttributeJSON(dst []byte, attribute Attribute) []byte {
	dst = append(AppendJSONString(dst, attribute.Name), ':')
	return append(AppendValueJSON(dst, attribute.Value), ',')
}

// closeJSON ends an object or array whose members each end with a comma.
func closeJSON(dst []byte, delimiter byte) []byte {
	if dst[len(dst)-1] == ',' {
		dst = dst[:len(dst)-1]
	}
	return append(dst, delimiter)
}

// AppendValueJSON appends v as DynamoDB JSON, such as {"N":"1.5"}, to dst.
func AppendValueJSON(dst []byte, v Value) []byte {
	dst = append(append(append(dst, `{"`...), v.dataType.String()...), `":`...)
	return append(appendContentJSON(dst, v), '}')
}

func appendContentJSON(dst []byte, v Value) []byte {
	switch v.dataType {
	case TypeString:
		return AppendJSONString(dst, v.payload)
	case TypeNumber:
		return append(appendNumberText(append(dst, '"'), v.payload), '"')
	case TypeBinary:
		return append(base64.StdEncoding.AppendEncode(append(dst, '"'), viewBytes(v.payload)), '"')
	case TypeBool:
		return strconv.AppendBool(dst, v.Bool())
	case TypeNull:
		return append(dst, "true"...)
	case TypeMap:
		dst = append(dst, '{')
		for entry := range v.Entries() {
			dst = AppendAttributeJSON(dst, entry)
		}
		return closeJSON(dst, '}')
	}
	dst = append(dst, '[')
	for element := range v.Elements() {
		if v.dataType == TypeList {
			dst = append(AppendValueJSON(dst, element), ',')
		} else {
			dst = append(appendContentJSON(dst, element), ',')
		}
	}
	return closeJSON(dst, ']')
}

// AppendJSONString appends UTF-8 text as a quoted JSON string to dst.
func AppendJSONString(dst []byte, text string) []byte {
	if !needsJSONEscape(text) {
		return append(append(append(dst, '"'), text...), '"')
	}
	writer := jx.Writer{Buf: dst} // Escapes to the heap.
	writer.Str(text)
	return writer.Buf
}

// needsJSONEscape reports whether text has a control character, quote or backslash. It tests
// 8 bytes at a time, and the last word overlaps the others, so no loop runs for each byte.
func needsJSONEscape(text string) bool {
	data, size := viewBytes(text), len(text)
	var word uint64
	switch {
	case size >= 8:
		for rest := data; len(rest) > 8; rest = rest[8:] {
			if hasEscapedByte(binary.LittleEndian.Uint64(rest)) {
				return true
			}
		}
		word = binary.LittleEndian.Uint64(data[size-8:])
	case size >= 4:
		word = uint64(binary.LittleEndian.Uint32(data))<<32 | uint64(binary.LittleEndian.Uint32(data[size-4:]))
	case size > 0:
		const paddingSpaces = 0x2020202020 << 24
		word = paddingSpaces | uint64(data[0])<<16 | uint64(data[size/2])<<8 | uint64(data[size-1])
	default:
		return false
	}
	return hasEscapedByte(word)
}

const everyByte = 0x0101010101010101

func hasEscapedByte(word uint64) bool {
	// A subtraction sets the high bit of an ASCII byte only if some byte borrows.
	borrows := (word - everyByte*' ') | ((word ^ everyByte*'"') - everyByte) | ((word ^ everyByte*'\\') - everyByte)
	return borrows&^word&(everyByte*0x80) != 0
}
