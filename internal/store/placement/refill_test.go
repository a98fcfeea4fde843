package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/pacing"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Every node lags by more than catchUpPressure, as some do at any time in a large cluster.
func TestRefillBudgetDependsOnlyOnThePressureOfEachSource(t *testing.T) {
	m := newFilledModel(t, 30)
	m.eraseNode(1)
	m.slowCopies(5 * time.Second)
	delayCopies, slowID := m.editReport, wire.NodeID(0)
	m.editReport = func(report *wire.Report) {
		delayCopies(report)
		lag := targetLag / 2
		if report.Node == slowID {
			lag = targetLag
		}
		reportLag(lag)(report)
	}
	expectBudgets := func(isRebuildExpected bool) {
		t.Helper()
		index := slices.IndexFunc(m.ranges, func(r *rangeState) bool { return slices.Contains(r.Learners, 1) })
		if index < 0 || m.hasRebuild() != isRebuildExpected {
			t.Fatalf("node 1 copies range %d, and hasRebuild is %t", index, m.hasRebuild())
		}
		sources := m.ranges[index].Replicas
		slowID = sources[0]
		m.runFor(2 * planInterval)
		actual := [...]int{m.responses[sources[0]].CatchUpPercent, m.responses[sources[1]].CatchUpPercent}
		if expected := [...]int{pacing.MinRefillPercent, pacing.RefillPercent}; actual != expected {
			t.Errorf("the slow and the other source have budgets of %v%%, expected %v%%", actual, expected)
		}
	}
	m.runFor(3 * time.Second)
	expectBudgets(true)
	m.runFor(6 * time.Second)
	expectBudgets(false)
	m.runFor(2 * time.Minute)
	for id, response := range m.responses {
		if response.CatchUpPercent != pacing.MinPercent {
			t.Errorf("node %d has a budget of %d%% after the refill, expected %d%%", id, response.CatchUpPercent, pacing.MinPercent)
		}
	}
}

func TestRefillBudgetYieldsToCommitsAndReplaysButNotInAnOutage(t *testing.T) {
	for name, test := range map[string]struct {
		setState        func(*cluster)
		expectedPercent int
	}{
		"no pressure":      {func(*cluster) {}, pacing.RefillPercent},
		"throttled writes": {func(c *cluster) { c.admission.ShedPercent = 1 }, pacing.MinRefillPercent},
		"replay":           {func(c *cluster) { c.hasReplayingNode = true }, pacing.MinPercent},
		"outage":           {func(c *cluster) { c.catchUpPercent = pacing.OutagePercent }, pacing.OutagePercent},
	} {
		m := newModel(t, 3)
		source := m.findNode(1)
		source.isRefillSource = true
		test.setState(m.cluster)
		if actual := m.answerReport(source).CatchUpPercent; actual != test.expectedPercent {
			t.Errorf("%s: a budget of %d%%, expected %d%%", name, actual, test.expectedPercent)
		}
	}
}

// The first ranges that an erased node gets back may already have its share of the reads.
func TestErasedNodeWithItsShareOfTheReadsIsRefilled(t *testing.T) {
	m := newFilledModel(t, 90)
	m.eraseNode(1)
	m.slowCopies(5 * time.Second)
	m.runFor(3 * time.Second)
	copied := m.findNode(1).memberOf
	for _, r := range copied {
		m.cells[getCell(r.Begin)].Reads = m.policy.MinSplitRate * 105 / 100 / int64(len(copied))
	}
	m.runFor(time.Minute)
	if actual := m.getStatus().Nodes[0].Bytes; actual < 11e9 {
		t.Errorf("the erased node has %d bytes, expected about 13 GB", actual)
	}
}
