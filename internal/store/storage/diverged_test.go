package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestNoCatchUpKeepsRowsFromBeforeAForcedRecoveryReadable(t *testing.T) {
	for _, hasHandoff := range []bool{false, true} {
		n := newLocalNode(t, vfs.NewMem(), "/storage", 1<<20)
		n.commitStep(encodeMutations(kv.Set([]byte("lost"), nil)))
		recoveryVersion := n.version + 10
		lookup := gapLookup{after: n.version, position: wire.OrderPosition{
			Version: recoveryVersion + 2, Topology: n.topology, TrimVersion: recoveryVersion + 1, RecoveryVersion: recoveryVersion,
		}}
		if hasHandoff {
			lookup.chunk = &wire.HandoffChunk{Spans: getAllKeys(), Steps: []wire.HandoffStep{{Version: recoveryVersion + 1}}}
		}
		requireNoError(t, n.finishGapLookup(t.Context(), lookup))
		if !n.spans.GetMissing().ContainsKey([]byte("lost")) {
			t.Errorf("with hasHandoff %t the key has state %+v, expected a full copy", hasHandoff, n.spans.FindInterval([]byte("lost")).State)
		}
	}
}

func TestStateUnderAnotherNodeIDClaimsOnlyItsOwnRows(t *testing.T) {
	n := newLocalNode(t, vfs.NewMem(), "/storage", 1<<20)
	n.nodeID, n.topology = 1, n.topology.Apply([]wire.Change{
		{PutNode: &wire.Node{ID: 2}}, {Split: []byte("m")}, {Assign: &wire.KeyRange{Begin: []byte("m"), Replicas: []wire.NodeID{2}}},
	})
	requireNoError(t, n.flushBeforeClose())
	state, err := loadState(n.database, 2)
	requireNoError(t, err)
	if len(state.spans.GetMaintained()) > 0 || !state.retained.ContainsKey([]byte("a")) || state.retained.ContainsKey([]byte("m")) {
		t.Errorf("maintained keys %q and retained keys %q, expected none and those of node 1", state.spans.GetMaintained(), state.retained)
	}
}
