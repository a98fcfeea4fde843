package localcluster

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestSelectedCoresCoverExactlyTheAllowedOnes(t *testing.T) {
	const nodeCount, minCount = 9, 3
	var allowed, covered unix.CPUSet
	for index := range 32 {
		allowed.Set(3*index + 1)
	}
	for nodeIndex := range nodeCount {
		selected := selectCores(&allowed, nodeIndex, nodeCount)
		if selected.Count() < minCount || selected.Count() > minCount+1 {
			t.Errorf("node %d has %d cores, expected %d or one more", nodeIndex, selected.Count(), minCount)
		}
		for word := range selected {
			if covered[word]&selected[word] != 0 {
				t.Errorf("node %d shares a core with an earlier node", nodeIndex)
			}
			covered[word] |= selected[word]
		}
	}
	if covered != allowed {
		t.Errorf("the nodes use cores %x, expected %x", covered, allowed)
	}
}
