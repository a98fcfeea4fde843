package client

import (
	"slices"
	"testing"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestEachStorageNodeHasOnePusher(t *testing.T) {
	topology := &wire.Topology{}
	for i, zone := range []string{"a", "b", "c"} {
		topology.Nodes = append(topology.Nodes, wire.Node{ID: wire.NodeID(i + 1), Zone: zone, Roles: []wire.Role{wire.RoleStorage}})
	}
	const storageA, storageB, storageC = 1 << 1, 1 << 2, 1 << 3
	logA, logB, logC := &wire.Node{Zone: "a"}, &wire.Node{Zone: "b"}, &wire.Node{Zone: "c"}
	for name, test := range map[string]struct {
		previous, added []appendAttempt
		expected        []wire.Bitmap
	}{
		"a holder per zone": {
			added:    []appendAttempt{{node: logC}, {node: logA}, {node: logB}},
			expected: []wire.Bitmap{{storageC}, {storageA}, {storageB}},
		},
		"zones without a responsive holder": {
			added:    []appendAttempt{{node: logA}, {node: logA}, {node: logB, isSuspect: true}},
			expected: []wire.Bitmap{{storageA | storageB | storageC}, nil, nil},
		},
		"replacement of an overdue holder": {
			previous: []appendAttempt{
				{node: logA, state: appendDurable, pushTargets: wire.Bitmap{storageA}},
				{node: logB, state: appendOverdue, pushTargets: wire.Bitmap{storageB}},
				{node: logC, state: appendPending, pushTargets: wire.Bitmap{storageC}},
			},
			added:    []appendAttempt{{node: logA}},
			expected: []wire.Bitmap{{storageB}},
		},
	} {
		assignPushTargets(topology, test.previous, test.added)
		for i, expected := range test.expected {
			if actual := test.added[i].pushTargets; !slices.Equal(actual, expected) {
				t.Errorf("%s: holder %d has targets %04b, expected %04b", name, i, actual, expected)
			}
		}
	}
}
