package wire

import (
	"fmt"
	"iter"

	"github.com/go-faster/jx"
)

// Decoder is a cursor over a JSON document that keeps its first syntax error, so that
// callers check once. After that error every read returns nothing. Returned slices may
// alias the document.
type Decoder struct {
	input jx.Decoder
	err   error
}

// NewDecoder returns a Decoder at the start of data.
func NewDecoder(data []byte) *Decoder {
	d := &Decoder{}
	d.input.ResetBytes(data)
	return d
}

// Err returns the first syntax error.
func (d *Decoder) Err() error { return d.err }

func (d *Decoder) recordError(err error) {
	if err != nil && d.err == nil {
		d.err = fmt.Errorf("malformed JSON response: %w", err)
		d.input.ResetBytes(nil)
	}
}

// ReadString returns the content of a string.
func (d *Decoder) ReadString() []byte {
	text, err := d.input.StrBytes()
	d.recordError(err)
	return text
}

// Members iterates over the member names of an object. The loop body must read or skip each value.
func (d *Decoder) Members() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		members, err := d.input.ObjIter()
		d.recordError(err)
		for d.err == nil && members.Next() {
			if !yield(members.Key()) {
				return
			}
		}
		d.recordError(members.Err())
	}
}

// Elements iterates over the indexes of an array. The loop body must read or skip each value.
func (d *Decoder) Elements() iter.Seq[int] {
	return func(yield func(int) bool) {
		elements, err := d.input.ArrIter()
		d.recordError(err)
		for index := 0; d.err == nil && elements.Next(); index++ {
			if !yield(index) {
				return
			}
		}
		d.recordError(elements.Err())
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
	d.input.Next() // skips leading whitespace
	text, err := d.input.Raw()
	d.recordError(err)
	return text
}
