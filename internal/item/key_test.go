package item

import (
	"bytes"
	"strings"
	"testing"
)

func checkKeyPair(t *testing.T, a, b Value) {
	t.Helper()
	keyA, keyB := AppendKey(nil, a), AppendKey(nil, b)
	expected, _ := Compare(a, b)
	if actual := bytes.Compare(keyA, keyB); actual != expected {
		t.Fatalf("%q and %q: keys compare %d, values %d", a.Text(), b.Text(), actual, expected)
	}
	if bytes.HasPrefix(keyA, keyB) != (a == b) {
		t.Fatalf("the key of %q is a prefix of the key of %q", b.Text(), a.Text())
	}
	if a.Type() != TypeNumber && bytes.HasPrefix(append(keyA, 1, 1), AppendKeyPrefix(nil, b)) != strings.HasPrefix(a.Text(), b.Text()) {
		t.Fatalf("AppendKeyPrefix(%q) disagrees with begins_with on %q", b.Text(), a.Text())
	}
	decoded, rest, err := DecodeKey(append(keyA, "\x00\xff"...), a.Type())
	if err != nil || decoded != a || string(rest) != "\x00\xff" {
		t.Fatalf("%q: decoded %q, rest %q, error %v", a.Text(), decoded.Text(), rest, err)
	}
}

func TestKeyOrderEqualsValueOrder(t *testing.T) {
	random := newRandom()
	for _, keyType := range []Type{TypeString, TypeNumber, TypeBinary} {
		for range 20_000 {
			checkKeyPair(t, generateValue(t, random, keyType, 0), generateValue(t, random, keyType, 0))
		}
	}
}

func FuzzKey(f *testing.F) {
	f.Add([]byte("a\x01\x01\x00"), []byte("a"))
	f.Add(AppendKey(nil, Int(-12345)), []byte{})
	f.Fuzz(func(t *testing.T, a, b []byte) {
		checkKeyPair(t, Binary(a), Binary(b))
		for _, keyType := range []Type{TypeNumber, TypeBinary} {
			value, rest, err := DecodeKey(a, keyType)
			if err == nil && !bytes.Equal(append(AppendKey(nil, mustRebuildValue(t, value)), rest...), a) {
				t.Fatalf("DecodeKey accepted the non-canonical %s key %x", keyType, a)
			}
		}
	})
}
