package wire

import (
	"cmp"
	"encoding/binary"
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
		corrections[i] = d.readCorrection()
	}
	return corrections
}

func (d *decoder) readCorrection() Correction {
	return Correction{int(d.readUint()), uint16(d.readUint()), d.readBytes()}
}

func appendAdds(buffer []byte, adds []kv.Add) []byte {
	buffer = appendUint(buffer, len(adds))
	for i := range adds {
		add := &adds[i]
		buffer = appendBytes(appendBool(appendUint(buffer, add.ReadIndex), add.RequiresShape), add.Fields)
		buffer = binary.LittleEndian.AppendUint64(buffer, add.Shape)
	}
	return buffer
}

// addBuffer allocates the adds of a batch in blocks of at least blockLength.
type addBuffer struct {
	free        []kv.Add
	blockLength int
}

// takeAdds returns count zero adds, or nil if count is 0.
func (b *addBuffer) takeAdds(count int) []kv.Add {
	if count == 0 {
		return nil
	}
	if len(b.free) < count {
		b.free = make([]kv.Add, max(count, b.blockLength))
	}
	adds := b.free[:count:count]
	b.free = b.free[count:]
	return adds
}

func (d *decoder) readAdds(buffer *addBuffer) []kv.Add {
	const shapeSize = 8
	adds := buffer.takeAdds(d.readCount())
	for i := range adds {
		add := &adds[i]
		add.ReadIndex, add.RequiresShape, add.Fields = int(d.readUint()), d.readBool(), d.readBytes()
		if !add.Fields.IsWellFormed() || len(d.input) < shapeSize {
			d.fail()
			return nil
		}
		add.Shape, d.input = binary.LittleEndian.Uint64(d.input), d.input[shapeSize:]
	}
	return adds
}
