package wire

import (
	"encoding/binary"
	"errors"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// ErrMalformed means that a binary message is truncated or has trailing bytes.
var ErrMalformed = errors.New("wire: malformed message")

type integer interface {
	~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

func appendUint[T integer](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

func appendBytes[T ~[]byte | ~string](buffer []byte, value T) []byte {
	return append(appendUint(buffer, len(value)), value...)
}

func appendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

func appendUints[T integer](buffer []byte, values []T) []byte {
	buffer = appendUint(buffer, len(values))
	for _, value := range values {
		buffer = appendUint(buffer, value)
	}
	return buffer
}

// decoder reads fields in order. After a failure every read returns a zero value.
type decoder struct {
	input     []byte
	hasFailed bool
}

func (d *decoder) fail() { d.input, d.hasFailed = nil, true }

func (d *decoder) hasMore() bool { return len(d.input) > 0 }

func (d *decoder) finish() error {
	if d.hasFailed || d.hasMore() {
		return ErrMalformed
	}
	return nil
}

func (d *decoder) readUint() uint64 {
	value, size := binary.Uvarint(d.input)
	if size <= 0 {
		d.fail()
		return 0
	}
	d.input = d.input[size:]
	return value
}

func (d *decoder) readVersion() kv.Version { return kv.Version(d.readUint()) }

func (d *decoder) readBool() bool { return d.readUint() != 0 }

// readCount reads the length of a list whose elements take at least one byte each.
func (d *decoder) readCount() int {
	count := d.readUint()
	if count > uint64(len(d.input)) {
		d.fail()
		return 0
	}
	return int(count)
}

func (d *decoder) readBytes() []byte {
	size := d.readCount()
	value := d.input[:size:size]
	d.input = d.input[size:]
	return value
}

func readUints[T integer](d *decoder) []T {
	values := make([]T, d.readCount())
	for i := range values {
		values[i] = T(d.readUint())
	}
	return values
}

// Bitmap is a set of small integers. Its zero value is empty.
type Bitmap []byte

// Add inserts index into b.
func (b *Bitmap) Add(index int) {
	if missing := index/8 + 1 - len(*b); missing > 0 {
		*b = append(*b, make([]byte, missing)...)
	}
	(*b)[index/8] |= 1 << (index % 8)
}

// Contains reports whether index is in b.
func (b Bitmap) Contains(index int) bool {
	return index/8 < len(b) && b[index/8]&(1<<(index%8)) != 0
}
