package wire

import (
	"bytes"
	"fmt"
	"iter"
)

// Decoder is a cursor over a JSON document that does not allocate. Returned
// slices alias the document. After the first syntax error every read returns
// nothing and Err returns the error.
type Decoder struct {
	data   []byte
	offset int
	err    error
}

// NewDecoder returns a Decoder at the start of data.
func NewDecoder(data []byte) *Decoder { return &Decoder{data: data} }

// Err returns the first syntax error.
func (d *Decoder) Err() error { return d.err }

func (d *Decoder) setError(expected string) {
	if d.err == nil {
		d.err = fmt.Errorf("malformed JSON response: expected %s at offset %d", expected, d.offset)
	}
	d.offset = len(d.data)
}

// peekByte skips whitespace and returns the next byte, or 0 at the end.
func (d *Decoder) peekByte() byte {
	for ; d.offset < len(d.data); d.offset++ {
		if next := d.data[d.offset]; next > ' ' {
			return next
		}
	}
	return 0
}

func (d *Decoder) expectByte(expected byte) {
	if d.peekByte() != expected {
		d.setError(string(rune(expected)))
		return
	}
	d.offset++
}

// advanceToEntry moves to the next entry of an object or array, or past its closing delimiter.
func (d *Decoder) advanceToEntry(closing byte) bool {
	switch d.peekByte() {
	case closing:
		d.offset++
		return false
	case ',':
		d.offset++
	case 0:
		d.setError(string(rune(closing)))
		return false
	}
	return true
}

// ReadString returns a string without its quotes. Escape sequences stay as they are.
func (d *Decoder) ReadString() []byte {
	d.expectByte('"')
	for start := d.offset; ; {
		length := bytes.IndexByte(d.data[d.offset:], '"')
		if length < 0 {
			d.setError("a closing quote")
			return nil
		}
		end := d.offset + length
		d.offset = end + 1
		backslashCount := 0
		for d.data[end-1-backslashCount] == '\\' {
			backslashCount++
		}
		if backslashCount%2 == 0 {
			return d.data[start:end]
		}
	}
}

// Members iterates over the member names of an object. The loop body must read or skip each value.
func (d *Decoder) Members() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for d.expectByte('{'); d.advanceToEntry('}'); {
			name := d.ReadString()
			d.expectByte(':')
			if !yield(name) {
				return
			}
		}
	}
}

// Elements iterates over the indexes of an array. The loop body must read or skip each value.
func (d *Decoder) Elements() iter.Seq[int] {
	return func(yield func(int) bool) {
		d.expectByte('[')
		for index := 0; d.advanceToEntry(']') && yield(index); {
			index++
		}
	}
}

// FindMember enters an object and stops at the value of the named member, if there is one.
func (d *Decoder) FindMember(name string) bool {
	for member := range d.Members() {
		if string(member) == name {
			return true
		}
		d.SkipValue()
	}
	return false
}

// SkipValue moves past one value and returns its text.
func (d *Decoder) SkipValue() []byte {
	first := d.peekByte()
	start := d.offset
	switch first {
	case '"':
		d.ReadString()
	case '{':
		for d.offset++; d.advanceToEntry('}'); d.SkipValue() {
			d.ReadString()
			d.expectByte(':')
		}
	case '[':
		for d.offset++; d.advanceToEntry(']'); {
			d.SkipValue()
		}
	default:
		if length := bytes.IndexAny(d.data[start:], ",]}"); length > 0 {
			d.offset += length
		} else {
			d.setError("a value")
		}
	}
	return d.data[start:d.offset]
}
