// Package spanset is an immutable set of keys, stored as key ranges.
package spanset

import (
	"bytes"
	"slices"
	"sort"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// Set is an immutable set of keys, as sorted, non-empty ranges that neither
// overlap nor touch.
type Set []kv.Range

// SearchKey returns the index of the first span that ends above key.
func (s Set) SearchKey(key []byte) int {
	return sort.Search(len(s), func(i int) bool { return bytes.Compare(s[i].End, key) > 0 })
}

// FindKey returns SearchKey(key), and whether that span contains key.
func (s Set) FindKey(key []byte) (index int, isFound bool) {
	index = s.SearchKey(key)
	return index, index < len(s) && bytes.Compare(s[index].Begin, key) <= 0
}

func (s Set) ContainsKey(key []byte) bool {
	_, isFound := s.FindKey(key)
	return isFound
}

// ContainsRange reports whether s holds all of r, or r.Begin if r.End is nil.
func (s Set) ContainsRange(r kv.Range) bool {
	index, isFound := s.FindKey(r.Begin)
	return isFound && bytes.Compare(r.End, s[index].End) <= 0
}

// GetOverlapping returns the spans that share a key with r, unclipped.
func (s Set) GetOverlapping(r kv.Range) Set {
	if r.IsEmpty() {
		return nil
	}
	s = s[s.SearchKey(r.Begin):]
	return s[:sort.Search(len(s), func(i int) bool { return bytes.Compare(s[i].Begin, r.End) >= 0 })]
}

// AppendUncovered appends to parts the parts of r that are outside s.
func (s Set) AppendUncovered(parts []kv.Range, r kv.Range) []kv.Range {
	for _, span := range s.GetOverlapping(r) {
		if part := (kv.Range{Begin: r.Begin, End: span.Begin}); !part.IsEmpty() {
			parts = append(parts, part)
		}
		r.Begin = span.End
	}
	if !r.IsEmpty() {
		parts = append(parts, r)
	}
	return parts
}

func (s Set) SubtractSpans(other Set) Set {
	var difference Set
	for _, span := range s {
		difference = other.AppendUncovered(difference, span)
	}
	return difference
}

// Intersect returns the keys that are in both s and other.
func (s Set) Intersect(other Set) Set { return s.SubtractSpans(s.SubtractSpans(other)) }

// AddRanges returns the union of s and ranges, which may be in any order.
func (s Set) AddRanges(ranges []kv.Range) Set {
	sorted := slices.Concat(s, ranges)
	slices.SortFunc(sorted, func(a, b kv.Range) int { return bytes.Compare(a.Begin, b.Begin) })
	union := sorted[:0]
	for _, span := range sorted {
		switch last := len(union) - 1; {
		case span.IsEmpty():
		case last < 0 || bytes.Compare(union[last].End, span.Begin) < 0:
			union = append(union, span)
		case bytes.Compare(union[last].End, span.End) < 0:
			union[last].End = span.End
		}
	}
	return union
}

// AppendClipped appends to mutations the effect of mutation on the keys in s.
func (s Set) AppendClipped(mutations []kv.Mutation, mutation *kv.Mutation) []kv.Mutation {
	if mutation.IsRangeWrite() {
		for _, span := range s.GetOverlapping(mutation.GetSpan()) {
			mutations = append(mutations, mutation.ClipTo(span))
		}
	} else if s.ContainsKey(mutation.Key) {
		mutations = append(mutations, *mutation)
	}
	return mutations
}
