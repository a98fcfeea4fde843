package spanset

import (
	"bytes"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/keyindex"
)

// Index is a Set with faster searches, for one that is searched for each key.
type Index struct {
	set Set
	// bounds has the Begin and the End of each span, so a key is in set if an odd count of them is at most the key.
	bounds keyindex.Index
}

// RefreshIndex returns previous, which may be nil, if it was built from set itself, and otherwise a new Index.
func RefreshIndex(previous *Index, set Set) *Index {
	if previous != nil && len(set) == len(previous.set) && (len(set) == 0 || &set[0] == &previous.set[0]) {
		return previous
	}
	bounds := make([][]byte, 0, 2*len(set))
	for _, span := range set {
		bounds = append(bounds, span.Begin, span.End)
	}
	return &Index{set, keyindex.New(bounds)}
}

// AppendClipped is that of the Set.
func (x *Index) AppendClipped(mutations []kv.Mutation, mutation *kv.Mutation) []kv.Mutation {
	if !mutation.IsRangeWrite() && x.ContainsRange(kv.Range{Begin: mutation.Key}) {
		return append(mutations, *mutation)
	}
	return x.set.AppendClipped(mutations, mutation)
}

// ContainsRange is that of the Set.
func (x *Index) ContainsRange(r kv.Range) bool {
	count := x.bounds.CountKeysUpTo(r.Begin)
	return count%2 == 1 && (r.End == nil || bytes.Compare(r.End, x.set[count/2].End) <= 0)
}
