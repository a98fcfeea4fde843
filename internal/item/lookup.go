package item

import (
	"slices"
	"unicode/utf16"
	"unsafe"
)

// Address identifies a Value's memory. Values with one address are equal, and
// an address is hashed in constant time, however large its value is.
type Address struct {
	data     *byte
	length   int
	dataType Type
}

// GetAddress returns the address of v.
func (v Value) GetAddress() Address {
	return Address{unsafe.StringData(v.payload), len(v.payload), v.dataType}
}

const (
	// A Lookup indexes nothing until it has walked maxUnindexedBytes, so that
	// ordinary expressions on ordinary items allocate nothing.
	maxUnindexedBytes = 4096
	// A payload of at most minIndexedBytes is walked as fast as its index is found.
	minIndexedBytes = 32
	// maxWalkCount is about the number of walks that building an index costs.
	maxWalkCount = 4
)

// Lookup answers many questions about the values of one item. A collection is
// stored as a sequence, so one question takes time linear in its size. A Lookup
// indexes the collections that are asked about repeatedly, which makes the total
// time linear in the item's size plus the number of questions.
//
// The zero Lookup is ready to use. It is not safe for concurrent use.
type Lookup struct {
	walkedBytes int
	indexes     map[Address]*valueIndex
}

// valueIndex holds what is known about one value. Each part is built when first needed.
type valueIndex struct {
	useCount  int
	elements  []Value
	entries   Item
	members   map[Value]struct{}
	length    int
	hasLength bool
}

// findIndex counts one use of v, and returns nil if v should be walked.
func (l *Lookup) findIndex(v Value) *valueIndex {
	l.walkedBytes += len(v.payload)
	if l.walkedBytes <= maxUnindexedBytes || len(v.payload) <= minIndexedBytes {
		return nil
	}
	index := l.indexes[v.GetAddress()]
	if index == nil {
		if l.indexes == nil {
			l.indexes = map[Address]*valueIndex{}
		}
		index = new(valueIndex)
		l.indexes[v.GetAddress()] = index
	}
	index.useCount++
	if index.useCount <= maxWalkCount {
		return nil
	}
	return index
}

// GetElement is v.GetElement(position).
func (l *Lookup) GetElement(v Value, position int) Value {
	index := l.findIndex(v)
	if index == nil || v.dataType != TypeList {
		return v.GetElement(position)
	}
	if index.elements == nil {
		index.elements = slices.AppendSeq(make([]Value, 0, v.Len()), v.Elements())
	}
	if position >= len(index.elements) {
		return Value{}
	}
	return index.elements[position]
}

// GetEntry is v.GetEntry(name).
func (l *Lookup) GetEntry(v Value, name string) Value {
	index := l.findIndex(v)
	if index == nil {
		return v.GetEntry(name)
	}
	if index.entries == nil {
		index.entries = slices.Collect(v.Entries())
	}
	value, _ := index.entries.Get(name)
	return value
}

// HasElement reports whether v is a list or a set that holds element.
func (l *Lookup) HasElement(v, element Value) bool {
	index := l.findIndex(v)
	if index == nil || len(element.payload) > len(v.payload) {
		return len(element.payload) <= len(v.payload) && v.hasElement(element)
	}
	if index.members == nil {
		index.members = map[Value]struct{}{}
		for member := range v.Elements() {
			index.members[member] = struct{}{}
		}
	}
	_, found := index.members[element]
	return found
}

func (v Value) hasElement(element Value) bool {
	for candidate := range v.Elements() {
		if candidate == element {
			return true
		}
	}
	return false
}

// GetLength returns the UTF-16 code units of an S value, the bytes of a B value,
// and v.Len() for any other.
func (l *Lookup) GetLength(v Value) int {
	index := l.findIndex(v)
	if index == nil {
		return v.measureLength()
	}
	if !index.hasLength {
		index.length, index.hasLength = v.measureLength(), true
	}
	return index.length
}

func (v Value) measureLength() (length int) {
	switch v.dataType {
	case TypeString:
		for _, character := range v.payload {
			length += utf16.RuneLen(character)
		}
		return length
	case TypeBinary:
		return len(v.payload)
	}
	return v.Len()
}
