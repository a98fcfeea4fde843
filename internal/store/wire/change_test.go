package wire

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

// applyNaively applies one split or merge to a copy of ranges.
func applyNaively(ranges []KeyRange, change Change) []KeyRange {
	ranges = slices.Clone(ranges)
	key := slices.Concat(change.Split, change.Merge)
	index, isBoundary := slices.BinarySearchFunc(ranges, key, func(r KeyRange, key []byte) int { return bytes.Compare(r.Begin, key) })
	switch {
	case change.Split != nil && !isBoundary && key[0] < 0xFE:
		upper := ranges[index-1]
		upper.Begin = key
		return slices.Insert(ranges, index, upper)
	case change.Merge != nil && isBoundary && slices.Equal(ranges[index-1].Replicas, ranges[index].Replicas):
		ranges[index-1].AssignedEpoch = max(ranges[index-1].AssignedEpoch, ranges[index].AssignedEpoch)
		return slices.Delete(ranges, index, index+1)
	}
	return ranges
}

func TestRunsOfSplitsAndMergesMatchSingleChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	topology := new(Topology).Apply([]Change{{Initialize: 1}})
	for range 500 {
		assigned := topology.Ranges[random.IntN(len(topology.Ranges))].Begin
		topology = topology.Apply([]Change{{Assign: &KeyRange{Begin: assigned, Replicas: []NodeID{NodeID(1 + random.IntN(2))}}}})
		original, expected := slices.Clone(topology.Ranges), topology.Ranges
		changes := make([]Change, 1+random.IntN(20))
		for i := range changes {
			key := []byte{byte(0xE0 + random.IntN(32))}
			changes[i] = []Change{{Split: key}, {Merge: key}}[random.IntN(2)]
			expected = applyNaively(expected, changes[i])
		}
		next := topology.Apply(changes)
		if !reflect.DeepEqual(next.Ranges, expected) || !reflect.DeepEqual(topology.Ranges, original) {
			t.Fatalf("%v after %v gave %v, expected %v and an unchanged original", original, changes, next.Ranges, expected)
		}
		topology = next
	}
}

func newRandomSplits(random *rand.Rand, count int) []Change {
	changes := make([]Change, count)
	for i := range changes {
		changes[i].Split = binary.BigEndian.AppendUint64(nil, random.Uint64()>>1)
	}
	return changes
}

func BenchmarkApply2700Splits(b *testing.B) {
	for _, rangeCount := range []int{2700, 55_000} {
		b.Run(fmt.Sprintf("ranges=%d", rangeCount), func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 1))
			topology := new(Topology).Apply([]Change{{Initialize: 3}}).Apply(newRandomSplits(random, rangeCount))
			splits := newRandomSplits(random, 2700)
			for b.Loop() {
				topology.Apply(splits)
			}
		})
	}
}
