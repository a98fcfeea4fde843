package kvtest

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

var modelSuite = Suite{UseSynctest: true, OpenClients: func(_ testing.TB, clientCount int) []kv.Store { return NewModel().NewClients(clientCount) }}

func TestModelConformance(t *testing.T) {
	modelSuite.RunConformance(t)
}

func TestCapableModelConformsBehindAFaultStore(t *testing.T) {
	Suite{UseSynctest: true, OpenClients: func(t testing.TB, clientCount int) []kv.Store {
		clients := NewCapableModel().NewClients(clientCount)
		for i := range clients {
			clients[i] = NewFaultStore(clients[i])
		}
		if offered := clients[0].GetCapabilities(); !offered.Adds || !offered.Reservations || !offered.ExactConflictKeys ||
			offered.FreshReader == nil || offered.BulkReader == nil || offered.Splitter == nil {
			t.Fatalf("the FaultStore offers only %+v", offered)
		}
		return clients
	}}.RunConformance(t)
}

func TestModelComparison(t *testing.T) {
	modelSuite.RunModelComparison(t, 1, 2000)
}

func TestClientRecentVersionOmitsOtherClientsCommits(t *testing.T) {
	modelSuite.runCase(t, "model", func(first, second *tester) {
		second.commitMutations(newSet("k", "1"))
		first.requireContents(first.getReadVersion(), "k", "1")
		first.requireContents(first.getRecentReadVersion())
	})
}

func TestModelClockControls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := NewModel()
		client := &tester{t, t.Context(), model}
		before := client.getReadVersion()
		model.AdvanceStoreTime(time.Minute)
		model.ShiftClock(-time.Hour)
		model.AdvanceStoreTime(100 * time.Second)
		after := client.getReadVersion()
		if after.StoreTime-before.StoreTime != 160*time.Second || after.WallTime.Sub(before.WallTime) != 159*time.Second {
			t.Fatalf("clocks moved from %+v to %+v, expected store time +160s and wall time +159s", before, after)
		}
		model.ResetWallTime()
		if change := client.getReadVersion().WallTime.Sub(before.WallTime); change != 160*time.Second-time.Hour {
			t.Fatalf("after the reset the wall time has changed by %v, expected -57m20s", change)
		}
		_, err := model.Get(t.Context(), before.Version, newKeys("k"))
		client.requireError("Get at the earlier version", err, kv.ErrVersionTooOld)
	})
}
