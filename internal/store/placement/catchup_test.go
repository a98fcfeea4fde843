package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/pacing"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestLogIsKeptForAnAbsentReplicaWhileOneOtherIsCurrent(t *testing.T) {
	for name, edit := range map[string]func(*wire.Report){"lost": reportNeedsReset, "stale": reportIncompleteCopy} {
		m := newLargeModel(t, 3)
		durableVersion := m.findNode(1).getDurableVersion()
		m.silent[1] = true
		m.editReportsOf(edit, 2)
		m.runFor(10 * time.Minute)
		if m.TrimVersion != durableVersion {
			t.Errorf("trim version %d beside a %s replica, expected %d", m.TrimVersion, name, durableVersion)
		}
	}
}

func TestReplicaIsCurrentOnlyOnceItHasFlushedTheTrimVersion(t *testing.T) {
	for _, edit := range []func(*wire.Report){
		func(report *wire.Report) { report.Storage.State = wire.StorageReplaying },
		func(report *wire.Report) { report.Storage.DurableVersion-- }, // it has not heard of the trim yet
	} {
		m := newLargeModel(t, 6)
		m.editReportsOf(edit, 1)
		m.runFor(time.Second)
		if count := m.countCurrentCopies(m.ranges[0], m.ranges[0].Replicas); count != 2 {
			t.Errorf("%d current copies with report %+v, expected 2", count, m.findNode(1).report.Storage)
		}
	}
}

func TestMemberThatCopiesNothingIsReplaced(t *testing.T) {
	for _, hasStalled := range []bool{false, true} {
		m := newLargeModel(t, 9)
		m.editReportsOf(func(report *wire.Report) {
			reportIncompleteCopy(report)
			if hasStalled {
				report.Storage.CopiedPageCount = 0
			}
		}, 1, 4, 7) // a replica, and both other nodes of its zone
		m.runFor(15 * time.Minute)
		if count := m.countCurrentCopies(m.ranges[0], m.ranges[0].Replicas); (count == 3) != hasStalled || slices.Contains(m.ranges[0].Replicas, 1) == hasStalled {
			t.Errorf("hasStalled=%t: %d of the replicas %v are current", hasStalled, count, m.ranges[0].Replicas)
		}
	}
}

func TestMemberThatWaitsForItsCompactionsIsReplacedLater(t *testing.T) {
	m := newLargeModel(t, 6)
	m.editReportsOf(func(report *wire.Report) {
		reportIncompleteCopy(report)
		report.Storage.CopiedPageCount, report.Storage.BacklogPercent = 0, usualBacklogPercent
	}, 1)
	m.runFor(compactingStallTimeout - time.Second)
	m.expectReplicas(1, 2, 3)
	m.runFor(3 * time.Second)
	m.expectReplicas(2, 3, 4)
}

func TestStalledLearnerStaysIfNoNodeCanReplaceIt(t *testing.T) {
	m := newModel(t, 4)
	m.editReportsOf(func(report *wire.Report) {
		reportIncompleteCopy(report)
		report.Storage.CopiedPageCount = 0
	}, 4)
	m.drainNode("node-1")
	m.runFor(10 * time.Minute)
	if m.moveCount != 1 || len(m.ranges[0].Learners) != 1 {
		t.Errorf("learners %v after %d moves, expected one of each", m.ranges[0].Learners, m.moveCount)
	}
}

func TestCatchUpBudgetFollowsDemandPressureAndRisk(t *testing.T) {
	for name, test := range map[string]struct {
		hasDemand bool
		edit      func(*wire.Report)
		edited    []wire.NodeID
		expected  int
	}{
		"no demand":           {false, nil, nil, pacing.MinPercent},
		"demand":              {true, nil, nil, pacing.DefaultPercent},
		"storage lags":        {true, reportLag(targetLag / 2), []wire.NodeID{1, 2}, pacing.MinPercent},
		"one current replica": {false, reportIncompleteCopy, []wire.NodeID{1, 2}, pacing.DefaultPercent},
		"no current replica":  {false, reportLag(time.Minute), []wire.NodeID{1, 2, 3}, pacing.OutagePercent},
	} {
		m := newLargeModel(t, 3)
		m.editReport = func(report *wire.Report) {
			report.ServesCatchUp = test.hasDemand
			if slices.Contains(test.edited, report.Node) {
				test.edit(report)
			}
		}
		m.runFor(10 * time.Second)
		if actual := m.responses[3].CatchUpPercent; actual != test.expected {
			t.Errorf("%s: a budget of %d%%, expected %d%%", name, actual, test.expected)
		}
	}
}

func TestScatteringGetsTheDefaultBudgetUnlessAReplicaCatchesUp(t *testing.T) {
	for catchesUp, expected := range map[bool]int{false: pacing.DefaultPercent, true: pacing.MinPercent} {
		m := newModel(t, 12)
		m.editReport = func(report *wire.Report) {
			reportLag(targetLag / 2)(report)
			for _, r := range m.ranges {
				if slices.Contains(r.Learners, report.Node) || catchesUp && report.Node == 1 {
					report.Storage.Incomplete = append(report.Storage.Incomplete, kv.Range{Begin: r.Begin, End: r.end})
				}
			}
		}
		m.splitEvenly(10 * maxLearnersPerNode)
		m.runFor(3 * time.Second)
		if actual := m.responses[3].CatchUpPercent; actual != expected || len(m.scatterKeys) == 0 {
			t.Errorf("catchesUp=%t: a budget of %d%% with %d ranges to scatter, expected %d%%", catchesUp, actual, len(m.scatterKeys), expected)
		}
	}
}

func TestLoadsThatAreMeasuredJustAfterAnOutageMoveNoRange(t *testing.T) {
	m := newModel(t, 6)
	m.splitEvenly(30)
	m.runFor(time.Minute)
	m.editReport = reportLag(20 * time.Second)
	m.runFor(time.Second)
	m.editReportsOf(func(report *wire.Report) {
		for i := range report.Storage.Load.Ranges {
			report.Storage.Load.Ranges[i].WriteKeys = 900
		}
	}, 1)
	moveCount := m.moveCount
	for _, expectsMoves := range []bool{false, true} {
		m.runFor(20 * time.Second)
		if (m.moveCount > moveCount) != expectsMoves {
			t.Fatalf("%d moves; expectsMoves=%t", m.moveCount-moveCount, expectsMoves)
		}
	}
}

func TestUsualCompactionBacklogSlowsNeitherAdmissionNorCatchUp(t *testing.T) {
	m := newLargeModel(t, 3)
	m.editReportsOf(reportLag(900*time.Millisecond), 1, 2, 3)
	m.runFor(10 * time.Second)
	if m.admission.ShedPercent < 90 {
		t.Fatalf("%+v, expected an overload", m.admission.Admission)
	}
	m.editReport = func(report *wire.Report) { report.ServesCatchUp, report.Storage.BacklogPercent = true, 30 }
	m.runFor(5 * time.Second)
	if m.admission.ShedPercent > 0 || m.catchUpPercent != pacing.DefaultPercent {
		t.Errorf("%+v and a budget of %d%% after the lag has ended", m.admission.Admission, m.catchUpPercent)
	}
}

func TestReplayIsSuspendedOnlyIfItDoesNotGainAndTrimmingCanPassIt(t *testing.T) {
	for name, test := range map[string]struct {
		progress  time.Duration
		replaying []wire.NodeID
		expected  wire.PullMode
	}{
		"it gains":               {2 * planInterval, []wire.NodeID{1}, wire.PullPaced},
		"it does not gain":       {planInterval / 2, []wire.NodeID{1}, wire.PullSuspended},
		"one replica is current": {planInterval / 2, []wire.NodeID{1, 2}, wire.PullPaced},
	} {
		m := newLargeModel(t, 3)
		m.runFor(15 * time.Second)
		version := m.TrimVersion
		m.editReportsOf(func(report *wire.Report) {
			if report.Node == 1 && m.responses[1].PullMode != wire.PullSuspended {
				version += wire.VersionsIn(test.progress)
			}
			report.Storage.AppliedVersion = version
		}, test.replaying...)
		m.runFor(3 * time.Second)
		if actual := m.responses[1].PullMode; actual != test.expected || m.responses[3].PullMode != wire.PullUnpaced {
			t.Errorf("%s: responses %+v, expected pull mode %d for node 1", name, m.responses, test.expected)
		}
	}
}

func TestHistoryIsKeptForAnAbsentMemberUnlessSpaceIsShort(t *testing.T) {
	m := newLargeModel(t, 3)
	durableVersion := m.findNode(1).getDurableVersion()
	m.silent[1] = true
	m.editReportsOf(func(report *wire.Report) { report.DiskFreeBytes = targetReserveCount*m.policy.DiskReserveBytes + 1 }, 2)
	m.runFor(5 * time.Minute)
	if m.responses[3].HistoryVersion != durableVersion || m.responses[3].DropsHistory || !m.responses[2].DropsHistory {
		t.Errorf("responses %+v, expected history from version %d on node 3 only", m.responses, durableVersion)
	}
	m.changeLeader()
	m.runFor(time.Minute)
	if actual := m.responses[3].HistoryVersion; actual > durableVersion {
		t.Errorf("a leader without a report of node 1 keeps history from version %d, expected at most %d", actual, durableVersion)
	}
	m.silent[1] = false
	m.runFor(time.Second)
	if age := m.getAge(m.responses[3].HistoryVersion); age > maxFlushAge {
		t.Errorf("%v of history are kept with no member absent", age)
	}
}

func TestOutdatedReplicaIsAcceptedOnlyIfNoOtherCanRestoreTheRange(t *testing.T) {
	m := newLargeModel(t, 3)
	expectAcceptance := func(description string, expectedCount int, expectsError bool) {
		t.Helper()
		m.runFor(2 * downTimeout)
		response, changes, err := m.planAcceptance(wire.AcceptRequest{NodeName: "node-1", IsConfirmed: true})
		if len(response.Ranges) != expectedCount || len(changes) != expectedCount || (err != nil) != expectsError {
			t.Fatalf("%s: ranges %v, %d changes, error %v", description, response.Ranges, len(changes), err)
		}
		m.commitChanges(changes)
	}
	m.editReport = func(report *wire.Report) {
		if edit := map[wire.NodeID]func(*wire.Report){1: reportIncompleteCopy, 2: reportLag(time.Minute)}[report.Node]; edit != nil {
			edit(report)
		}
	}
	expectAcceptance("a replica is current", 0, false)
	m.silent[3] = true
	expectAcceptance("a replica replays", 0, true)
	m.silent[1], m.silent[2] = true, true
	expectAcceptance("the named node is down", 0, true)
	m.silent[1] = false
	expectAcceptance("the others are down", 1, false)
	m.expectReplicas(1)
}

func TestAcceptanceShowsThatAnAcceptedRangeHasMissingKeys(t *testing.T) {
	for _, missing := range [][]kv.Range{nil, {kv.PrefixRange([]byte("a"))}} {
		m := newLargeModel(t, 3)
		m.silent[2], m.silent[3] = true, true
		m.editReportsOf(func(report *wire.Report) {
			reportIncompleteCopy(report)
			report.Storage.Missing = missing
		}, 1)
		m.runFor(2 * downTimeout)
		response, _, err := m.planAcceptance(wire.AcceptRequest{NodeName: "node-1"})
		if err != nil || response.HasMissingKeys != (missing != nil) {
			t.Errorf("missing keys %q: response %+v, error %v", missing, response, err)
		}
	}
}

func TestHandoffLogOfAnEarlierReleaseStaysUntilItsWritesAreOnOtherDisks(t *testing.T) {
	for name, returning := range map[string]wire.NodeID{"a second replica is current": 3, "the node waits for its keeper": 1} {
		m := newLargeModel(t, 4)
		m.silent[1], m.silent[2], m.silent[3], m.silent[4] = true, true, true, true
		m.runFor(2 * downTimeout)
		m.commitChanges([]wire.Change{{AddHandoff: &wire.Handoff{Node: 1, Keeper: 4}}, {PutNode: &wire.Node{ID: 4, Name: "node-4", IsDown: true, IsDraining: true}}})
		m.editReportsOf(reportLag(time.Minute), 1)
		for _, id := range []wire.NodeID{2, returning} {
			m.runFor(time.Minute)
			if len(m.Topology.Handoffs) != 1 {
				t.Fatalf("%s: the handoff ended before node %d returned", name, id)
			}
			m.silent[id] = false
			m.commitChanges([]wire.Change{{PutNode: &wire.Node{ID: 4, Name: "node-4", IsDown: true}}})
		}
		m.runFor(time.Second)
		if len(m.Topology.Handoffs) > 0 {
			t.Errorf("%s: handoffs %+v remain", name, m.Topology.Handoffs)
		}
	}
}

func TestNodeWaitsForItsDownKeeperWhileNoOtherReplicaIsCurrent(t *testing.T) {
	m := newLargeModel(t, 4)
	m.silent[2], m.silent[3], m.silent[4] = true, true, true
	m.editReportsOf(reportLag(time.Minute), 1)
	m.runFor(2 * downTimeout)
	keeper := wire.Node{ID: 4, Name: "node-4", Roles: []wire.Role{wire.RoleStorage}, IsDown: true, IsDraining: true}
	m.commitChanges([]wire.Change{{AddHandoff: &wire.Handoff{Node: 1, Keeper: keeper.ID}}, {PutNode: &keeper}})
	m.runFor(time.Hour)
	if len(m.Topology.Handoffs) != 1 || m.Topology.FindNode(4) == nil {
		t.Errorf("handoffs %+v, expected that the handoff and its drained keeper remain", m.Topology.Handoffs)
	}
}

func TestNodeBehindTheTrimVersionSkipsNoBatchAfterAForcedRecovery(t *testing.T) {
	m := newLargeModel(t, 3)
	m.state.AcceptedLossVersion = m.Version
	m.editReportsOf(func(report *wire.Report) { report.Storage.AppliedVersion = m.TrimVersion - 1 }, 1)
	m.runFor(time.Second)
	if m.responses[1].AcceptedLossVersion != 0 || m.responses[2].AcceptedLossVersion == 0 {
		t.Errorf("responses %+v, expected an AcceptedLossVersion for all nodes but node 1", m.responses)
	}
}
