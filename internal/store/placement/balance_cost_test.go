package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// newFilledModel returns a balanced cluster with about 13 GB on each node.
func newFilledModel(t *testing.T, nodeCount int) *model {
	m := newModel(t, nodeCount)
	m.splitEvenly(16 * nodeCount)
	m.runFor(5 * time.Second)
	for cell := range m.cells {
		m.cells[cell].Bytes = 13e9 * int64(nodeCount) / 3 / cellCount
	}
	m.runFor(30 * time.Second)
	m.expectSettled()
	return m
}

// slowCopies makes each copy take duration.
func (m *model) slowCopies(duration time.Duration) {
	m.editReport = func(report *wire.Report) {
		for _, r := range m.ranges {
			if slices.Contains(r.Learners, report.Node) && m.clock.Sub(r.moveTime) < duration {
				report.Storage.Incomplete = append(report.Storage.Incomplete, kv.Range{Begin: r.Begin, End: r.end})
			}
		}
	}
}

func (m *model) eraseNode(id wire.NodeID) {
	m.editReportsOf(reportNeedsReset, id)
	m.runFor(time.Second)
	m.editReportsOf(nil)
}

// Its ranges are rebuilt on so many nodes that none of them is well above the mean.
func TestErasedNodeOfALargeClusterIsRefilled(t *testing.T) {
	m := newFilledModel(t, 90)
	m.eraseNode(1)
	m.slowCopies(5 * time.Second)
	m.runFor(time.Minute)
	if actual := m.getStatus().Nodes[0].Bytes; actual < 11e9 {
		t.Errorf("the erased node has %d bytes, expected about 13 GB", actual)
	}
}

func TestBalancingCopiesFewLargeRangesAndYieldsToARebuild(t *testing.T) {
	m := newFilledModel(t, 12)
	m.slowCopies(10 * time.Second)
	for _, r := range m.ranges {
		m.cells[getCell(r.Begin)].WriteKeys = 50
		if r.HasMember(2) || r.HasMember(3) {
			m.cells[getCell(r.Begin)].WriteKeys = 500
		}
	}
	m.runFor(8 * time.Second)
	isBalancing := func(r *rangeState) bool { return len(r.Learners) > 0 && !r.isRebuilding }
	if count := countMatches(m.ranges, isBalancing); count == 0 || count > len(m.nodes) {
		t.Errorf("%d ranges move, expected at most one for each node", count)
	}
	m.runFor(moveInterval)
	m.eraseNode(1)
	m.slowCopies(time.Minute)
	m.runFor(2 * resetTimeout)
	expected := countMatches(m.ranges, isBalancing)
	for _, r := range m.findNode(5).memberOf {
		m.cells[getCell(r.Begin)].WriteKeys = 900
	}
	m.runFor(20 * time.Second)
	if actual := countMatches(m.ranges, isBalancing); actual > expected {
		t.Errorf("%d balancing moves have started during a rebuild", actual-expected)
	}
}

// The replicas of the hot key lack bytes and exceed the mean writes, so noise decides the sign of a move's gain.
func TestNodesOfAHotKeyStopExchangingLargeRanges(t *testing.T) {
	m := newFilledModel(t, 12)
	m.setUniformWrites(2)
	m.slowCopies(5 * time.Second)
	m.cells[100].WriteKeys = 60_000
	m.runFor(4 * time.Minute)
	moveCount := m.moveCount
	m.runFor(time.Minute)
	if m.moveCount > moveCount {
		t.Errorf("%d moves in one minute of a steady load, expected none", m.moveCount-moveCount)
	}
}
