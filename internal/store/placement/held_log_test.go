package placement

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestDrainedNodeStaysWhileTheBackupHoldsItsBatches(t *testing.T) {
	for _, isRead := range []bool{false, true} {
		m := newModel(t, 4)
		maxExpiry, heldVersion := wire.VersionsIn(20*time.Second), wire.VersionsIn(10*time.Second)
		m.editReportsOf(func(report *wire.Report) { report.Log.MaxExpiry, report.Log.HeldVersion = maxExpiry, heldVersion }, 1)
		m.drainNode("node-1")
		m.runFor(3 * time.Minute)
		if m.findNode(1) == nil {
			t.Fatal("the node left with held batches")
		}
		if isRead {
			heldVersion = maxExpiry
		} else {
			m.runFor(wire.MaxHoldAge - time.Minute)
		}
		m.runFor(10 * time.Second)
		if m.findNode(1) != nil {
			t.Errorf("read=%t: the node has not left", isRead)
		}
	}
}
