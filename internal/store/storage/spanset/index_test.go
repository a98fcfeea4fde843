package spanset

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
)

func TestIndexMatchesItsSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	newKey := func() []byte { return []byte{byte(random.IntN(8)), byte(random.IntN(4))}[:random.IntN(3)] }
	var index *Index
	for range 300 {
		set := Set{}.AddRanges([]kv.Range{{Begin: newKey(), End: newKey()}, {Begin: newKey(), End: newKey()}})
		index = RefreshIndex(index, set)
		if RefreshIndex(index, set) != index {
			t.Fatalf("the index of %x was built again", set)
		}
		for range 50 {
			keys := kv.Range{Begin: newKey(), End: [][]byte{nil, newKey()}[random.IntN(2)]}
			if actual, expected := index.ContainsRange(keys), set.ContainsRange(keys); actual != expected {
				t.Fatalf("ContainsRange(%x) of %x is %t, expected %t", keys, set, actual, expected)
			}
			for _, mutation := range []kv.Mutation{kv.Clear(keys.Begin), kv.ClearRange(keys)} {
				actual, expected := index.AppendClipped(nil, &mutation), set.AppendClipped(nil, &mutation)
				if !reflect.DeepEqual(actual, expected) {
					t.Fatalf("%v clipped to %x is %v, expected %v", mutation, set, actual, expected)
				}
			}
		}
	}
}
