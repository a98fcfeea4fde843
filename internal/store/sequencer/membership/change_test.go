package membership

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// In a layout, each letter is a node's failure domain, and a capital one has failed. The first five vote at the start.
func TestVotersAreSpreadOverDomains(t *testing.T) {
	for _, test := range []struct {
		layout, expected string
		areRegions       bool
	}{
		{layout: "AbcAbcb", expected: "bbbcc"},
		{layout: "AbcAbcbc", expected: "Abbcc", areRegions: true},
		{layout: "abCabCab", expected: "Caabb", areRegions: true},
		{layout: "Abcaba", expected: "aabbc"},
		{layout: "aaaaabbcc", expected: "aabbc", areRegions: true},
		{layout: "ccbbaa", expected: "aabbc", areRegions: true}, // the first leader regions get two
		{layout: "aaAbca", expected: "aaabc", areRegions: true},
		{layout: "aaaAAaa", expected: "aaaaa"},
	} {
		topology := &wire.Topology{SpansRegions: test.areRegions}
		var nodes []Node
		var current Configuration
		for index, letter := range strings.Split(test.layout, "") {
			domain := strings.ToLower(letter)
			member := Member{RaftID: uint64(index + 1), Name: fmt.Sprint(letter, index), Zone: domain}
			node := Node{Member: member, IsReachable: letter == domain, NeedsReplacement: letter != domain, Domain: domain}
			if test.areRegions {
				node.RegionRank = int(domain[0] - 'a')
			}
			nodes = append(nodes, node)
			if index < 5 {
				current.Voters = append(current.Voters, member)
			}
		}
		for hasChange := true; hasChange; {
			current, hasChange = PlanChange(current, Target{5, topology.GetMaxVotersPerDomain(5)}, nodes, true)
		}
		var letters []byte
		for _, voter := range current.Voters {
			letters = append(letters, voter.Name[0])
		}
		slices.Sort(letters)
		if string(letters) != test.expected {
			t.Errorf("%+v: the voters are %s", test, letters)
		}
	}
}
