package partiql

import (
	"encoding/base64"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/item"
)

// cursorFormatVersion is the version of NextToken, which clients hold:
//
//	base64(version, statement hash (8), range index (2), start key as an item)
const (
	cursorFormatVersion = 1
	cursorHeaderSize    = 11
)

// cursor is where a SELECT's next page starts. It grants nothing: the start key is
// checked against the statement's own range, as an ExclusiveStartKey is.
type cursor struct {
	rangeIndex int
	startKey   item.Item // nil at the start of the range.
}

// appendSource appends the statement's text, its parameter count and its parameters.
func (s *Statement) appendSource(dst []byte) []byte {
	dst = item.AppendValue(item.AppendValue(dst, item.String(s.text)), item.Int(int64(len(s.parameters))))
	for _, parameter := range s.parameters {
		dst = item.AppendValue(dst, parameter)
	}
	return dst
}

func (s *Statement) formatCursor(c cursor) string {
	encoded := binary.BigEndian.AppendUint64([]byte{cursorFormatVersion}, xxh3.Hash(s.appendSource(nil)))
	encoded = binary.BigEndian.AppendUint16(encoded, uint16(c.rangeIndex))
	return base64.StdEncoding.EncodeToString(item.Append(encoded, c.startKey))
}

// parseCursor returns the zero cursor for an empty token.
func (s *Statement) parseCursor(token string) (c cursor, err error) {
	if token == "" {
		return c, nil
	}
	encoded, err := base64.StdEncoding.DecodeString(token)
	if err != nil || len(encoded) < cursorHeaderSize || encoded[0] != cursorFormatVersion {
		return c, errInvalidToken
	}
	if binary.BigEndian.Uint64(encoded[1:]) != xxh3.Hash(s.appendSource(nil)) {
		return c, item.ValidationErrorf("NextToken does not match request: it belongs to another statement or other parameters")
	}
	startKey, err := item.Decode(encoded[cursorHeaderSize:])
	if err != nil {
		return c, errInvalidToken
	}
	c.rangeIndex = int(binary.BigEndian.Uint16(encoded[9:]))
	if len(startKey) > 0 {
		c.startKey = startKey
	}
	return c, nil
}

var errInvalidToken = item.ValidationErrorf("Invalid NextToken")
