package storage

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestSourceIsNearAndStaysWithItsRange(t *testing.T) {
	const first, second, remote wire.NodeID = 1, 2, 3
	topology := (&wire.Topology{}).Apply([]wire.Change{
		{Initialize: 3},
		{PutNode: &wire.Node{ID: first, Address: "first", Region: "near", Zone: "a"}},
		{PutNode: &wire.Node{ID: second, Address: "second", Region: "near", Zone: "b"}},
		{PutNode: &wire.Node{ID: remote, Address: "remote", Region: "far", Zone: "c"}},
	})
	for name, test := range map[string]struct {
		firstPageCount, secondPageCount int
		previous, expected              wire.NodeID
		failed                          []string
	}{
		"the less busy source":                   {2, 1, 0, second, nil},
		"the previous source":                    {2, 1, first, first, nil},
		"a much less busy source":                {3, 1, first, second, nil},
		"no source while the previous is busy":   {maxPagesPerSource, maxPagesPerSource - 1, first, 0, nil},
		"no remote source while others are busy": {maxPagesPerSource, maxPagesPerSource, 0, 0, nil},
		"a remote source after failures":         {0, 0, first, remote, []string{"first", "second"}},
		"a failed source while the best is busy": {maxPagesPerSource, 0, 0, second, []string{"second"}},
	} {
		a := &applier{role: &Storage{config: Config{ID: 4, Region: "near", Zone: "d"}}, copier: newCopier(false)}
		a.copier.previousPages["key"] = previousPage{sourceID: test.previous}
		for id, pageCount := range map[wire.NodeID]int{first: test.firstPageCount, second: test.secondPageCount} {
			for range pageCount {
				a.copier.pages = append(a.copier.pages, &page{source: topology.FindNode(id)})
			}
		}
		for _, address := range test.failed {
			a.copier.health.RecordFailure(address)
		}
		var actual wire.NodeID
		if source := a.chooseSource(topology, []wire.NodeID{first, second, remote}, []byte("key")); source != nil {
			actual = source.ID
		}
		if actual != test.expected {
			t.Errorf("source %d, expected %d, %s", actual, test.expected, name)
		}
	}
}
