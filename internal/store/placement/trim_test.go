package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// trimPastFlushOf stops a node just before a flush, so the next trim passes its last flush but not its DownVersion.
// A stalled node keeps reporting, and has no DownVersion.
func (m *model) trimPastFlushOf(id wire.NodeID, isStalled bool) {
	m.t.Helper()
	for m.getAge(m.findNode(id).getDurableVersion()) < wire.FlushInterval-time.Second {
		m.runFor(planInterval)
	}
	m.setSilent(!isStalled, id)
	m.stallNodes(id)
	m.runFor(maxReplayLag + planInterval)
	if node := m.findNode(id); m.TrimVersion <= node.getDurableVersion() || (node.IsDown && m.TrimVersion > node.DownVersion) {
		m.t.Fatalf("trim version %d, expected one between flush %d and DownVersion %d", m.TrimVersion, node.getDurableVersion(), node.DownVersion)
	}
}

func TestNewLeaderKeepsTheLastIntactReplicaOfARegion(t *testing.T) {
	for _, isStalled := range []bool{false, true} {
		for _, ids := range [][]wire.NodeID{{1, 4}, {4, 1}} {
			m := newLayoutModel(t, "0=2 1=2 2=0")
			m.drainNodes(7)
			m.runFor(time.Minute)
			m.trimPastFlushOf(ids[0], isStalled)
			if isStalled { // A restart must keep Node.MayLackWrites.
				if err := m.registerInRegion(m.findNode(ids[0]).Name, "0"); err != nil {
					t.Fatal(err)
				}
			}
			m.setSilent(true, ids...)
			m.changeLeader()
			m.runFor(defaultMaxRebuildDelay + time.Minute)
			m.expectCounts(1, 3, 0)
			if slices.ContainsFunc(m.ranges, func(r *rangeState) bool { return !r.HasMember(ids[1]) }) || len(m.countOnlyCopies()) > 0 {
				t.Errorf("isStalled=%t: node %d is not the intact replica of every range; only copies %v", isStalled, ids[1], m.countOnlyCopies())
			}
		}
	}
}

func TestNewLeaderReportsAnOnlyCopyUntilTheOutdatedReplicaHasCaughtUp(t *testing.T) {
	m := newModel(t, 4)
	m.assignReplicas(1, 4, 2)
	m.setSilent(true, 3)
	m.runFor(2 * downTimeout)
	m.state.VoterNames, m.state.RetainedBytes = []string{"node-1"}, 1<<40
	m.trimPastFlushOf(2, false)
	m.state.RetainedBytes = 0
	expectRangeCount := func(expected int) {
		t.Helper()
		m.setSilent(true, 2)
		m.changeLeader()
		m.runFor(2 * downTimeout)
		if actual := m.getStatus().SingleDomainRangeCount; actual != expected {
			t.Errorf("%d ranges have their only copy in one zone, expected %d", actual, expected)
		}
	}
	expectRangeCount(1)
	m.setSilent(false, 2)
	m.editReportsOf(reportIncompleteCopy, 2)
	m.runFor(time.Second)
	expectRangeCount(1)
	m.setSilent(false, 2)
	m.editReportsOf(nil)
	m.runFor(time.Second)
	expectRangeCount(0)
}

// Nodes 1, 4 and 7 are in one zone.
func TestSurplusReplicaIsNotTheLastIntactOneOutsideAZone(t *testing.T) {
	for name, test := range map[string]struct {
		resolve func(*model)
		// outside holds the replicas that remain outside the zone.
		outside []wire.NodeID
	}{
		"the replica returns": {func(m *model) { m.setSilent(false, 2) }, []wire.NodeID{2}},
		"another node starts": {func(m *model) { m.setSilent(false, 6) }, []wire.NodeID{6}},
		"the replica drains":  {func(m *model) { m.drainNodes(2) }, nil},
		"the log is full":     {func(m *model) { m.state.VoterNames, m.state.RetainedBytes = []string{"node-1"}, 1<<40 }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 9)
			m.setSilent(true, 2, 3, 5, 6, 8, 9)
			silenceVersion := m.Version
			m.runFor(2 * downTimeout)
			m.assignReplicas(1, 4, 2)
			m.runFor(defaultMaxRebuildDelay + time.Minute)
			m.expectReplicas(1, 2, 4, 7)
			if m.TrimVersion > silenceVersion {
				t.Errorf("the log is trimmed to version %d, which only one zone has flushed", m.TrimVersion)
			}
			test.resolve(m)
			m.runFor(time.Minute)
			if replicas := m.ranges[0].Replicas; len(replicas) != 3 || !slices.Equal(subtractIDs(replicas, []wire.NodeID{1, 4, 7}), test.outside) {
				t.Errorf("the replicas are %v, expected three, with %v outside the zone", replicas, test.outside)
			}
		})
	}
}

func TestOrderRecordsCountOnlyTowardsTheBudgetOfVoters(t *testing.T) {
	m := newModel(t, 3)
	m.state.RetainedBytes = 100 << 30
	m.editReportsOf(func(report *wire.Report) { report.DiskFreeBytes = 50 << 30 }, 1) // The others have 256 GiB.
	for voterName, expected := range map[string]bool{"node-1": true, "node-2": false} {
		m.state.VoterNames = []string{voterName}
		m.runFor(planInterval)
		if m.isOverBudget != expected {
			t.Errorf("with voter %s, isOverBudget=%t, expected %t", voterName, m.isOverBudget, expected)
		}
	}
}

// Nodes 1, 4, 7, 10 and 13 are in one zone. Nodes 14 to 16 hold the log, so no drain stops writes.
func TestAbsentReplicaOutsideAZoneDoesNotBlockEvacuation(t *testing.T) {
	for name, evacuate := range map[string]func(*model, wire.NodeID){
		"a running node drains": func(m *model, id wire.NodeID) { m.drainNodes(id) },
		"a down node drains":    func(m *model, id wire.NodeID) { m.setSilent(true, id); m.drainNodes(id) },
		"a node is down":        func(m *model, id wire.NodeID) { m.setSilent(true, id) },
		"a node lacks space": func(m *model, id wire.NodeID) {
			editReport := m.editReport
			m.editReport = func(report *wire.Report) {
				editReport(report)
				if report.Node == id {
					report.DiskFreeBytes = 1 << 20
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 16)
			for _, state := range m.nodes {
				node := *state.Node
				node.Roles = []wire.Role{wire.RoleStorage}
				if node.ID > 13 {
					node.Roles = []wire.Role{wire.RoleLog}
				}
				m.commitChanges([]wire.Change{{PutNode: &node}})
			}
			m.editReportsOf(reportOpening, 14, 15, 16) // The model reports storage for every node.
			m.setSilent(true, 2, 3, 5, 6, 8, 9, 11, 12)
			silenceVersion := m.Version
			m.runFor(2 * downTimeout)
			m.assignReplicas(1, 4, 2)
			m.runFor(defaultMaxRebuildDelay + time.Minute)
			if replicas := m.ranges[0].Replicas; len(replicas) != 4 {
				t.Fatalf("the replicas are %v, expected three in the zone and node 2", replicas)
			}
			moveCount := m.moveCount
			evacuate(m, 4)
			m.runFor(defaultMaxRebuildDelay + time.Minute)
			r := m.ranges[0]
			if len(r.Replicas) != 4 || r.HasMember(4) || !r.HasMember(2) || m.countCurrentCopies(r, r.Replicas) != 3 {
				t.Errorf("the replicas are %v, expected node 2 and three current ones other than node 4", r.Replicas)
			}
			if actual := m.moveCount - moveCount; actual != 1 {
				t.Errorf("%d moves started, expected 1", actual)
			}
			if m.TrimVersion > silenceVersion {
				t.Errorf("the log is trimmed to version %d, which only one zone has flushed", m.TrimVersion)
			}
			m.setSilent(false, 2)
			m.runFor(time.Minute)
			r = m.ranges[0]
			if len(r.Replicas) != 3 || !r.HasMember(2) {
				t.Errorf("after node 2 has returned, the replicas are %v, expected three with node 2", r.Replicas)
			}
		})
	}
}
