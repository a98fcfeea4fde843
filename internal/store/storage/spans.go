package storage

import (
	"bytes"
	"slices"
	"sort"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// spanSet is an immutable set of keys, as sorted, non-empty ranges that neither
// overlap nor touch.
type spanSet []kv.Range

// searchKey returns the index of the first span that ends above key.
func (s spanSet) searchKey(key []byte) int {
	return sort.Search(len(s), func(i int) bool { return bytes.Compare(s[i].End, key) > 0 })
}

// findKey returns searchKey(key), and whether that span contains key.
func (s spanSet) findKey(key []byte) (index int, isFound bool) {
	index = s.searchKey(key)
	return index, index < len(s) && bytes.Compare(s[index].Begin, key) <= 0
}

func (s spanSet) containsKey(key []byte) bool {
	_, isFound := s.findKey(key)
	return isFound
}

// containsRange reports whether s holds all of r, or r.Begin if r.End is nil.
func (s spanSet) containsRange(r kv.Range) bool {
	index, isFound := s.findKey(r.Begin)
	return isFound && bytes.Compare(r.End, s[index].End) <= 0
}

// getOverlapping returns the spans that share a key with r, unclipped.
func (s spanSet) getOverlapping(r kv.Range) spanSet {
	if r.IsEmpty() {
		return nil
	}
	s = s[s.searchKey(r.Begin):]
	return s[:sort.Search(len(s), func(i int) bool { return bytes.Compare(s[i].Begin, r.End) >= 0 })]
}

// appendUncovered appends to parts the parts of r that are outside s.
func (s spanSet) appendUncovered(parts []kv.Range, r kv.Range) []kv.Range {
	for _, span := range s.getOverlapping(r) {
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

func (s spanSet) subtractSpans(other spanSet) spanSet {
	var difference spanSet
	for _, span := range s {
		difference = other.appendUncovered(difference, span)
	}
	return difference
}

// addRanges returns the union of s and ranges, which may be in any order.
func (s spanSet) addRanges(ranges []kv.Range) spanSet {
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

// appendClipped appends to mutations the effect of mutation on the keys in s.
func (s spanSet) appendClipped(mutations []kv.Mutation, mutation *kv.Mutation) []kv.Mutation {
	if mutation.Kind == kv.KindClearRange {
		cleared := kv.Range{Begin: mutation.Key, End: mutation.Value}
		for _, span := range s.getOverlapping(cleared) {
			mutations = append(mutations, kv.ClearRange(span.Intersect(cleared)))
		}
	} else if s.containsKey(mutation.Key) {
		mutations = append(mutations, *mutation)
	}
	return mutations
}
