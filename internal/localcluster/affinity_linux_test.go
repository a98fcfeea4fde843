package localcluster

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestSelectedCoresCoverExactlyTheAllowedOnes(t *testing.T) {
	const nodeCount, expectedCount = 9, 5
	var allowed, covered unix.CPUSet
	for index := range 32 {
		allowed.Set(3*index + 1)
	}
	for nodeIndex := range nodeCount {
		selected := selectCores(&allowed, nodeIndex, nodeCount)
		if selected.Count() != expectedCount {
			t.Errorf("node %d has %d cores, expected %d", nodeIndex, selected.Count(), expectedCount)
		}
		for word := range selected {
			covered[word] |= selected[word]
		}
	}
	if covered != allowed {
		t.Errorf("the nodes use cores %x, expected %x", covered, allowed)
	}
}
