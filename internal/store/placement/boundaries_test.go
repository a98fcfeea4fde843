package placement

import (
	"testing"
	"time"
)

// listTableKeys returns the split keys of one of 20 tables with 20 indexes and a high capacity.
func listTableKeys(table int) (keys [][]byte) {
	const keyCount = 2750
	for i := range keyCount {
		keys = append(keys, getCellKey(1+table*keyCount+i))
	}
	return keys
}

func TestRequestedSplitsAreBoundedByTheClusterSize(t *testing.T) {
	for _, nodeCount := range []int{3, 40} {
		m := newModel(t, nodeCount)
		for table := range 20 {
			keys, rangeCount := listTableKeys(table), len(m.ranges)
			m.commitChanges(m.planRequestedSplits(keys))
			addedCount := len(m.ranges) - rangeCount
			if last := m.ranges[len(m.ranges)-1].Begin; addedCount < nodeCount/2 || getCell(last) < getCell(keys[len(keys)/2]) {
				t.Fatalf("%d nodes: table %d got %d ranges, the last at %x; expected a spread over the table and the nodes", nodeCount, table, addedCount, last)
			}
			m.runFor(time.Second)
		}
		if replicasPerNode := len(m.ranges) * 3 / nodeCount; replicasPerNode > targetReplicasPerNode*3/2 {
			t.Errorf("%d nodes have %d replicas each", nodeCount, replicasPerNode)
		}
	}
}

func TestRangesInUseDoNotCountAgainstRequestedSplits(t *testing.T) {
	m := newModel(t, 12)
	budget := m.getRequestedSplitBudget()
	m.splitEvenly(800)
	for cell := range m.cells {
		m.cells[cell].WriteKeys = 1
	}
	if m.runFor(10 * time.Second); m.getRequestedSplitBudget() < budget {
		t.Errorf("budget %d, expected %d", m.getRequestedSplitBudget(), budget)
	}
}

func TestRangeSizeGrowsWithTheData(t *testing.T) {
	m := newModel(t, 6)
	for terabytes := int64(1); terabytes <= 4; terabytes++ {
		for cell := range m.cells {
			m.cells[cell].Bytes = terabytes << 40 / cellCount
		}

		m.runFor(time.Minute)
		m.changeLeader()
		if replicasPerNode := len(m.ranges) * 3 / 6; replicasPerNode < targetReplicasPerNode*3/4 || replicasPerNode > targetReplicasPerNode*3/2 {
			t.Fatalf("%d TB: %d replicas per node", terabytes, replicasPerNode)
		}
	}
}
