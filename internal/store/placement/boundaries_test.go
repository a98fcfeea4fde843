package placement

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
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
	m.runFor(10 * time.Second)
	if m.getRequestedSplitBudget() < budget {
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

// A rebuild copies from the nodes that share ranges with the lost one, so the busiest of them sets its duration.
func TestScatteredRangesOfANodeHaveManySources(t *testing.T) {
	const replicasPerNode = 30
	for nodeCount, maxShare := range map[int]float64{12: 1.0 / 2, 60: 1.0 / 3, 120: 1.0 / 3} {
		m := newModel(t, nodeCount)
		m.editReport = func(report *wire.Report) { report.Storage.Load = nil } // balancing would hide the result
		m.splitEvenly(replicasPerNode * nodeCount / 3)
		m.runFor(5 * time.Second)
		m.expectSettled()
		largestShareSum := 0.0
		for _, node := range m.nodes {
			sharedCounts, maxSharedCount := map[wire.NodeID]int{}, 0
			for _, r := range node.memberOf {
				for _, id := range subtractIDs(r.Replicas, []wire.NodeID{node.ID}) {
					sharedCounts[id]++
					maxSharedCount = max(maxSharedCount, sharedCounts[id])
				}
			}
			if len(sharedCounts) < 8 {
				t.Fatalf("%d nodes: %s has %d sources, expected at least 8", nodeCount, node.Name, len(sharedCounts))
			}
			largestShareSum += float64(maxSharedCount) / float64(len(node.memberOf))
		}
		if meanShare := largestShareSum / float64(nodeCount); meanShare > maxShare {
			t.Errorf("%d nodes: one source has %.2f of a node's ranges on average, expected at most %.2f", nodeCount, meanShare, maxShare)
		}
		if m.getMaxRatio(getReplicaCount) > 1.04 {
			t.Errorf("%d nodes: a node has %.2f times the mean replica count", nodeCount, m.getMaxRatio(getReplicaCount))
		}
	}
}
