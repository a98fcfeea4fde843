package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestEachProblemHasAnAction(t *testing.T) {
	m := newModel(t, 6)
	m.runFor(downTimeout)
	m.editReportsOf(reportNeedsReset, m.Topology.Ranges[0].Replicas...)
	m.runFor(downTimeout)
	status := m.getStatus()
	if len(status.Problems) == 0 {
		t.Fatal("a cluster whose replicas all need a reset has no problem")
	}
	for _, message := range status.Problems {
		if !slices.ContainsFunc(status.Details, func(detail health.Problem) bool { return detail.Message == message && detail.Action != "" }) {
			t.Errorf("the problem %q has no action in %v", message, status.Details)
		}
	}
}

// Node 6 holds no range, but the batches that it took have one copy less until they are flushed.
func TestLogNodeThatIsDownLowersTheToleranceUntilAFlush(t *testing.T) {
	m := newModel(t, 6)
	m.silent[6] = true
	m.runFor(2 * downTimeout)
	if tolerance := m.getStatus().FailureTolerance; tolerance != 1 {
		t.Errorf("the tolerance before the flush is %d, expected 1", tolerance)
	}
	m.runFor(wire.FlushInterval)
	if tolerance := m.getStatus().FailureTolerance; tolerance != 2 {
		t.Errorf("the tolerance after the flush is %d, expected 2", tolerance)
	}
}

// A batch needs holders in two zones.
func TestOnlyLogNodeOutsideAZoneIsNotTolerated(t *testing.T) {
	m := newModel(t, 6)
	for _, node := range m.Topology.Nodes[1:] {
		node.Zone = "large"
		m.commitChanges([]wire.Change{{PutNode: &node}})
	}
	if tolerance := m.getStatus().FailureTolerance; tolerance != 0 {
		t.Errorf("the tolerance is %d, expected 0", tolerance)
	}
}

// A batch can be ordered until it expires, and so after the flush that its holder's failure has caused.
func TestLostLogLowersTheToleranceUntilItsBatchesHaveExpired(t *testing.T) {
	for name, loseLog := range map[string]func(*model){
		"down": func(m *model) {
			m.silent[6] = true
			m.runFor(downTimeout + downTimeout/2)
		},
		"replaced directory": func(m *model) {
			node := *m.Topology.FindNode(6)
			node.DirectoryID = 1
			m.commitChanges([]wire.Change{{PutNode: new(node)}})
			node.DirectoryID = 2
			_, changes, _ := m.planRegistration(node)
			m.commitChanges(changes)
		},
	} {
		m := newModel(t, 6)
		expiry := m.Version + wire.VersionsIn(kv.TransactionLifetime)
		loseLog(m)
		m.TrimVersion = expiry - 1
		if tolerance := m.getLogTolerance(); tolerance != 1 {
			t.Errorf("%s: the tolerance is %d, expected 1", name, tolerance)
		}
	}
}

// requireDetails checks the start of the first problem, and that no message or action contains any of absentTexts.
func requireDetails(t *testing.T, status wire.ClusterStatus, firstMessage string, absentTexts ...string) {
	t.Helper()
	if status.IsHealthy || !strings.HasPrefix(status.Problems[0], firstMessage) {
		t.Errorf("the problems are %q, expected %q first", status.Problems, firstMessage)
	}
	for _, text := range absentTexts {
		if strings.Contains(fmt.Sprint(status.Details), text) {
			t.Errorf("expected no %q in %v", text, status.Details)
		}
	}
}

func TestNewLeaderCallsNoRangeUnavailableBeforeTheReports(t *testing.T) {
	m := newModel(t, 6)
	m.runFor(downTimeout)
	m.changeLeader()
	status := m.getStatus()
	requireDetails(t, status, "the sequencer has a new leader", "current replica", "discard-ranges", "has not reported")
	if status.UnavailableRangeCount > 0 || len(status.UnavailableRanges) > 0 {
		t.Errorf("%d ranges are unavailable, expected 0", status.UnavailableRangeCount)
	}
}

func TestDestructiveCommandIsSuggestedOnlyForAConfirmedLoss(t *testing.T) {
	newStatus := func(edit func(*model)) wire.ClusterStatus {
		m := newModel(t, 6)
		m.runFor(2 * maxCurrentLag)
		edit(m)
		m.runFor(2 * downTimeout)
		status := m.getStatus()
		if status.UnavailableRangeCount != 1 {
			t.Errorf("%d ranges are unavailable, expected 1", status.UnavailableRangeCount)
		}
		return status
	}
	down := newStatus(func(m *model) { m.silent[1], m.silent[2], m.silent[3] = true, true, true })
	requireDetails(t, down, "node "+down.Nodes[0].Name+" is down", "discard-ranges", "accept-outdated")
	behind := newStatus(func(m *model) { m.editReportsOf(reportLag(2*maxCurrentLag), 1, 2, 3) })
	requireDetails(t, behind, "node "+behind.Nodes[0].Name+" is catching up", "discard-ranges", "accept-outdated", "Start the")
	lost := newStatus(func(m *model) { m.editReportsOf(reportNeedsReset, 1, 2, 3) })
	if !strings.Contains(fmt.Sprint(lost.Details), "discard-ranges") {
		t.Errorf("expected discard-ranges in %v", lost.Details)
	}
}

// The voters are uneven while one is being replaced.
func TestFailedVoterIsNotReportedAsUnequalZones(t *testing.T) {
	m := newModel(t, 6)
	m.state.VoterNames, m.state.Voters = []string{"node-1", "node-2", "node-3", "node-4"}, make([]wire.Voter, 4)
	m.state.ActiveVoterCount, m.state.TargetVoterCount = 4, 4
	m.runFor(downTimeout)
	if details := m.getStatus().Details; !strings.Contains(fmt.Sprint(details), actionZones) {
		t.Errorf("expected the advice on zones without a failure, in %v", details)
	}
	m.silent[5], m.state.TargetVoterCount = true, 5
	m.runFor(2 * downTimeout)
	requireDetails(t, m.getStatus(), "node node-5 is down", actionZones)
}

// A voter stays active for 500 ms after its crash, and its last report can be older.
func TestVoterThatDoesNotReportLowersTheTolerance(t *testing.T) {
	m := newModel(t, 6)
	node := *m.Topology.FindNode(6)
	node.Roles = []wire.Role{wire.RoleSequencer}
	m.commitChanges([]wire.Change{{PutNode: &node}})
	m.silent[6] = true
	m.runFor(downTimeout)
	expected := m.getStatus().FailureTolerance - 1
	m.ActiveVoterNames = []string{node.Name}
	if tolerance := m.getStatus().FailureTolerance; tolerance != expected {
		t.Errorf("the tolerance is %d, expected %d", tolerance, expected)
	}
}
