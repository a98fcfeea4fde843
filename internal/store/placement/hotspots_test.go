package placement

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/pacing"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func (m *model) setUniformWrites(rate int64) {
	for cell := range m.cells {
		m.cells[cell].WriteKeys = rate
	}
}

// The model reports loads only every 2 s.
func TestLoadOfOneRangeReachesAllNodesWithinSeconds(t *testing.T) {
	for _, nodeCount := range []int{6, 40} {
		m := newModel(t, nodeCount)
		m.setUniformWrites(20)
		m.runFor(10 * time.Second)
		if ratio := m.getMaxRatio(getWriteRate); ratio > hotSpotThreshold || len(m.ranges) > 8*nodeCount {
			t.Errorf("%d nodes: %d ranges, and one node has %.2f times the mean writes", nodeCount, len(m.ranges), ratio)
		}
	}
}

func TestRiseOfTheLoadThatNodesReportInTurnChangesNoRange(t *testing.T) {
	m := newModel(t, 12)
	m.splitEvenly(120)
	m.runFor(time.Minute)
	epoch := m.Topology.Epoch
	m.setUniformWrites(20)
	for _, node := range m.nodes {
		for _, r := range node.memberOf {
			m.observeRange(r, node.ID, m.measureRange(r))
		}
		if node.ID%3 == 0 {
			m.runFor(planInterval)
		}
	}
	if m.Topology.Epoch != epoch {
		t.Errorf("%d ranges after %d changes of the topology", len(m.ranges), m.Topology.Epoch-epoch)
	}
}

func TestSingleHotKeyStaysOnItsNodes(t *testing.T) {
	m := newModel(t, 12)
	m.splitEvenly(120)
	m.setUniformWrites(1)
	m.cells[100].WriteKeys = 100_000
	m.runFor(2 * time.Minute)
	moveCount := m.moveCount
	m.runFor(2 * time.Minute)
	if m.moveCount > moveCount {
		t.Errorf("%d moves under a steady load", m.moveCount-moveCount)
	}
}

func TestSpreadingKeepsItsBudgetAndItsRangesUnderPressure(t *testing.T) {
	m := newModel(t, 12)
	m.policy.MaxRangeBytes = 128 << 20
	m.slowCopies(5 * time.Second)
	delayCopies := m.editReport
	m.editReport = func(report *wire.Report) {
		delayCopies(report)
		reportLag(targetLag / 2)(report)
	}
	m.splitEvenly(8 * maxLearnersPerNode)
	m.runFor(time.Second)
	for cell := range m.cells { // The ranges that wait for their turn are no longer small.
		m.cells[cell].Bytes = 200 << 10
	}
	for m.getStatus().MovingRangeCount > 3*len(m.nodes) { // Fewer may be balancing moves.
		if m.catchUpPercent != pacing.DefaultPercent {
			t.Fatalf("a budget of %d%% while %d ranges move", m.catchUpPercent, m.getStatus().MovingRangeCount)
		}
		m.runFor(planInterval)
	}
	if ratio := m.getMaxRatio(getReplicaCount); ratio > 1.1 {
		t.Errorf("a node has %.2f times the mean replica count", ratio)
	}
}

func TestTinyRangeIsSplitOnlyForManyReads(t *testing.T) {
	for _, test := range []struct {
		load    wire.Load
		isSplit bool
	}{{wire.Load{Reads: 100}, false}, {wire.Load{Reads: 400}, true}, {wire.Load{Reads: 100, Bytes: 1 << 20}, true}} {
		m := newModel(t, 6)
		test.load.WriteKeys = 1 // The model derives split keys from writes.
		for cell := range 50 {
			m.cells[cell] = test.load
		}
		m.runFor(6 * time.Second)
		if (len(m.ranges) > 1) != test.isSplit {
			t.Errorf("%d ranges with %+v in each of 50 cells", len(m.ranges), test.load)
		}
	}
}
