package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func getWriteRate(node wire.NodeStatus) int64    { return node.WriteKeys }
func getBytes(node wire.NodeStatus) int64        { return node.Bytes }
func getReplicaCount(node wire.NodeStatus) int64 { return int64(node.ReplicaCount) }

// setSkewedLoad gives a tenth of the keys half of 1.2 million writes a second, and all keys 130 GB.
func (m *model) setSkewedLoad() {
	for cell := range m.cells {
		m.cells[cell] = wire.Load{Bytes: 2 << 20, WriteKeys: 10, Reads: int64(cell / 2000)}
		if cell/1000%10 == 0 {
			m.cells[cell].WriteKeys = 90
		}
	}
}

func (m *model) expectStableBalance() {
	m.t.Helper()
	moveCount := m.moveCount
	m.runFor(2 * time.Minute)
	writeRatio, byteRatio, lateMoveCount := m.getMaxRatio(getWriteRate), m.getMaxRatio(getBytes), m.moveCount-moveCount
	m.t.Logf("%d nodes, %d ranges: writes %.2f and bytes %.2f times the mean after %d moves; %d more moves in 2 minutes",
		len(m.nodes), len(m.ranges), writeRatio, byteRatio, moveCount, lateMoveCount)
	if writeRatio > 1.15 || byteRatio > 1.3 || lateMoveCount > len(m.nodes) {
		m.t.Error("the load is unbalanced, or ranges keep moving")
	}
}

func TestRequestedSplitsAreScatteredQuickly(t *testing.T) {
	m := newModel(t, 43)
	m.splitEvenly(600)
	m.runFor(2 * time.Second)
	m.expectSettled()
	if m.getMaxRatio(getReplicaCount) > 1.1 {
		t.Errorf("a node has %.2f times the mean replica count", m.getMaxRatio(getReplicaCount))
	}
	epoch := m.Topology.Epoch
	m.splitEvenly(600)
	m.policy.MergeDelay = time.Second
	if m.Topology.Epoch != epoch {
		t.Error("repeating the request changed the topology")
	}
	m.runFor(time.Minute)
	if len(m.ranges) != 601 {
		t.Errorf("%d ranges remain of 601 that never held data", len(m.ranges))
	}
}

func TestRequestedRangesOfALargeRangeMove(t *testing.T) {
	m := newModel(t, 12)
	m.cells[0].Bytes = m.policy.MaxRangeBytes * 3 / 4 // the empty ranges inherit a share of this
	m.runFor(15 * time.Second)
	var keys [][]byte
	for cell := 1; cell <= 8; cell++ {
		keys = append(keys, getCellKey(cell))
	}
	m.commitChanges(m.planRequestedSplits(keys))
	m.runFor(planInterval + 4*time.Second)
	if m.moveCount < len(keys)/2 {
		t.Errorf("%d of %d ranges moved", m.moveCount, len(keys))
	}
}

// While the other nodes have their limit of learners, the first replicas must not keep the remaining ranges.
func TestScatteringWaitsForBusyNodes(t *testing.T) {
	m := newModel(t, 12)
	m.editReport = func(report *wire.Report) {
		report.Storage.Load = nil // balancing would hide the result
		for _, r := range m.ranges {
			if slices.Contains(r.Learners, report.Node) && m.clock.Sub(r.moveTime) < 2*time.Second {
				report.Storage.Incomplete = append(report.Storage.Incomplete, kv.Range{Begin: r.Begin, End: r.end})
			}
		}
	}
	m.splitEvenly(10 * maxLearnersPerNode)
	m.runFor(30 * time.Second)
	m.expectSettled()
	if m.getMaxRatio(getReplicaCount) > 1.05 {
		t.Errorf("a node has %.2f times the mean replica count", m.getMaxRatio(getReplicaCount))
	}
}

func TestRangesOfADroppedTableMergeEvenIfTheyWereSmall(t *testing.T) {
	m := newModel(t, 12)
	m.splitEvenly(200)
	m.runFor(10 * time.Second)
	m.editReport = func(report *wire.Report) {
		for i := range report.Storage.Load.Ranges {
			report.Storage.Load.Ranges[i].WasCleared = getCell(report.Storage.Load.Ranges[i].Begin) > cellCount/2
		}
	}
	m.runFor(10 * time.Second)
	m.editReportsOf(nil) // new replicas have not seen the clear
	m.policy.MergeDelay = time.Minute
	m.runFor(2 * time.Minute)
	if len(m.ranges) != 101 {
		t.Errorf("%d ranges remain, expected the 101 that were not cleared", len(m.ranges))
	}
}

func TestSmallGrowingDataCausesNoMovesUnderSteadyLoad(t *testing.T) {
	m := newModel(t, 42)
	m.splitEvenly(1000)
	growthRates := make([]int64, 1000)
	for i := range growthRates {
		growthRates[i] = m.random.Int64N(2) * 8000 // 250 MB a second in all, in half of the ranges
	}
	runWithGrowth := func(secondCount int) {
		for range secondCount {
			for cell := range m.cells {
				m.cells[cell].WriteKeys = 20
				m.cells[cell].Bytes += growthRates[cell*len(growthRates)/cellCount]
			}
			m.runFor(time.Second)
		}
	}
	runWithGrowth(10)
	moveCount := m.moveCount
	runWithGrowth(120)
	if m.moveCount > moveCount {
		t.Errorf("%d moves in 2 minutes, expected none", m.moveCount-moveCount)
	}
}

func TestSkewedLoadIsBalancedWithoutOscillation(t *testing.T) {
	m := newModel(t, 43)
	m.setSkewedLoad()
	m.runFor(2 * time.Minute)
	m.expectStableBalance()
}

func TestAddedNodesReceiveTheirShare(t *testing.T) {
	m := newModel(t, 6)
	m.setSkewedLoad()
	m.runFor(2 * time.Minute)
	for index := 6; index < 12; index++ {
		_, changes, _ := m.planRegistration(newTestNode(index))
		m.commitChanges(changes)
	}
	for range 300 {
		m.runFor(planInterval)
		if m.getStatus().UnderReplicatedRangeCount > 0 || m.countConcentratedRanges() > 0 {
			t.Fatal(m.getStatus().Problems)
		}
	}
	m.expectStableBalance()
}

func TestLargeRangesSplitAndEmptiedOnesMerge(t *testing.T) {
	m := newModel(t, 6)
	m.policy.MergeDelay = 10 * time.Second
	for cell := range m.cells {
		m.cells[cell].Bytes = 200 << 10
	}
	m.runFor(time.Minute)
	if len(m.ranges) != 32 {
		t.Fatalf("12.4 GiB are in %d ranges, expected 32", len(m.ranges))
	}
	clear(m.cells)
	m.runFor(2 * time.Minute)
	if len(m.ranges) != 1 {
		t.Errorf("%d empty ranges remain", len(m.ranges))
	}
}

// BenchmarkRound600Nodes10000Ranges includes the model's own cost of producing the reports.
func BenchmarkRound600Nodes10000Ranges(b *testing.B) {
	m := newModel(b, 600)
	m.splitEvenly(10_000)
	m.setSkewedLoad()
	m.runFor(30 * time.Second)
	for b.Loop() {
		m.runFor(planInterval)
	}
}
