package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// parseRequest takes the arguments of `lamina regions`, with -REGION for a drained one.
func parseRequest(text string) (request wire.RegionsRequest) {
	for argument := range strings.FieldsSeq(text) {
		region := wire.Region{Name: argument, ReplicaCount: wire.KeepReplicaCount}
		if name, count, hasCount := strings.Cut(argument, "="); hasCount {
			region = wire.Region{Name: name, ReplicaCount: int(count[0] - '0')}
		}
		if name, isDrained := strings.CutPrefix(argument, "-"); isDrained {
			request.DrainedRegions = append(request.DrainedRegions, name)
		} else {
			request.Regions = append(request.Regions, region)
		}
	}
	return request
}

// newLayoutModel is newRegionalModel with 12 settled ranges. No node votes, so drains can end.
func newLayoutModel(t *testing.T, layout string) *model {
	m := newRegionalModel(t)
	m.state.VoterNames = nil
	m.runFor(downTimeout)
	m.setRegions(layout)
	m.splitEvenly(11)
	m.runFor(30 * time.Second)
	return m
}

func (m *model) setRegions(text string) {
	m.t.Helper()
	changes, err := m.planRegions(parseRequest(text))
	if err != nil {
		m.t.Fatalf("%s: %v", text, err)
	}
	m.commitChanges(changes)
}

func (m *model) registerInRegion(name, region string) error {
	_, changes, err := m.planRegistration(wire.Node{
		Name: name, Address: name, Region: region, Zone: name, Roles: newTestNode(0).Roles, RegisteredEpoch: m.Topology.Epoch,
	})
	m.commitChanges(changes)
	return err
}

func (m *model) drainNodes(ids ...wire.NodeID) {
	m.t.Helper()
	for _, id := range ids {
		changes, err := m.planDrain(m.findNode(id).Name)
		if err != nil {
			m.t.Fatal(err)
		}
		m.commitChanges(changes)
	}
}

// expectCounts checks the replicas of every range in the regions "0", "1" and so on.
func (m *model) expectCounts(expected ...int) {
	m.t.Helper()
	for _, r := range m.ranges {
		counts := make([]int, len(expected))
		for _, id := range r.Replicas {
			counts[m.findNode(id).Region[0]-'0']++
		}
		if !slices.Equal(counts, expected) || len(r.Learners) > 0 {
			m.t.Fatalf("the range at %x has %v replicas by region and the learners %v, expected %v", r.Begin, counts, r.Learners, expected)
		}
	}
}

// runChecked requires three replicas in two regions in every round, and at most one copy at a time into a region with none.
func (m *model) runChecked(duration time.Duration) {
	m.t.Helper()
	for range duration / planInterval {
		m.runFor(planInterval)
		for _, r := range m.ranges {
			copiesTwice := func(id wire.NodeID) bool {
				return m.countInDomain(r.Replicas, m.getDomain(id)) == 0 && m.countInDomain(r.Learners, m.getDomain(id)) > 1
			}
			if len(r.Replicas) < 3 || m.isInOneDomain(r.Replicas) || slices.ContainsFunc(r.Learners, copiesTwice) {
				m.t.Fatalf("the range at %x has the replicas %v and the learners %v", r.Begin, r.Replicas, r.Learners)
			}
		}
	}
}

func TestEveryLayoutBecomesEveryOther(t *testing.T) {
	layouts := [][]int{{1, 1, 1}, {2, 2, 2}, {2, 2, 0}, {0, 3, 3}, {2, 1, 2}}
	format := func(counts []int) string { return fmt.Sprintf("0=%d 1=%d 2=%d", counts[0], counts[1], counts[2]) }
	for _, first := range layouts {
		m := newLayoutModel(t, format(first))
		for _, second := range layouts {
			for _, counts := range [][]int{second, first} {
				m.setRegions(format(counts))
				m.runChecked(5 * time.Second)
				m.expectCounts(counts...)
				m.expectSettled()
			}
		}
	}
}

func TestOnlyThreeReplicasAreRebuiltOutsideALostRegion(t *testing.T) {
	for layout, expected := range map[string][]int{"0=2 1=2 2=2": {2, 2, 2}, "0=2 1=2 2=0": {1, 3, 0}} {
		m := newLayoutModel(t, layout)
		m.setSilent(true, 1, 4, 7)
		m.runChecked(defaultMinRebuildDelay + 10*time.Second)
		m.expectCounts(expected...)
	}
}

func TestNodeDrainsWhileAnotherRegionIsLost(t *testing.T) {
	for _, wasErased := range []bool{false, true} {
		m := newLayoutModel(t, "0=2 1=2 2=2")
		if wasErased {
			m.editReportsOf(reportNeedsReset, 1)
			m.runFor(planInterval)
		}
		m.setSilent(true, 1, 4, 7)
		m.runFor(2 * downTimeout)
		lostCount := m.describeNodes()[3].ReplicaCount
		m.drainNodes(2)
		m.runChecked(time.Minute)
		if m.findNode(2) != nil || m.describeNodes()[2].ReplicaCount != lostCount {
			t.Errorf("node 2 must leave, and node 4 keep %d replicas; the ranges are %v", lostCount, m.Topology.Ranges)
		}
	}
}

func TestRegionIsReplacedUnderANewName(t *testing.T) {
	for _, count := range []int{1, 2} {
		for _, isLost := range []bool{false, true} {
			m := newLayoutModel(t, fmt.Sprintf("0=%d 1 2=%[1]d", count))
			m.setSilent(isLost, 1, 4, 7)
			m.runFor(2 * downTimeout)
			for _, expectsRefusal := range []bool{true, false} {
				for _, name := range []string{"new-1", "new-2"} {
					if err := m.registerInRegion(name, "3"); (err != nil) != expectsRefusal {
						t.Fatalf("the registration of %s returned %v", name, err)
					}
				}
				m.setRegions(fmt.Sprintf("1 2 3=%d -0", count))
				m.runChecked(time.Second)
			}
			m.runChecked(time.Minute)
			m.expectCounts(0, 1, count, count)
			m.expectSettled()
			if len(m.nodes) != 8 {
				t.Errorf("the nodes are %v", ListNames(m.Topology.Nodes))
			}
		}
	}
}

func TestClusterReturnsToOneRegion(t *testing.T) {
	m := newLayoutModel(t, "0=2 1=2 2=2")
	m.state.TargetVoterCount = 3
	m.runFor(planInterval)
	m.setRegions("1 -0 -2")
	m.runFor(time.Minute)
	m.expectCounts(0, 3)
	if len(m.nodes) != 3 || m.Topology.SpansRegions {
		t.Errorf("the nodes are %v, and the regions %v", ListNames(m.Topology.Nodes), m.Topology.Regions)
	}
}

func TestMisspeltRegionChangesNothing(t *testing.T) {
	m := newLayoutModel(t, "0 1 2")
	for _, name := range []string{"new", "node-1"} {
		epoch, err := m.Topology.Epoch, m.registerInRegion(name, "O")
		if err == nil || m.Topology.Epoch != epoch || !strings.Contains(fmt.Sprint(m.getStatus().Problems), "node "+name+" cannot join") {
			t.Errorf("%s: error %v, problems %q", name, err, m.getStatus().Problems)
		}
	}
	m.runFor(2 * waitingNodeTimeout)
	m.expectSettled()
}

func TestUnsafeLayoutIsRefused(t *testing.T) {
	m := newLayoutModel(t, "0=3 1=1 2=1")
	m.drainNodes(3)
	for text, expected := range map[string]string{
		"0 1":           "list three to survive the loss of any",
		"0 1 3":         `no store node is in region "3"`,
		"0 1 1":         "listed twice",
		"0=4 1 2":       "choose 0 to 3",
		"0=3 1=0 2=0":   "replicas in fewer than two regions",
		"0=2 1=1 2=0":   "region 1 needs 2 replicas beside a witness",
		"0 1 2=3":       "region 2 has 2 storage nodes for 3 replicas",
		"0 -1 -2":       "3 store nodes for 5 voters",
		"0=2 -1 -2":     "a cluster in one region has 3 replicas",
		"0 1 2 -2":      "both listed and drained",
		"0=2 1=2 2=2 3": `no store node is in region "3"`,
	} {
		if _, err := m.planRegions(parseRequest(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected %q", text, err, expected)
		}
	}
	_ = m.registerInRegion("new", "3")
	if _, err := m.planRegions(parseRequest("0 1 3")); err == nil || !strings.Contains(err.Error(), "add --drain 2") {
		t.Errorf("omitting a region returned %v", err)
	}
	_, _, _ = m.planRegistration(wire.Node{Name: "other", Address: "other", Region: "3", Zone: "node-1"})
	if _, err := m.planRegions(parseRequest("0 1 3 -2")); err == nil || !strings.Contains(err.Error(), "its own --zone names") {
		t.Errorf("a zone in two regions returned %v", err)
	}
	if _, err := m.planDrain("node-1"); err == nil || !strings.Contains(err.Error(), "region 0 would have 2 storage nodes") {
		t.Errorf("draining a node that the layout needs returned %v", err)
	}
}

func TestLogIsKeptBesideAWitnessUntilItIsFull(t *testing.T) {
	m := newLayoutModel(t, "0=2 1=2 2=0")
	m.setSilent(true, 1, 4, 7)
	silenceVersion := m.Version
	m.runFor(3 * time.Minute)
	if m.TrimVersion > silenceVersion {
		t.Errorf("the log is trimmed to version %d, which only one region has flushed", m.TrimVersion)
	}
	const lossRisk = "it has the only copy of recent writes"
	if risk := m.describeRegionLoss("1"); risk == "" || strings.Contains(risk, lossRisk) {
		t.Errorf("the risk of region 1 is %q before the trim", risk)
	}
	m.state.VoterNames, m.state.RetainedBytes = []string{"node-3"}, 100<<30 // of 256 GiB that are free
	m.runFor(2 * maxTrimAge)
	if m.TrimVersion > silenceVersion || m.admission.ShedPercent > 0 {
		t.Errorf("the trim version is %d and the admission %+v, although the order records are within the budget", m.TrimVersion, m.admission.Admission)
	}
	m.state.RetainedBytes = 1 << 40
	m.runFor(time.Second)
	if age := m.getAge(m.TrimVersion); age > maxFlushAge {
		t.Errorf("the full log has %v", age)
	}
	if m.admission.ShedPercent > 0 {
		t.Errorf("the admission is %+v after the trim", m.admission.Admission)
	}
	for _, region := range m.describeRegions() {
		if strings.Contains(region.Risk, lossRisk) != (region.Name == "1") {
			t.Errorf("the risk of region %s is %q after the trim", region.Name, region.Risk)
		}
	}
}

func TestCommitsAreThrottledUnlessTwoRegionsKeepUp(t *testing.T) {
	for _, test := range []struct {
		layout      string
		lagging     []wire.NodeID
		isThrottled bool
	}{
		{"0=2 1=2 2=2", []wire.NodeID{1, 4, 7}, false},
		{"0=2 1=2 2=2", []wire.NodeID{1, 4, 7, 2, 5, 8}, true},
		{"0=2 1=2 2=0", []wire.NodeID{1}, false},
		{"0=2 1=2 2=0", []wire.NodeID{1, 4, 7}, true},
	} {
		m := newLayoutModel(t, test.layout)
		m.editReportsOf(func(report *wire.Report) { report.Storage.BacklogPercent = 100 }, test.lagging...)
		m.runFor(5 * time.Second)
		if admission := m.admission.Admission; (admission.ShedPercent+admission.RangeShedPercent > 0) != test.isThrottled {
			t.Errorf("%+v: the admission is %+v", test, admission)
		}
	}
}

func TestFullDisksRefuseCommitsOnlyIfTheOtherReplicasCannotTrim(t *testing.T) {
	for _, test := range []struct {
		layout    string
		full      []wire.NodeID
		isRefused bool
	}{
		{"0=2 1=2 2=0", []wire.NodeID{1, 4, 7}, false},
		{"0=2 1=2 2=0", []wire.NodeID{1, 4, 7, 2}, true},
		{"0=2 1=2 2=2", []wire.NodeID{1, 4, 7, 2}, false},
		{"0=2 1=2 2=2", []wire.NodeID{1, 4, 7, 2, 5, 8}, true},
	} {
		m := newLayoutModel(t, test.layout)
		m.editReportsOf(func(report *wire.Report) { report.DiskFreeBytes = 0 }, test.full...)
		m.runFor(planInterval)
		if admission := m.admission.Admission; (admission.ShedPercent == 100) != test.isRefused {
			t.Errorf("%+v: the admission is %+v", test, admission)
		}
	}
}

// No command ends a drain, so writes would stay stopped until the failed nodes return.
func TestDrainOfRegionsIsRefusedIfWritesWouldStop(t *testing.T) {
	for _, test := range []struct {
		request   string
		silent    []wire.NodeID
		isRefused bool
	}{
		{"0 -1 -2", []wire.NodeID{1, 4, 7}, true},
		{"0 -1 -2", []wire.NodeID{1, 4}, true},
		{"0 -1 -2", []wire.NodeID{1, 2, 5, 8}, false},
		{"0 1 3 -2", []wire.NodeID{1, 4, 7}, false},
		{"0 1 3 -2", []wire.NodeID{1, 4, 7, 2}, false},
		{"0 1 3 -2", []wire.NodeID{1, 4, 7, 2, 5}, true},
		{"0 1 3 -2", []wire.NodeID{1, 4, 7, 2, 5, 3, 6, 9}, false},
	} {
		m := newLayoutModel(t, "0 1 2")
		m.state.TargetVoterCount = 3
		m.setSilent(true, test.silent...)
		m.runFor(2 * downTimeout)
		_ = m.registerInRegion("new", "3")
		_, err := m.planRegions(parseRequest(test.request))
		if (err != nil) != test.isRefused || (err != nil && !strings.Contains(err.Error(), `writes would stop, because the log nodes ["node-1"`)) {
			t.Errorf("%+v: error %v", test, err)
		}
	}
}

func TestRegionHoldsBatchesUntilItsReplacementHasJoined(t *testing.T) {
	m := newLayoutModel(t, "0 1 2")
	m.setSilent(true, 1, 4, 7)
	m.runFor(2 * downTimeout)
	_ = m.registerInRegion("new", "3")
	m.setRegions("0 1 3 -2")
	for round := range 20 {
		if round == 10 {
			if err := m.registerInRegion("new", "3"); err != nil {
				t.Fatal(err)
			}
		}
		if !wire.NewHolderRule(m.Topology).AcceptsHolders(m.listWritableLogNodes(m.nodes)) {
			t.Fatalf("no batch can be written in round %d; the nodes are %+v", round, m.Topology.Nodes)
		}
		m.runFor(planInterval)
	}
	if slices.ContainsFunc(m.nodes, func(node *nodeState) bool { return node.Region == "2" && !node.IsDraining }) {
		t.Errorf("region 2 does not drain; the nodes are %+v", m.Topology.Nodes)
	}
}

func TestDrainOfAnUnknownRegionIsRefused(t *testing.T) {
	m := newLayoutModel(t, "0 1 2")
	_ = m.registerInRegion("new", "3")
	for _, text := range []string{"0 1 2 -two", "0 1 3 -2 -two"} {
		_, err := m.planRegions(parseRequest(text))
		if err == nil || !strings.Contains(err.Error(), `--drain names region "two"`) {
			t.Errorf("%s: error %v, expected a refusal that names the region", text, err)
		}
	}
	m.setRegions("0 1 3 -2")
	m.setRegions("0 1 3 -2") // A repetition during the drain is accepted.
}

func TestStatusIsNotHealthyUntilDrainedRegionsHaveLeft(t *testing.T) {
	m := newLayoutModel(t, "0=2 1=2 2=2")
	m.state.TargetVoterCount = 3
	m.runFor(planInterval)
	m.setRegions("1 -0 -2")
	m.runFor(planInterval)
	for _, expected := range []string{"region 0 is draining; store nodes left: 3", "region 2 is draining; store nodes left: 3"} {
		if status := m.getStatus(); status.IsHealthy || !slices.Contains(status.Problems, expected) {
			t.Errorf("the problems are %q, expected %q", status.Problems, expected)
		}
	}
	m.runFor(time.Minute)
	m.expectSettled()
}

func TestStatusWarnsOfADrainingNode(t *testing.T) {
	m := newLayoutModel(t, "0 1 2")
	m.drainNodes(3)
	m.runFor(planInterval)
	expected := health.Problem{Message: "node node-3 is draining", Action: actionDraining, IsWarning: true}
	if status := m.getStatus(); !status.IsHealthy || !slices.Contains(status.Details, expected) {
		t.Errorf("the details are %+v, expected a healthy status with %+v", status.Details, expected)
	}
}

func TestRegionsAreRefusedWhileADrainingNodeHasNone(t *testing.T) {
	m := newModel(t, 9)
	m.drainNodes(9)
	for _, node := range m.Topology.Nodes[:8] {
		node.Region = node.Zone
		m.commitChanges([]wire.Change{{PutNode: &node}})
	}
	if _, err := m.buildRegionChanges(parseRequest("0 1 2")); err == nil || !strings.Contains(err.Error(), "node-9 has no region") {
		t.Errorf("listing the regions returned %v", err)
	}
	m.runFor(time.Minute)
	if !m.Topology.SpansRegions {
		t.Errorf("the regions are not recorded; the nodes are %+v", m.Topology.Nodes)
	}
}

// stallNodes makes ids report without applying further versions, as if they could not reach the log nodes.
func (m *model) stallNodes(ids ...wire.NodeID) {
	stallVersion := m.Version
	m.editReportsOf(func(report *wire.Report) { report.Storage.AppliedVersion = stallVersion }, ids...)
}

func TestStalledRegionKeepsItsReplicasAndTheLogBesideAWitness(t *testing.T) {
	m := newLayoutModel(t, "0=2 1=2 2=0")
	m.drainNodes(7, 8) // No node is spare.
	m.runFor(time.Minute)
	stallVersion := m.Version
	m.stallNodes(1, 4)
	m.runFor(defaultMaxRebuildDelay + time.Minute)
	m.expectCounts(2, 2, 0)
	if m.TrimVersion > stallVersion {
		t.Errorf("the log is trimmed to version %d, which only one region has flushed", m.TrimVersion)
	}
}

// Node 1 is down for so long that the log is trimmed past it. Only node 4 can then restore its region from the log.
func TestSurplusReplicaIsNotTheLastIntactOneOfItsRegion(t *testing.T) {
	for _, ids := range [][]wire.NodeID{{1, 4}, {4, 1}} {
		m := newLayoutModel(t, "0=2 1=2 2=0")
		m.drainNodes(7)
		m.runFor(time.Minute)
		m.setSilent(true, ids[0])
		m.runFor(defaultMinRebuildDelay - 10*time.Second)
		m.setSilent(true, ids[1])
		m.runFor(defaultMaxRebuildDelay + time.Minute)
		m.expectCounts(1, 3, 0)
		if slices.ContainsFunc(m.ranges, func(r *rangeState) bool { return !r.HasMember(ids[1]) }) {
			t.Errorf("node %d has lost replicas; the ranges are %v", ids[1], m.Topology.Ranges)
		}
	}
}

func TestStalledReplicasThrottleCommitsOnlyIfTheOthersCannotTrim(t *testing.T) {
	for _, test := range []struct {
		layout      string
		stalled     []wire.NodeID
		isThrottled bool
	}{
		{"0=2 1=2 2=0", []wire.NodeID{1, 4, 7}, false},
		{"0=2 1=2 2=0", []wire.NodeID{1, 4, 7, 2, 5, 8}, true},
		{"0=2 1=2 2=2", []wire.NodeID{1, 4, 7, 2}, false},
		{"0=2 1=2 2=2", []wire.NodeID{1, 4, 7, 2, 5, 8}, true},
	} {
		m := newLayoutModel(t, test.layout)
		m.stallNodes(test.stalled...)
		m.runFor(3 * downTimeout)
		if admission := m.admission.Admission; (admission.ShedPercent+admission.RangeShedPercent > 0) != test.isThrottled {
			t.Errorf("%+v: the admission is %+v", test, admission)
		}
	}
}

func TestOnlyCopyInOneDomainIsAProblemUntilAnotherHasCaughtUp(t *testing.T) {
	for _, isStalled := range []bool{false, true} {
		zones := newModel(t, 4)
		zones.assignReplicas(1, 4, 2)
		zones.setSilent(true, 3)
		for domain, m := range map[string]*model{"region 0": newLayoutModel(t, "0=2 1=2 2=0"), "zone 0": zones} {
			expectProblem := func(isExpected bool) {
				t.Helper()
				status := m.getStatus()
				if strings.Contains(fmt.Sprint(status.Problems), "if "+domain+" is lost") != isExpected {
					t.Errorf("%s, isStalled=%t: the problems are %q, isExpected=%t", domain, isStalled, status.Problems, isExpected)
				}
			}
			m.setSilent(!isStalled, 2, 5, 8)
			m.stallNodes(2, 5, 8)
			m.runFor(time.Minute)
			expectProblem(false)
			stall := m.editReport
			m.editReport = func(report *wire.Report) { stall(report); report.Log.RetainedBytes = 1 << 40 }
			m.runFor(time.Second)
			expectProblem(true)
			m.editReportsOf(nil)
			m.setSilent(false, 2, 5, 8)
			m.runFor(time.Minute)
			expectProblem(false)
		}
	}
}

// The nodes repeat their registrations only after several plans, and under another leader.
func TestRenamedRegionKeepsItsNodes(t *testing.T) {
	m, names := newLayoutModel(t, "0 1 2"), []string{"node-1", "node-4", "node-7"}
	m.setSilent(true, 1, 4, 7)
	m.runFor(2 * downTimeout)
	for _, name := range names {
		_ = m.registerInRegion(name, "3")
	}
	m.setRegions("3 1 2")
	m.changeLeader()
	m.runFor(2 * downTimeout)
	for _, name := range names {
		if err := m.registerInRegion(name, "3"); err != nil || m.Topology.FindNodeByName(name).IsDraining {
			t.Errorf("%s: error %v; the nodes are %+v", name, err, m.Topology.Nodes)
		}
	}
	m.setSilent(false, 1, 4, 7)
	m.runFor(time.Minute)
	m.expectCounts(0, 1, 1, 1)
	m.expectSettled()
}
