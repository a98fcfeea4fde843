package item

import (
	"slices"
	"strings"
)

// Attribute is a named value of an item or a map.
type Attribute struct {
	Name  string
	Value Value
}

// Item is a list of present attributes in strictly ascending order of name.
// A nil Item is an item that does not exist.
type Item []Attribute

// New sorts attributes in place and returns them as a non-nil Item. Of
// attributes with the same name, the last is kept.
func New(attributes ...Attribute) Item {
	if len(attributes) == 0 {
		return Item{}
	}
	slices.SortStableFunc(attributes, func(a, b Attribute) int { return strings.Compare(a.Name, b.Name) })
	last := 0
	for _, attribute := range attributes[1:] {
		if attribute.Name != attributes[last].Name {
			last++
		}
		attributes[last] = attribute
	}
	return attributes[:last+1]
}

func (it Item) searchName(name string) (index int, found bool) {
	return slices.BinarySearchFunc(it, name, func(a Attribute, name string) int { return strings.Compare(a.Name, name) })
}

// linearSearchLimit is the largest item that Index scans: testing names for
// equality mostly compares lengths, which is cheaper than ordering them.
const linearSearchLimit = 32

// Index returns the index of the named attribute, or -1.
func (it Item) Index(name string) int {
	if len(it) <= linearSearchLimit {
		for i := range it {
			if it[i].Name == name {
				return i
			}
		}
	} else if index, found := it.searchName(name); found {
		return index
	}
	return -1
}

// Get returns the named attribute's value, or the zero Value and false.
func (it Item) Get(name string) (Value, bool) {
	if index := it.Index(name); index >= 0 {
		return it[index].Value, true
	}
	return Value{}, false
}

// With returns a copy of the item in which name has the given value.
func (it Item) With(name string, value Value) Item {
	start, found := it.searchName(name)
	end := start
	if found {
		end++
	}
	return slices.Concat(it[:start], Item{{name, value}}, it[end:])
}

// Without returns the item without the named attribute.
func (it Item) Without(name string) Item {
	index, found := it.searchName(name)
	if !found {
		return it
	}
	return slices.Delete(slices.Clone(it), index, index+1)
}

// Equal reports whether both items have the same attributes and values.
func (it Item) Equal(other Item) bool { return slices.Equal(it, other) }
