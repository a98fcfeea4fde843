package wire

import (
	"cmp"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// hasAddNumber is a flag in the kind byte of an encoded mutation.
const hasAddNumber = 0x40

// Correction is what storage appends to the mutations of one kv.Add.
type Correction struct {
	Position  int
	AddNumber uint16
	Suffix    []byte
}

// Corrections holds those of one batch, sorted by Position and AddNumber.
type Corrections []Correction

// Find returns the suffix for an Add of the transaction at position, or nil.
func (list Corrections) Find(position int, addNumber uint16) []byte {
	index, isFound := slices.BinarySearchFunc(list, position, func(c Correction, position int) int {
		return cmp.Or(cmp.Compare(c.Position, position), cmp.Compare(c.AddNumber, addNumber))
	})
	if !isFound {
		return nil
	}
	return list[index].Suffix
}

func appendCorrections(buffer []byte, corrections []Correction) []byte {
	buffer = appendUint(buffer, len(corrections))
	for _, c := range corrections {
		buffer = appendBytes(appendUint(appendUint(buffer, c.Position), c.AddNumber), c.Suffix)
	}
	return buffer
}

func (d *decoder) readCorrections() []Correction {
	count := d.readCount()
	if count == 0 {
		return nil
	}
	corrections := make([]Correction, count)
	for i := range corrections {
		corrections[i] = Correction{int(d.readUint()), uint16(d.readUint()), d.readBytes()}
	}
	return corrections
}

func appendAdds(buffer []byte, adds []kv.Add) []byte {
	buffer = appendUint(buffer, len(adds))
	for i := range adds {
		add := &adds[i]
		buffer = appendBytes(appendBytes(appendUint(buffer, add.ReadIndex), add.Shape), add.Constants)
		buffer = appendUint(buffer, len(add.Counters))
		for _, c := range add.Counters {
			buffer = appendUint(appendUint(appendUint(appendUint(buffer, c.Value), c.Delta), c.Min), c.Max)
		}
	}
	return buffer
}

// addBuffers allocates the adds and counters of a batch in blocks of at least blockLength.
type addBuffers struct {
	adds        []kv.Add
	counters    []kv.Counter
	blockLength int
}

// takeElements returns count zero elements from the start of buffer, or nil if count is 0.
func takeElements[T any](buffer *[]T, count, blockLength int) []T {
	if count == 0 {
		return nil
	}
	if len(*buffer) < count {
		*buffer = make([]T, max(count, blockLength))
	}
	elements := (*buffer)[:count:count]
	*buffer = (*buffer)[count:]
	return elements
}

func (d *decoder) readAdds(buffers *addBuffers) []kv.Add {
	adds := takeElements(&buffers.adds, d.readCount(), buffers.blockLength)
	for i := range adds {
		add := &adds[i]
		add.ReadIndex, add.Shape, add.Constants = int(d.readUint()), d.readBytes(), d.readBytes()
		add.Counters = takeElements(&buffers.counters, d.readCount(), buffers.blockLength)
		for j := range add.Counters {
			add.Counters[j] = kv.Counter{
				Value: int64(d.readUint()), Delta: int64(d.readUint()), Min: int64(d.readUint()), Max: int64(d.readUint()),
			}
		}
	}
	return adds
}
