package item

import (
	"encoding/base64"
	"errors"
	"unicode/utf8"

	"github.com/go-faster/jx"
)

// arenaBlockSize is the allocation unit for decoded names and payloads.
const arenaBlockSize = 2048

// JSONDecoder reads DynamoDB JSON. The zero value is ready, and may be reused
// for any number of requests, one at a time. Results never refer to the input,
// and stay valid after reuse.
//
// Its methods return a *SerializationError or a *ValidationError. After a
// *ValidationError the input is positioned behind the whole JSON value, so the
// caller may continue decoding and report the error later.
type JSONDecoder struct {
	arena        []byte      // Append-only, because results refer to it.
	attributes   []Attribute // The members of all open objects.
	elements     []Value     // The elements of all open arrays.
	invalidError error       // The first *ValidationError of the current call.
	isParameter  bool
	invalidName  string // The top-level attribute that holds the error.
}

// DecodeItem reads an object of attribute values. JSON null gives a nil Item.
// It checks names, values and depth, but not the item's size.
func (d *JSONDecoder) DecodeItem(input *jx.Decoder) (Item, error) { return d.decodeObject(input, 1) }

// DecodeExpressionValues is DecodeItem for ExpressionAttributeValues, which
// DynamoDB allows one level more than an item.
func (d *JSONDecoder) DecodeExpressionValues(input *jx.Decoder) (Item, error) {
	return d.decodeObject(input, 0)
}

func (d *JSONDecoder) decodeObject(input *jx.Decoder, level int) (Item, error) {
	if input.Next() == jx.Null {
		return nil, TranslateJSONError(input.Null())
	}
	d.resetState()
	attributes, err := d.readAttributes(input, level)
	err = d.selectError(err)
	if err != nil {
		return nil, err
	}
	return append(make(Item, 0, len(attributes)), attributes...), nil
}

// DecodeValue reads one attribute value.
func (d *JSONDecoder) DecodeValue(input *jx.Decoder) (Value, error) {
	d.resetState()
	value, err := d.readValue(input, 1)
	err = d.selectError(err)
	if err != nil {
		return Value{}, err
	}
	return value, nil
}

// DecodeParameter is DecodeValue for a PartiQL parameter, whose numbers DynamoDB
// reads with a 32-bit exponent.
func (d *JSONDecoder) DecodeParameter(input *jx.Decoder) (Value, error) {
	d.isParameter = true
	defer func() { d.isParameter = false }()
	return d.DecodeValue(input)
}

// GetInvalidName returns the top-level name in which DecodeItem or
// DecodeExpressionValues has just found an error, or "" if it was in no value.
func (d *JSONDecoder) GetInvalidName() string { return d.invalidName }

// TranslateJSONError returns the *ValidationError or *SerializationError that
// err wraps. Any other non-nil error is the tokenizer's, and becomes a
// *SerializationError.
func TranslateJSONError(err error) error {
	if err == nil {
		return nil
	}
	if invalid, ok := errors.AsType[*ValidationError](err); ok {
		return invalid
	}
	if malformed, ok := errors.AsType[*SerializationError](err); ok {
		return malformed
	}
	for errors.Unwrap(err) != nil { // The tokenizer adds a wrapper for each nesting level.
		err = errors.Unwrap(err)
	}
	return &SerializationError{"Malformed JSON or unexpected JSON type: " + err.Error()}
}

func (d *JSONDecoder) resetState() {
	const maxRetainedEntries = 1024
	if cap(d.attributes)+cap(d.elements) > maxRetainedEntries {
		d.attributes, d.elements = nil, nil
	}
	d.attributes, d.elements, d.invalidError = d.attributes[:0], d.elements[:0], nil
	d.invalidName = ""
}

// selectError gives malformed JSON precedence over an invalid value.
func (d *JSONDecoder) selectError(syntaxError error) error {
	if syntaxError != nil {
		return TranslateJSONError(syntaxError)
	}
	return d.invalidError
}

func (d *JSONDecoder) recordInvalid(err error) {
	if d.invalidError == nil {
		d.invalidError = err
	}
}

// admitEntry reports whether another attribute or element should be decoded. Each
// adds to the item's size, so their count bounds the memory that a request can use.
func (d *JSONDecoder) admitEntry() bool {
	if len(d.attributes)+len(d.elements) <= MaxSize {
		return true
	}
	if d.invalidError == nil {
		d.invalidError = &ValidationError{"Item size has exceeded the maximum allowed size"}
	}
	return false
}

func (d *JSONDecoder) copyToArena(data []byte) string {
	if len(data) > arenaBlockSize/4 {
		return string(data)
	}
	if len(data) > cap(d.arena)-len(d.arena) {
		d.arena = make([]byte, 0, arenaBlockSize)
	}
	start := len(d.arena)
	d.arena = append(d.arena, data...)
	return viewString(d.arena[start:])
}

func (d *JSONDecoder) copyText(data []byte) (string, error) {
	if !utf8.Valid(data) {
		return "", &SerializationError{"A string is not valid UTF-8"}
	}
	return d.copyToArena(data), nil
}

// readAttributes returns a view of d.attributes, valid until the next read.
func (d *JSONDecoder) readAttributes(input *jx.Decoder, level int) (Item, error) {
	start := len(d.attributes)
	err := input.ObjBytes(func(input *jx.Decoder, key []byte) error {
		if !d.admitEntry() {
			return input.Skip()
		}
		name, err := d.copyText(key)
		if err != nil {
			return err
		}
		if name == "" && level == 1 {
			d.invalidError = nil // An item's empty name takes precedence over its values' errors.
		}
		wasValid := d.invalidError == nil
		d.recordInvalid(CheckName(name))
		value, err := d.readValue(input, level)
		if err != nil || (wasValid && d.invalidError != nil) {
			d.invalidName = name // The outermost object assigns last.
		}
		d.attributes = append(d.attributes, Attribute{name, value})
		return err
	})
	attributes := New(d.attributes[start:]...)
	d.attributes = d.attributes[:start]
	return attributes, err
}

func (d *JSONDecoder) readValue(input *jx.Decoder, level int) (value Value, err error) {
	if level > MaxDepth {
		d.recordInvalid(newDepthError())
		return Value{}, input.Skip()
	}
	typeCount := 0
	if input.Next() == jx.Null {
		err = input.Null()
	} else {
		err = input.ObjBytes(func(input *jx.Decoder, key []byte) (err error) {
			dataType, known := ParseType(viewString(key))
			if !known || input.Next() == jx.Null {
				return input.Skip()
			}
			typeCount++
			value, err = d.readContent(input, dataType, level)
			return err
		})
	}
	switch {
	case typeCount == 0:
		d.recordInvalid(&ValidationError{"Supplied AttributeValue is empty, must contain exactly one of the supported datatypes"})
	case typeCount > 1:
		d.recordInvalid(&ValidationError{"Supplied AttributeValue has more than one datatypes set, must contain exactly one of the supported datatypes"})
	}
	return value, err
}

func (d *JSONDecoder) readContent(input *jx.Decoder, dataType Type, level int) (Value, error) {
	switch dataType {
	case TypeString, TypeNumber, TypeBinary:
		return d.readScalar(input, dataType)
	case TypeBool:
		value, err := input.Bool()
		return Bool(value), err
	case TypeNull:
		value, err := input.Bool()
		if !value {
			d.recordInvalid(&ValidationError{InvalidParameterPrefix + "Null attribute value types must have the value of true"})
		}
		return Null(), err
	case TypeMap:
		entries, err := d.readAttributes(input, level+1)
		return Map(entries), err
	}
	return d.readArray(input, dataType, level)
}

func (d *JSONDecoder) readScalar(input *jx.Decoder, dataType Type) (Value, error) {
	text, err := input.StrBytes()
	if err != nil {
		return Value{}, SerializationErrorf("A value of type %v must be a JSON string: %v", dataType, err)
	}
	var buffer [64]byte
	switch dataType {
	case TypeNumber:
		if d.isParameter {
			d.recordInvalid(CheckNumberLiteral(viewString(text)))
		}
		payload, err := appendParsedNumber(buffer[:0], viewString(text))
		d.recordInvalid(err)
		return Value{d.copyToArena(payload), dataType}, nil
	case TypeBinary:
		payload, err := base64.StdEncoding.AppendDecode(buffer[:0], text)
		if err != nil {
			return Value{}, &SerializationError{"A binary value is not valid Base64: " + err.Error()}
		}
		return Value{d.copyToArena(payload), dataType}, nil
	}
	payload, err := d.copyText(text)
	return String(payload), err
}

// readArray reads a list or a set.
func (d *JSONDecoder) readArray(input *jx.Decoder, dataType Type, level int) (Value, error) {
	start := len(d.elements)
	err := input.Arr(func(input *jx.Decoder) (err error) {
		if !d.admitEntry() {
			return input.Skip()
		}
		var element Value
		if dataType == TypeList {
			element, err = d.readValue(input, level+1)
		} else {
			element, err = d.readScalar(input, dataType.MemberType())
		}
		d.elements = append(d.elements, element)
		return err
	})
	elements := d.elements[start:]
	d.elements = d.elements[:start]
	if err != nil || d.invalidError != nil {
		return Value{}, err
	}
	if dataType == TypeList {
		return List(elements...), nil
	}
	set, err := NewSet(dataType, elements...)
	d.recordInvalid(err)
	return set, nil
}
