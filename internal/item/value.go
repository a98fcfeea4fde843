// Package item holds DynamoDB's data model: attribute values, items, exact
// decimals, and their binary, key and JSON encodings. It does no I/O.
//
// A Value is immutable and stores its canonical binary payload, so == is
// DynamoDB's equality at any depth, encoding is a copy, and a nested document
// is expanded only when a caller looks inside it. An Item is a slice sorted by
// name. No function in this package modifies an Item after its construction,
// so items and values may be shared between goroutines.
//
// The binary decoders do not copy: their results refer to the input, which the
// caller must not modify afterwards. The binary formats carry no version of
// their own; the stored record that embeds them does.
package item

import (
	"slices"
	"strings"
)

// Type is the data type of a Value.
type Type uint8

// Stored format: the values are in every item and key.
const (
	TypeMissing   Type = 0 // The zero Value: no attribute.
	TypeString    Type = 1
	TypeNumber    Type = 2
	TypeBinary    Type = 3
	TypeBool      Type = 4
	TypeNull      Type = 5
	TypeList      Type = 6
	TypeMap       Type = 7
	TypeStringSet Type = 8
	TypeNumberSet Type = 9
	TypeBinarySet Type = 10
)

var typeCodes = [...]string{"", "S", "N", "B", "BOOL", "NULL", "L", "M", "SS", "NS", "BS"}

// String returns the protocol's code for t, such as "S" or "BOOL".
func (t Type) String() string { return typeCodes[t] }

// ParseType returns the type that a protocol code names.
func ParseType(code string) (Type, bool) {
	index := slices.Index(typeCodes[1:], code)
	return Type(index + 1), index >= 0
}

// IsOrdered reports whether t is S, N or B: the types of keys and set members.
func (t Type) IsOrdered() bool { return TypeString <= t && t <= TypeBinary }

// IsSet reports whether t is SS, NS or BS.
func (t Type) IsSet() bool { return TypeStringSet <= t && t <= TypeBinarySet }

// MemberType returns the type of the members of the set type t.
func (t Type) MemberType() Type { return t - TypeStringSet + TypeString }

// Value is an immutable attribute value. The zero Value is a missing attribute.
// Two present values are equal in DynamoDB's sense if and only if they are ==.
type Value struct {
	payload  string // Always canonical; codec.go gives the format for each type.
	dataType Type
}

// String returns an S value.
func String(text string) Value { return Value{text, TypeString} }

// Binary returns a B value that holds a copy of data.
func Binary(data []byte) Value { return Value{string(data), TypeBinary} }

const truePayload = "\x01"

// Bool returns a BOOL value.
func Bool(value bool) Value {
	if value {
		return Value{truePayload, TypeBool}
	}
	return Value{"", TypeBool}
}

// Null returns the NULL value.
func Null() Value { return Value{"", TypeNull} }

// Type returns the data type of v.
func (v Value) Type() Type { return v.dataType }

// IsMissing reports whether v is the zero Value.
func (v Value) IsMissing() bool { return v.dataType == TypeMissing }

// Text returns the content of an S or B value, or the canonical decimal text
// of an N value. For other types it returns "".
func (v Value) Text() string {
	switch v.dataType {
	case TypeString, TypeBinary:
		return v.payload
	case TypeNumber:
		var buffer [48]byte
		return string(appendNumberText(buffer[:0], v.payload))
	}
	return ""
}

// Bool reports whether v is the BOOL value true.
func (v Value) Bool() bool { return v == Bool(true) }

// Compare orders two values of the same type S, N or B, and returns -1, 0 or 1.
// For any other pair, ordered is false.
func Compare(a, b Value) (order int, ordered bool) {
	if a.dataType != b.dataType || !a.dataType.IsOrdered() {
		return 0, false
	}
	return strings.Compare(a.payload, b.payload), true
}
