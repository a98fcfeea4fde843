package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// absence is a scenario in which node 2 has stopped as a replica of all keys, with the rows of initialRows.
type absence struct {
	*harness
	source *testNode
	disk   vfs.FS
}

var (
	streamKey   = string([]byte{kv.AppendClass}) + "sequence-with-a-long-name/0000000001"
	initialRows = []string{"a=1", "b=1", "x=1"}
)

func runAbsence(t *testing.T, scenario func(*absence)) {
	runScenario(t, func(h *harness, first *testNode) {
		second := h.startNode(2, vfs.NewCrashableMem())
		h.changeTopology(newAssignChange("", []wire.NodeID{1, 2}))
		for _, row := range initialRows {
			h.commitMutations(parseSet(row))
		}
		second.expectRows(h.runIdleTicks(2*cheapFlushInterval), allKeys, initialRows...)
		second.stop()
		scenario(&absence{h, first, second.config.FS})
	})
}

// startAfterTrim starts node 2 once the source has flushed, and the commit log is trimmed.
func (a *absence) startAfterTrim() *testNode {
	a.runIdleTicks(2 * cheapFlushInterval)
	a.trimLog()
	return a.startNode(2, a.disk)
}

const thirdID = leaderID + 2

func (a *absence) addThirdNode() {
	a.changeTopology(wire.Change{PutNode: &wire.Node{ID: thirdID, Name: getHostName(thirdID), Address: getAddress(thirdID)}})
	a.startNode(thirdID, vfs.NewMem())
}

func (n *testNode) expectCatchUp(expectsFullCopy bool, expected ...string) {
	n.h.t.Helper()
	n.expectRows(n.h.runIdleTicks(3*time.Second), allKeys, expected...)
	if byteCount := testutil.ToFloat64(n.metrics.copiedBytes); (byteCount > 0) != expectsFullCopy {
		n.h.t.Fatalf("the node copied %v bytes of whole pages; expectsFullCopy=%t", byteCount, expectsFullCopy)
	}
}

func TestOutdatedDiskCopiesOnlyTheChanges(t *testing.T) {
	runAbsence(t, func(a *absence) {
		skipped := a.commitMutations(parseSet("a=2"), kv.Clear([]byte("b")))
		second := a.startAfterTrim()
		second.expectCatchUp(false, "a=2", "x=1")
		second.expectStatus(skipped, "a", wire.ReadTooOld)
	})
}

// A leader that resumes from a pause reports its old position, while another voter says that the log is trimmed.
func TestStalePositionOfTheLeaderErasesNoStorage(t *testing.T) {
	runAbsence(t, func(a *absence) {
		a.stalePosition.Store(new(a.getPosition()))
		a.commitMutations(parseSet("a=2"))
		second := a.startAfterTrim()
		a.runIdleTicks(time.Second)
		if state := second.GetReport().State; state == wire.StorageNeedsReset {
			t.Fatalf("storage has state %v, expected it to keep its rows", state)
		}
		a.stalePosition.Store(nil)
		second.expectCatchUp(false, "a=2", "b=1", "x=1")
	})
}

func TestStreamKeyThatIsSetAndClearedWithinOneFlushOfTheSource(t *testing.T) {
	runAbsence(t, func(a *absence) {
		second := a.startNode(2, a.disk)
		a.changeTopology(newLogFailureChange()) // starts a flush interval
		a.runIdleTicks(time.Second)
		second.expectStatus(a.commitMutations(parseSet(streamKey+"=1")), streamKey, wire.ReadValue)
		second.stop()
		a.commitMutations(kv.Clear([]byte(streamKey)))
		a.startAfterTrim().expectCatchUp(false, initialRows...)
	})
}

func TestStaleKeysAreBehindAndSurviveAPowerLoss(t *testing.T) {
	runAbsence(t, func(a *absence) {
		a.commitMutations(parseSet("a=2"))
		a.network.Block(getHostName(2), getHostName(1))
		second := a.startAfterTrim()
		for range 2 {
			second.expectStatus(a.runIdleTicks(time.Second), "a", wire.ReadBehind)
			if report := second.GetReport(); report.DurableVersion < a.trimVersion || report.OldestVersion >= a.trimVersion || len(report.Incomplete) == 0 || len(report.Missing) > 0 {
				a.t.Fatalf("report %+v at trim version %d, expected a flushed fast-forward", report, a.trimVersion)
			}
			second = a.startNode(2, second.cutPower())
		}
		a.network.Heal()
		a.runIdleTicks(copyTimeout)
		second.expectCatchUp(false, "a=2", "b=1", "x=1")
	})
}

func TestSourceThatLostAndRegainedARangeSendsNoChangesOfIt(t *testing.T) {
	runAbsence(t, func(a *absence) {
		a.addThirdNode()
		for _, replicas := range [][]wire.NodeID{{1, 2, thirdID}, {2, thirdID}, {1, 2, thirdID}, {1, 2}} {
			a.changeTopology(newAssignChange("", replicas))
			a.runIdleTicks(2 * time.Second)
		}
		a.startAfterTrim().expectCatchUp(true, initialRows...)
	})
}

func TestCatchUpCopiesInFullIfTheSourceWithHistoryIsUnreachable(t *testing.T) {
	runAbsence(t, func(a *absence) {
		a.commitMutations(parseSet("a=2"))
		a.addThirdNode() // it gains the range later, and so lacks its history
		a.changeTopology(newAssignChange("", []wire.NodeID{1, 2, thirdID}))
		a.runIdleTicks(2 * time.Second)
		a.network.Block(getHostName(2), getHostName(1))
		second := a.startAfterTrim()
		a.runIdleTicks(2 * copyTimeout)
		second.expectCatchUp(true, "a=2", "b=1", "x=1")
	})
}

func TestKeysStayStaleWhileNoReplicaHasThem(t *testing.T) {
	runAbsence(t, func(a *absence) {
		a.commitMutations(parseSet("a=2"))
		a.addThirdNode()
		for _, id := range []wire.NodeID{2, thirdID} {
			a.network.Block(getHostName(id), getHostName(1))
		}
		setSourceDown := func(isDown bool) wire.Change {
			return wire.Change{PutNode: &wire.Node{ID: 1, Name: getHostName(1), Address: getAddress(1), IsDown: isDown}}
		}
		a.changeTopology(setSourceDown(true), newAssignChange("", []wire.NodeID{1, 2, thirdID}))
		second := a.startAfterTrim()
		second.expectStatus(a.runIdleTicks(3*time.Second), "a", wire.ReadBehind)
		a.network.Heal()
		a.changeTopology(setSourceDown(false))
		second.expectCatchUp(false, "a=2", "b=1", "x=1")
	})
}

func TestPowerLossBeforeChangesAreFlushedLeavesTheRowsOfTheStaleVersion(t *testing.T) {
	runAbsence(t, func(a *absence) {
		a.commitMutations(parseSet("a=2"), parseSet(streamKey+"=1"))
		a.loadRows()
		a.network.SetDelay(getHostName(1), 50*time.Millisecond)
		second := a.startAfterTrim()
		a.runIdleTicks(300 * time.Millisecond)
		if report := second.GetReport(); report.CopiedPageCount == 0 || len(report.Incomplete) == 0 {
			a.t.Fatalf("report %+v, expected a catch-up in progress", report)
		}
		disk := second.cutPower()
		a.source.stop()
		second = a.startNode(2, disk)
		acceptance := newAssignChange("", []wire.NodeID{2})
		acceptance.AcceptsOutdatedRows = true
		a.changeTopology(acceptance)
		a.commitMutations(parseSet("x=2"))
		second.expectCatchUp(false, "a=1", "b=1", "x=2")
	})
}

// OldestVersion then says nothing about the age of the rows that an operator could accept.
func TestNodeReportsTheKeysOfAnInterruptedFullCopy(t *testing.T) {
	runAbsence(t, func(a *absence) {
		a.loadRows()
		a.source.ObserveReportResponse(wire.ReportResponse{DropsHistory: true})
		a.network.SetDelay(getHostName(1), 50*time.Millisecond)
		second := a.startAfterTrim()
		a.runIdleTicks(time.Second)
		a.source.stop()
		a.runIdleTicks(2 * cheapFlushInterval)
		if report := second.GetReport(); report.OldestVersion < a.trimVersion || len(report.Missing) == 0 {
			a.t.Fatalf("report %+v at trim version %d, expected missing keys and no stale ones", report, a.trimVersion)
		}
	})
}

func TestRangeThatStartedEmptyDuringAnAbsenceIsCopied(t *testing.T) {
	runAbsence(t, func(a *absence) {
		a.changeTopology(wire.Change{Split: []byte("m")}, newAssignChange("m", nil))
		a.startNode(2, a.disk).stop()
		a.changeTopology(newAssignChange("m", []wire.NodeID{1, 2}))
		a.commitMutations(parseSet("y=1"))
		a.startAfterTrim().expectCatchUp(true, "a=1", "b=1", "y=1")
	})
}

func TestRowsFromBeforeAForcedRecoveryAreCopiedInFull(t *testing.T) {
	runAbsence(t, func(a *absence) {
		lost := a.newBatch()
		lost.Routing.Touched = wire.Bitmap{0b100} // only node 2 applies it
		version := a.orderBatch(lost, encodeMutations(parseSet("lost=1")))
		second := a.startNode(2, a.disk)
		second.expectStatus(version, "lost", wire.ReadValue)
		second.stop()
		a.recoveryVersion = a.changeTopology()
		a.startAfterTrim().expectCatchUp(true, initialRows...)
	})
}

func TestNodeReplaysAnyAbsenceThatIsNotTrimmed(t *testing.T) {
	runAbsence(t, func(a *absence) {
		a.commitMutations(parseSet("a=2"))
		a.runIdleTicks(time.Minute)
		a.source.stop()
		a.startNode(2, a.disk).expectCatchUp(false, "a=2", "b=1", "x=1")
	})
}

func TestDroppedHistoryCostsAFullCopy(t *testing.T) {
	runAbsence(t, func(a *absence) {
		a.commitMutations(parseSet("a=2"), kv.Clear([]byte("b")))
		for _, dropsHistory := range []bool{false, true} {
			a.source.ObserveReportResponse(wire.ReportResponse{DropsHistory: dropsHistory})
			a.runIdleTicks(2 * cheapFlushInterval)
			names, err := a.source.config.FS.List("/storage/history")
			requireNoError(a.t, err)
			if byteCount := testutil.ToFloat64(a.source.metrics.historyBytes); (len(names) == 0) != dropsHistory || (byteCount == 0) != dropsHistory {
				a.t.Fatalf("dropsHistory=%t: files %q, counted as %v bytes", dropsHistory, names, byteCount)
			}
		}
		a.startAfterTrim().expectCatchUp(true, "a=2", "x=1")
	})
}

func TestNodeIsReplayingUntilItHasFlushedTheTrimVersion(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		h.changeTopology(newLogFailureChange()) // the next flush waits for minFlushInterval
		version := h.runIdleTicks(100 * time.Millisecond)
		first.ObserveReportResponse(wire.ReportResponse{TrimVersion: version})
		for _, expected := range []wire.StorageState{wire.StorageReplaying, wire.StorageCurrent} {
			h.runIdleTicks(0)
			if report := first.GetReport(); report.State != expected {
				h.t.Fatalf("report %+v at trim version %d, expected state %s", report, version, expected)
			}
			h.runIdleTicks(minFlushInterval)
		}
	})
}
