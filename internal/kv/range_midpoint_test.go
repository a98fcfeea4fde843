package kv

import (
	"bytes"
	"testing"
)

func FuzzMidpointSeparatesTwoKeys(f *testing.F) {
	for _, pair := range [][2]string{{"a", "b"}, {"a", "a\x00"}, {"a", "a\x00\x00"}, {"a\xff\xff", "b"}, {"", "\x01"}, {"\xfe", "\xff\xff"}} {
		f.Add([]byte(pair[0]), []byte(pair[1]))
	}
	f.Fuzz(func(t *testing.T, low, high []byte) {
		if bytes.Compare(low, high) >= 0 {
			t.Skip()
		}
		if middle := FindMidpoint(low, high); bytes.Compare(low, middle) >= 0 || bytes.Compare(middle, high) > 0 {
			t.Errorf("FindMidpoint(%q, %q) is %q", low, high, middle)
		}
	})
}
