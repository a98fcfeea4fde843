// Package digest compares multisets of any size in constant memory.
//
// A Digest is an invertible Bloom lookup table. It is linear, so the order of
// additions does not matter and the digests of several processes merge. When two
// multisets differ in up to about 150 elements, Compare also lists them.
// A Digest is not safe for concurrent use.
package digest

const (
	rowCount    = 3
	columnBits  = 7
	columnCount = 1 << columnBits
)

// Element is one version of an item.
type Element struct {
	ID   int64
	Hash uint64
}

// Cell holds wrapping sums over its elements, each times its multiplicity.
type Cell struct {
	Count    int64
	IDSum    int64
	HashSum  uint64
	Checksum uint64
}

// Digest is empty as a zero value. Its cells are exported for encoding.
type Digest struct {
	Cells [rowCount * columnCount]Cell
}

// Mix is a bijective hash function on 64-bit integers (SplitMix64).
func Mix(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func (e Element) computeChecksum() uint64 { return Mix(Mix(uint64(e.ID)) ^ e.Hash) }

func (c *Cell) addCell(other Cell, multiplicity int64) {
	c.Count += other.Count * multiplicity
	c.IDSum += other.IDSum * multiplicity
	c.HashSum += other.HashSum * uint64(multiplicity)
	c.Checksum += other.Checksum * uint64(multiplicity)
}

// Add adds multiplicity copies of element. A negative multiplicity removes copies.
func (d *Digest) Add(element Element, multiplicity int64) {
	checksum := element.computeChecksum()
	for row := range rowCount {
		column := int(checksum >> (64 - (row+1)*columnBits) % columnCount)
		d.Cells[row*columnCount+column].addCell(Cell{1, element.ID, element.Hash, checksum}, multiplicity)
	}
}

// Merge adds every element of other.
func (d *Digest) Merge(other *Digest) {
	for index := range d.Cells {
		d.Cells[index].addCell(other.Cells[index], 1)
	}
}

// Count returns the sum of all multiplicities.
func (d *Digest) Count() int64 {
	var total int64
	for _, cell := range d.Cells[:columnCount] {
		total += cell.Count
	}
	return total
}

// Difference is an element whose actual multiplicity exceeds the expected one by Excess.
type Difference struct {
	Element
	Excess int64
}

// Compare reports whether the multisets are equal, and lists as many of the
// differences as can be decoded.
func Compare(expected, actual *Digest) (differences []Difference, equal bool) {
	residual := *actual
	for index := range residual.Cells {
		residual.Cells[index].addCell(expected.Cells[index], -1)
	}
	if residual == (Digest{}) {
		return nil, true
	}
	for progress := true; progress; {
		progress = false
		for index := range residual.Cells {
			if difference, ok := residual.Cells[index].decodeElement(); ok {
				differences = append(differences, difference)
				residual.Add(difference.Element, -difference.Excess)
				progress = true
			}
		}
	}
	return differences, false
}

// decodeElement succeeds if the cell holds one distinct element and no sum has wrapped.
func (c Cell) decodeElement() (Difference, bool) {
	if c.Count == 0 {
		return Difference{}, false
	}
	element := Element{ID: c.IDSum / c.Count, Hash: uint64(int64(c.HashSum) / c.Count)}
	return Difference{element, c.Count}, element.computeChecksum()*uint64(c.Count) == c.Checksum
}
