package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// newRegionalModel has nine nodes. Each has its own zone, and those with ids 1, 4 and 7 are in region 0.
func newRegionalModel(t *testing.T) *model {
	m := newModel(t, 9)
	for _, node := range m.Topology.Nodes {
		node.Region, node.Zone = node.Zone, node.Name
		m.commitChanges([]wire.Change{{PutNode: &node}})
		if isVoter := node.ID <= 5; isVoter {
			m.state.VoterNames = append(m.state.VoterNames, node.Name)
		}
	}
	m.state.ActiveVoterNames, m.state.TargetVoterCount = m.state.VoterNames, 5
	m.runFor(planInterval) // which records the regions
	return m
}

func (m *model) assignReplicas(ids ...wire.NodeID) {
	m.commitChanges([]wire.Change{{Assign: &wire.KeyRange{Begin: []byte{}, Replicas: ids}}})
}

func (m *model) setSilent(isSilent bool, ids ...wire.NodeID) {
	for _, id := range ids {
		m.silent[id] = isSilent
	}
}

func TestEveryRangeGetsAReplicaInEachRegion(t *testing.T) {
	m := newRegionalModel(t)
	m.assignReplicas(1, 4, 7)
	m.splitEvenly(30)
	m.runFor(time.Minute)
	m.expectSettled()
	for _, r := range m.ranges {
		sharesRegion := func(id wire.NodeID) bool { return m.countInDomain(r.Replicas, m.getDomain(id)) > 1 }
		if slices.ContainsFunc(r.Replicas, sharesRegion) {
			t.Errorf("the range at %x has the replicas %v", r.Begin, r.Replicas)
		}
	}
}

func TestLogIsKeptUntilTwoDomainsHaveFlushed(t *testing.T) {
	for name, m := range map[string]*model{"zones": newModel(t, 9), "regions": newRegionalModel(t)} {
		m.setSilent(true, 2, 3, 5, 6, 8, 9)
		m.runFor(2 * downTimeout)
		m.assignReplicas(1, 4, 2)
		silenceVersion := m.Version
		m.runFor(time.Minute)
		if m.TrimVersion > silenceVersion {
			t.Errorf("%s: the log is trimmed to version %d, which only nodes 1 and 4 have flushed", name, m.TrimVersion)
		}
		m.setSilent(false, 3)
		m.runFor(defaultMaxRebuildDelay)
		if age := m.getAge(m.TrimVersion); age > maxFlushAge {
			t.Errorf("%s: the log has %v with the replicas %v", name, age, m.ranges[0].Replicas)
		}
	}
}

func TestFullLogIsTrimmedAfterFlushesInOneZoneButNotInOneRegion(t *testing.T) {
	for name, exceedLimit := range map[string]func(*model){
		"disk":  func(m *model) { m.editReport = func(report *wire.Report) { report.Log.RetainedBytes = 1 << 40 } },
		"order": func(m *model) { m.state.VoterNames, m.state.RetainedBytes = []string{"node-1"}, 1<<40 },
	} {
		for _, m := range []*model{newModel(t, 9), newRegionalModel(t)} {
			m.setSilent(true, 2, 3, 5, 6, 7, 8, 9)
			m.runFor(2 * downTimeout)
			m.assignReplicas(1, 4, 2)
			exceedLimit(m)
			m.runFor(2 * time.Minute)
			if age := m.getAge(m.TrimVersion); (age > maxFlushAge) != m.Topology.SpansRegions {
				t.Errorf("%s, %ss: the log has %v", name, m.Topology.GetDomainKind(), age)
			}
		}
	}
}

func TestRangeIsNeverConfinedToOneRegion(t *testing.T) {
	m := newRegionalModel(t)
	m.setSilent(true, 2, 3, 5, 6, 8, 9)
	m.runFor(defaultMaxRebuildDelay + time.Minute)
	m.expectReplicas(1, 2, 3, 4)
	m.assignReplicas(1, 4, 7, 2)
	m.runFor(time.Minute)
	m.expectReplicas(1, 2, 4, 7)
	m.setSilent(false, 6)
	m.runFor(time.Minute)
	if replicas := m.ranges[0].Replicas; len(replicas) != 3 || !slices.Contains(replicas, 6) {
		t.Errorf("the replicas are %v, expected node 6 and two in the first region", replicas)
	}
}

func TestStatusSaysWhichRegionsCanBeLost(t *testing.T) {
	for _, test := range []struct {
		inject   func(*model)
		expected string // the start of each region's risk
	}{
		{func(*model) {}, ",,"},
		{func(m *model) { m.setSilent(true, 1, 4, 7) }, ",only 1 of the 5,only 2 of the 5"},
		{func(m *model) { m.setSilent(true, 9) }, "recent batches,recent batches,"},
		{func(m *model) { m.editReportsOf(reportOpening, 2, 3) }, "ranges with no current replica,,"},
		{
			func(m *model) { m.editReportsOf(func(report *wire.Report) { report.Log.IsFailing = true }, 3, 6, 9) },
			"too few log nodes,too few log nodes,",
		},
	} {
		m := newRegionalModel(t)
		m.runFor(downTimeout)
		test.inject(m)
		m.runFor(downTimeout)
		regions := m.getStatus().Regions
		for index, expected := range strings.Split(test.expected, ",") {
			if region := regions[index]; region.CanBeLost != (expected == "") || !strings.HasPrefix(region.Risk, expected) {
				t.Errorf("%+v, expected the risk %q", region, expected)
			}
		}
	}
}

// Nodes 1, 4 and 7 are in one zone. Ten voters are the two sets of a change.
func TestAvoidableMajorityOfVotersInAZoneIsAProblem(t *testing.T) {
	for _, test := range []struct {
		voters, draining []wire.NodeID
		isExpected       bool
	}{
		{voters: []wire.NodeID{1, 2, 3, 4, 5}},
		{voters: []wire.NodeID{1, 2, 4, 5, 7}, isExpected: true},
		{voters: []wire.NodeID{1, 2, 3, 4, 5, 1, 2, 4, 5, 7}, isExpected: true},
		{voters: []wire.NodeID{1, 2, 3, 5, 7, 1, 2, 3, 4, 5}},
		{voters: []wire.NodeID{1, 2, 4, 5, 7}, draining: []wire.NodeID{3, 6, 9}},
	} {
		m := newModel(t, 9)
		m.state.TargetVoterCount = 5
		for _, id := range test.voters {
			m.state.VoterNames = append(m.state.VoterNames, m.Topology.FindNode(id).Name)
		}
		for _, id := range test.draining {
			node := *m.Topology.FindNode(id)
			node.IsDraining = true
			m.commitChanges([]wire.Change{{PutNode: &node}})
		}
		m.runFor(downTimeout)
		problems := m.getStatus().Problems
		if strings.Contains(strings.Join(problems, ""), "has a majority of the sequencer voters") != test.isExpected {
			t.Errorf("%+v: the problems are %q", test, problems)
		}
	}
}

// The first five nodes vote, and a capital zone has only the log role.
func TestLayoutRiskIsDescribed(t *testing.T) {
	for locations, expected := range map[string]string{
		"/a /a /a /a /a /a":       "every copy of the data or of the commit log is in zone a",
		"/a /b /a /b /a /b":       "zone a has 3 of the 5 sequencer voters",
		"/a /b /c /a /b /c":       "",
		"x/a x/b x/c x/a x/b x/c": "",
		"x/a y/b z/c x/d y/e z/f": "",
		"x/a /b /c x/a /b /c":     "node node-2 has no region",
		"x/a y/b x/c y/d x/e y/f": `the store nodes are in the regions ["x" "y"]`,
		"x/a y/b z/c x/d x/e z/f": "region x has 3 of the 5 sequencer voters, so the loss of that region stops",
		"x/a y/b z/c x/d z/e":     "",
		"x/a y/b z/C x/d y/e z/F": "",
		"x/a y/b z/C x/d y/E z/F": "region y has 1 storage nodes for 2 replicas",
		"x/a y/b z/c x/d y/e w/f": "the store nodes are in the regions",
	} {
		nodes := parseNodes(locations)
		var names []string
		for index := range nodes {
			node := &nodes[index]
			node.Name, node.Roles = fmt.Sprint("node-", index+1), []wire.Role{wire.RoleLog}
			if node.Zone == strings.ToLower(node.Zone) {
				node.Roles = append(node.Roles, wire.RoleStorage)
			}
			names = append(names, node.Name)
		}
		actual := DescribeLayoutRisk(new(wire.Topology).Apply(NewGenesis(nodes, 3)), names[:5])
		if !strings.HasPrefix(actual, expected) || (actual == "") != (expected == "") {
			t.Errorf("%s: the risk is %q, expected %q", locations, actual, expected)
		}
	}
}
