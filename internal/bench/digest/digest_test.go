package digest

import (
	"cmp"
	"slices"
	"testing"
)

func newElement(id int64) Element { return Element{id, Mix(uint64(id) + 7)} }

func newRangeDigest(start, end int64) *Digest {
	var digest Digest
	for id := start; id < end; id++ {
		digest.Add(newElement(id), 1)
	}
	return &digest
}

func TestMergeIgnoresOrder(t *testing.T) {
	merged := newRangeDigest(400, 1000)
	merged.Merge(newRangeDigest(0, 400))
	if _, equal := Compare(newRangeDigest(0, 1000), merged); !equal || merged.Count() != 1000 {
		t.Errorf("equal is %t and count is %d, expected true and 1000", equal, merged.Count())
	}
}

func TestCompareListsDifferences(t *testing.T) {
	expected := []Difference{{newElement(5), -1}, {newElement(6), 1}, {Element{ID: 7}, 1999}, {Element{ID: 29_999_999}, -1999}}
	corrupted := newRangeDigest(0, 100_000)
	for _, difference := range expected {
		corrupted.Add(difference.Element, difference.Excess)
	}
	actual, equal := Compare(newRangeDigest(0, 100_000), corrupted)
	slices.SortFunc(actual, func(a, b Difference) int { return cmp.Compare(a.ID, b.ID) })
	if equal || !slices.Equal(actual, expected) {
		t.Errorf("equal is %t and differences are %v, expected %v", equal, actual, expected)
	}
}

func TestCompareDetectsMoreDifferencesThanItCanList(t *testing.T) {
	if _, equal := Compare(newRangeDigest(0, 5000), newRangeDigest(5000, 10_000)); equal {
		t.Error("disjoint sets of the same size compare equal")
	}
}
