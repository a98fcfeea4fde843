package placement

import (
	"slices"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/health"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestZoneRiskIsDescribed(t *testing.T) {
	for zones, expected := range map[string]string{
		"aaaaaa": "every copy of the data or of the commit log is in zone a",
		"ababab": "zone a has 3 of the 5 sequencer voters",
		"abcabc": "",
	} {
		status := wire.ClusterStatus{ReplicationFactor: 3}
		for index, zone := range zones {
			node := wire.Node{Zone: string(zone), Roles: []wire.Role{wire.RoleLog, wire.RoleStorage}}
			status.Nodes = append(status.Nodes, wire.NodeStatus{Node: node, IsVoter: index < 5})
		}
		if actual := describeZoneRisk(&status); !strings.HasPrefix(actual, expected) || (actual == "") != (expected == "") {
			t.Errorf("nodes in the zones %s have the risk %q, expected %q", zones, actual, expected)
		}
	}
}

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
