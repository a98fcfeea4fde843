package item

import (
	"bytes"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
)

// In a key, S and B write 0x00 as 0x01 0x01 and 0x01 as 0x01 0x02, and end with
// 0x00. N is its payload. No encoding is a prefix of another, so any bytes may
// follow one.
const (
	keyTerminator = 0x00
	keyEscape     = 0x01
)

// AppendKey appends the self-delimiting, order-preserving encoding of an S, N
// or B value to dst. It has no type tag, and takes at most 2n+1 bytes for n
// bytes of content, or 21 for a number.
func AppendKey(dst []byte, v Value) []byte {
	if v.dataType == TypeNumber {
		return append(dst, v.payload...)
	}
	return append(AppendKeyPrefix(dst, v), keyTerminator)
}

// AppendKeyPrefix appends the bytes that start the key encoding of exactly
// those S or B values that begin with v.
func AppendKeyPrefix(dst []byte, v Value) []byte {
	start := 0
	for i := range len(v.payload) {
		if character := v.payload[i]; character <= keyEscape {
			dst = append(append(dst, v.payload[start:i]...), keyEscape, character+1)
			start = i + 1
		}
	}
	return append(dst, v.payload[start:]...)
}

// DecodeKey decodes the key of type keyType (S, N or B) at the start of data and
// returns the bytes after it. The result may refer to data.
func DecodeKey(data []byte, keyType Type) (v Value, rest []byte, err error) {
	if keyType == TypeNumber {
		length := measureNumber(viewString(data))
		if length == 0 {
			return Value{}, nil, corruption.ErrCorrupt
		}
		return Value{viewString(data[:length]), keyType}, data[length:], nil
	}
	end := bytes.IndexByte(data, keyTerminator)
	if end < 0 {
		return Value{}, nil, corruption.ErrCorrupt
	}
	content, err := unescapeKey(data[:end])
	if err != nil {
		return Value{}, nil, err
	}
	return Value{viewString(content), keyType}, data[end+1:], nil
}

func unescapeKey(escaped []byte) ([]byte, error) {
	if bytes.IndexByte(escaped, keyEscape) < 0 {
		return escaped, nil
	}
	content := make([]byte, 0, len(escaped))
	for i := 0; i < len(escaped); i++ {
		character := escaped[i]
		if character == keyEscape {
			i++
			if i == len(escaped) || escaped[i]-1 > keyEscape {
				return nil, corruption.ErrCorrupt
			}
			character = escaped[i] - 1
		}
		content = append(content, character)
	}
	return content, nil
}
