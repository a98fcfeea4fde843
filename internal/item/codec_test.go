package item

import (
	"bytes"
	"errors"
	"testing"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
)

// The bytes are stored, so a change here is a change of the disk format.
func TestBinaryFormatIsStable(t *testing.T) {
	it := mustDecodeJSON(t, `{"a":{"S":"hi"},"b":{"N":"1.5"},"c":{"N":"-1"},"d":{"L":[{"BOOL":true}]}}`)
	const expected = "\x04" + "\x01a\x04hi" + "\x01b\x0d\xc1\x03\x64" + "\x01c\x09\x3e\xfd" + "\x01d\x9b\x01\x53\x01"
	if actual := Append(nil, it); string(actual) != expected {
		t.Fatalf("encoding %x, expected %x", actual, expected)
	}
}

func TestCodecRoundTrip(t *testing.T) {
	random := newRandom()
	for range 2000 {
		expected := generateItem(t, random, 3)
		encoded := Append(nil, expected)
		if len(encoded) != expected.EncodedSize() {
			t.Fatalf("EncodedSize = %d, expected %d", expected.EncodedSize(), len(encoded))
		}
		actual, rest, err := DecodePrefix(append(encoded, "suffix"...))
		if err != nil || actual == nil || !actual.Equal(expected) || string(rest) != "suffix" {
			t.Fatalf("%s: decoded %v, rest %q, error %v", AppendJSON(nil, expected), actual, rest, err)
		}
		if _, err := Decode(encoded[:random.IntN(len(encoded))]); !errors.Is(err, corruption.ErrCorrupt) {
			t.Fatalf("truncation of %x: error %v", encoded, err)
		}
		if value, rest, err := DecodeValue(AppendValue(nil, Map(expected))); err != nil || len(rest) > 0 || value != Map(expected) {
			t.Fatalf("%s as a value: rest %q, error %v", AppendJSON(nil, expected), rest, err)
		}
	}
}

func TestDecodeRejectsNonCanonicalInput(t *testing.T) {
	for name, encoded := range map[string]string{
		"trailing byte":          "\x00\x00",
		"excessive count":        "\xff\xff\xff\xff\x0f",
		"padded uvarint":         "\x80\x00",
		"unsorted names":         "\x02\x01b\x00\x01a\x00",
		"duplicate name":         "\x02\x01a\x00\x01a\x00",
		"missing type":           "\x01\x01a\x03",
		"unknown type":           "\x01\x01a\x3f",
		"string in long header":  "\x01\x01a\x07",
		"number with zero pair":  "\x01\x01a\x0d\xc1\x03\x00",
		"empty set":              "\x01\x01a\x23",
		"duplicate set member":   "\x01\x01a\xa3\x01\x00\x00",
		"wrong set member type":  "\x01\x01a\x67\x00",
		"truncated list element": "\x01\x01a\x5b\x04",
	} {
		if _, err := Decode([]byte(encoded)); !errors.Is(err, corruption.ErrCorrupt) {
			t.Errorf("%s: error %v", name, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Append(nil, mustDecodeJSON(f, allTypesJSON)))
	f.Fuzz(func(t *testing.T, data []byte) {
		it, err := Decode(data)
		if err != nil {
			return
		}
		rebuilt := mustRebuildValue(t, Map(it))
		if rebuilt != Map(it) || !bytes.Equal(Append(nil, it), data) {
			t.Fatalf("Decode accepted the non-canonical input %x", data)
		}
	})
}

// mustRebuildValue constructs a value again from its parts.
func mustRebuildValue(t *testing.T, value Value) Value {
	var elements []Value
	for element := range value.Elements() {
		elements = append(elements, mustRebuildValue(t, element))
	}
	var entries []Attribute
	for entry := range value.Entries() {
		entries = append(entries, Attribute{entry.Name, mustRebuildValue(t, entry.Value)})
	}
	switch {
	case value.Type() == TypeNumber:
		return mustParseNumber(t, value.Text())
	case value.Type() == TypeList:
		return List(elements...)
	case value.Type() == TypeMap:
		return Map(New(entries...))
	case value.Type().IsSet():
		set, err := NewSet(value.Type(), elements...)
		if err != nil {
			t.Fatal(err)
		}
		return set
	}
	return value
}
