package wire

import "github.com/beacon-ledger/lamina/internal/store/keyindex"

// RangeFinder is a faster Topology.FindRange for a caller that routes many keys.
// Its zero value is ready. It is not safe for concurrent use.
type RangeFinder struct {
	topology *Topology
	begins   keyindex.Index
}

// FindRange returns topology.FindRange(key). It indexes topology unless the previous call had the same.
func (f *RangeFinder) FindRange(topology *Topology, key []byte) int {
	if topology != f.topology {
		begins := make([][]byte, len(topology.Ranges))
		for i := range topology.Ranges {
			begins[i] = topology.Ranges[i].Begin
		}
		f.topology, f.begins = topology, keyindex.New(begins)
	}
	return f.begins.CountKeysUpTo(key) - 1
}
