package item

import (
	"iter"
	"slices"
	"strings"
)

// List returns an L value.
func List(elements ...Value) Value {
	capacity := 0
	for _, element := range elements {
		capacity += element.EncodedSize()
	}
	payload := make([]byte, 0, capacity)
	for _, element := range elements {
		payload = AppendValue(payload, element)
	}
	return Value{viewString(payload), TypeList}
}

// Map returns an M value.
func Map(entries Item) Value {
	return Value{viewString(appendAttributes(make([]byte, 0, entries.EncodedSize()), entries)), TypeMap}
}

// NewSet returns a value of setType. Each member must have setType's member
// type. An empty set or a duplicate member is a *ValidationError.
func NewSet(setType Type, members ...Value) (Value, error) {
	if len(members) == 0 {
		return Value{}, newEmptySetError(setType)
	}
	sorted := slices.Clone(members)
	slices.SortFunc(sorted, comparePayloads)
	if len(slices.Compact(sorted)) < len(members) {
		return Value{}, newDuplicateMemberError(setType, members)
	}
	return encodeSet(setType, sorted), nil
}

func comparePayloads(a, b Value) int { return strings.Compare(a.payload, b.payload) }

func newEmptySetError(setType Type) error {
	switch setType {
	case TypeStringSet:
		return &ValidationError{InvalidParameterPrefix + "An string set  may not be empty"}
	case TypeNumberSet:
		return &ValidationError{InvalidParameterPrefix + "An number set  may not be empty"}
	}
	return &ValidationError{InvalidParameterPrefix + "Binary sets should not be empty"}
}

// newDuplicateMemberError lists members as DynamoDB does: sorted up to the first
// duplicate, and in the request's order from there.
func newDuplicateMemberError(setType Type, members []Value) error {
	const maxListedMembers = 100
	if setType == TypeNumberSet || len(members) > maxListedMembers {
		return &ValidationError{InvalidParameterPrefix + "Input collection contains duplicates."}
	}
	distinctCount := 1
	for !slices.Contains(members[:distinctCount], members[distinctCount]) {
		distinctCount++
	}
	members = slices.Clone(members)
	slices.SortFunc(members[:distinctCount], comparePayloads)
	texts := make([]string, len(members))
	for i, member := range members {
		texts[i] = string(appendContentJSON(nil, member))
	}
	if setType == TypeBinarySet {
		return ValidationErrorf(InvalidParameterPrefix+"Input collection [%s]of type BS contains duplicates.", strings.Join(texts, ","))
	}
	return ValidationErrorf(InvalidParameterPrefix+"Input collection [%s] contains duplicates.", strings.Join(texts, ", "))
}

// encodeSet encodes sorted, distinct members. No members give the zero Value.
func encodeSet(setType Type, members []Value) Value {
	if len(members) == 0 {
		return Value{}
	}
	return Value{List(members...).payload, setType}
}

// Elements iterates over a list's elements, or a set's members in ascending
// order. Other types have no elements.
func (v Value) Elements() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		if v.dataType != TypeList && !v.dataType.IsSet() {
			return
		}
		for input := (reader{rest: v.payload}); input.rest != ""; {
			if !yield(input.readValue()) {
				return
			}
		}
	}
}

// Entries iterates over a map's entries in ascending order of name. Other types
// have no entries.
func (v Value) Entries() iter.Seq[Attribute] {
	return func(yield func(Attribute) bool) {
		if v.dataType != TypeMap {
			return
		}
		for input := (reader{rest: v.payload}); input.rest != ""; {
			if !yield(Attribute{input.readName(), input.readValue()}) {
				return
			}
		}
	}
}

// Len returns the number of elements, members or entries of a collection.
func (v Value) Len() int {
	count := 0
	for range v.Elements() {
		count++
	}
	for range v.Entries() {
		count++
	}
	return count
}

// GetElement returns a list's element, or the zero Value if v is not a list or
// index is out of range. It takes time linear in index.
func (v Value) GetElement(index int) Value {
	if v.dataType != TypeList {
		return Value{}
	}
	for element := range v.Elements() {
		if index == 0 {
			return element
		}
		index--
	}
	return Value{}
}

// GetEntry returns a map's entry, or the zero Value if v is not a map or has no
// such entry.
func (v Value) GetEntry(name string) Value {
	for entry := range v.Entries() {
		if entry.Name == name {
			return entry.Value
		}
	}
	return Value{}
}

// UnionSets returns the members of either set. Both must have the same type.
func UnionSets(a, b Value) Value {
	members := slices.AppendSeq(slices.Collect(a.Elements()), b.Elements())
	slices.SortFunc(members, comparePayloads)
	return encodeSet(a.dataType, slices.Compact(members))
}

// SubtractSets returns the members of a that are not in b, or the zero Value if
// there are none. Both sets must have the same type.
func SubtractSets(a, b Value) Value {
	removed := slices.Collect(b.Elements())
	return encodeSet(a.dataType, slices.DeleteFunc(slices.Collect(a.Elements()), func(member Value) bool {
		_, found := slices.BinarySearchFunc(removed, member, comparePayloads)
		return found
	}))
}

// ConcatLists returns the elements of all lists, in order.
func ConcatLists(lists ...Value) Value {
	payloads := make([]string, len(lists))
	for i, list := range lists {
		payloads[i] = list.payload
	}
	return Value{strings.Join(payloads, ""), TypeList}
}
