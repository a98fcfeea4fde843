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

// needsJSONEscape reports whether text has a control character, quote or backslash.
func needsJSONEscape(text string) bool {
	const ones = 0x0101010101010101
	data := viewBytes(text)
	for ; len(data) >= 8; data = data[8:] {
		// A subtraction sets the high bit of an ASCII byte only if some byte borrows.
		word := binary.LittleEndian.Uint64(data)
		borrows := (word - ones*' ') | ((word ^ ones*'"') - ones) | ((word ^ ones*'\\') - ones)
		if borrows&^word&(ones*0x80) != 0 {
			return true
		}
	}
	for _, character := range data {
		if character < ' ' || character == '"' || character == '\\' {
			return true
		}
	}
	return false
}
