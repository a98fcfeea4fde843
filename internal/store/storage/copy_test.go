package storage

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/storage/replica"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const loadedRowCount = 3000

func getRowKey(index int) []byte { return fmt.Appendf(nil, "row-%05d", index) }

// loadRows commits about fifty pages of rows, which do not compress.
func (h *harness) loadRows() {
	var mutations []kv.Mutation
	source := rand.NewChaCha8([32]byte{})
	for index := range loadedRowCount {
		value := make([]byte, 1000)
		_, _ = source.Read(value)
		mutations = append(mutations, kv.Set(getRowKey(index), value))
	}
	h.commitMutations(mutations...)
	h.runIdleTicks(time.Second)
}

func (h *harness) compareReplicas() []Mismatch {
	l := locator.New(h.client, []string{getAddress(leaderID)})
	defer l.Close()
	result, err := CompareReplicas(h.t.Context(), h.client, l, func(context.Context) (kv.Version, error) {
		return h.commitMutations(parseSet("traffic=" + time.Now().String())), nil
	})
	requireNoError(h.t, err)
	return result.Mismatches
}

func TestCopyUnderWritesAndPowerLossEqualsItsSource(t *testing.T) { runCopyUnderWrites(t, 0) }

// The newer rows of each shipped table take several messages, which are of different versions.
func TestShipmentWithALongOverlayEqualsItsSource(t *testing.T) {
	runCopyUnderWrites(t, loadedRowCount/5)
}

func runCopyUnderWrites(t *testing.T, overwriteCount int) {
	runScenario(t, func(h *harness, _ *testNode) {
		second, random := h.startNode(2, vfs.NewCrashableMem()), rand.New(rand.NewPCG(1, 1))
		h.loadRows()
		for index := range overwriteCount {
			value := fmt.Appendf(nil, "%x", rand.New(rand.NewPCG(2, uint64(index))).Perm(300))
			h.commitMutations(kv.Set(getRowKey(5*index), value))
		}
		h.network.SetDelay(getHostName(1), 60*time.Millisecond)
		h.changeTopology(newAssignChange("", []wire.NodeID{1}, 2))
		for step := range 3000 {
			if index := random.IntN(loadedRowCount); step%10 == 0 {
				h.commitMutations(kv.ClearRange(kv.Range{Begin: getRowKey(index), End: getRowKey(index + 3)}))
			} else {
				h.commitMutations(kv.Set(getRowKey(index), getRowKey(step)), kv.Clear(getRowKey(random.IntN(loadedRowCount))))
			}
			time.Sleep(stepInterval)
			if step == 150+int(gainDelay/stepInterval) {
				second = h.startNode(2, second.cutPower())
				if len(second.GetReport().Incomplete) == 0 {
					h.t.Fatal("the copy is reported complete after a restart in its middle")
				}
			}
		}
		h.changeTopology(newAssignChange("", []wire.NodeID{1, 2}))
		if mismatches := h.compareReplicas(); len(mismatches) > 0 {
			h.t.Fatal(mismatches)
		}
	})
}

// runShipment runs scenario once node 2 is a learner of rows that are in the tables of node 1.
func runShipment(t *testing.T, prepare func(first *testNode), scenario func(h *harness, first, second *testNode)) {
	runScenario(t, func(h *harness, first *testNode) {
		second := h.startNode(2, vfs.NewCrashableMem())
		h.loadRows()
		prepare(first)
		h.changeTopology(newAssignChange("", []wire.NodeID{1}, 2))
		scenario(h, first, second)
	})
}

func TestCopyShipsMostBytesUnchanged(t *testing.T) {
	runShipment(t, func(*testNode) {}, func(h *harness, _, second *testNode) {
		h.runIdleTicks(2 * time.Second)
		shipped := testutil.ToFloat64(second.metrics.shippedBytes)
		copied := testutil.ToFloat64(second.metrics.copiedBytes)
		if shipped < 0.95*copied || len(second.GetReport().Incomplete) > 0 {
			h.t.Errorf("%.0f of %.0f bytes were shipped, and the report is %+v", shipped, copied, second.GetReport())
		}
	})
}

func TestDamagedSourceSpreadsNoDamageAndLearnsOfIt(t *testing.T) {
	corrupt := func(first *testNode) { first.corruptBlock(corruptOffset) }
	runShipment(t, corrupt, func(h *harness, first, second *testNode) {
		h.runIdleTicks(600 * time.Millisecond)
		if damagedCount := testutil.ToFloat64(first.metrics.damagedSpans); damagedCount != 1 {
			h.t.Errorf("the source has found %.0f damaged spans, expected 1", damagedCount)
		}
		missing := second.GetReport().Missing
		if len(missing) != 1 || missing[0].Contains(getRowKey(900)) || !missing[0].Contains(getRowKey(1200)) {
			h.t.Errorf("the learner lacks %q, expected the keys from the damage on", missing)
		}
	})
}

func TestCopiedRangeIsReadableOnlyFromItsCopy(t *testing.T) {
	runScenario(t, func(h *harness, _ *testNode) {
		second := h.startNode(2, vfs.NewMem())
		written := h.commitMutations(parseSet("a=1"))
		assigned := h.changeTopology(newAssignChange("", []wire.NodeID{1}, 2))
		second.expectRows(h.runIdleTicks(time.Second), allKeys, "a=1")
		second.expectStatus(assigned, "a", wire.ReadTooOld)
		second.expectStatus(written, "a", wire.ReadNotOwner)
	})
}

func TestCopyReportedCompleteSurvivesPowerLoss(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		second := h.startNode(2, vfs.NewCrashableMem())
		h.commitMutations(parseSet("a=1"))
		h.changeTopology(newLogFailureChange(), newAssignChange("", []wire.NodeID{1}, 2)) // a flush precedes the copy
		for report := second.GetReport(); report.Epoch < 2 || len(report.Incomplete) > 0; report = second.GetReport() {
			h.changeTopology()
			time.Sleep(time.Millisecond)
		}
		disk := second.cutPower()
		first.stop()
		h.startNode(2, disk).expectRows(h.changeTopology(), allKeys, "a=1")
	})
}

func TestRangeThatReturnsHasNoStaleRows(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		h.startNode(2, vfs.NewMem())
		h.commitMutations(parseSet("a=1"), parseSet("x=1"), parseSet("y=1"))
		h.changeTopology(wire.Change{Split: []byte("m")}, newAssignChange("m", []wire.NodeID{1}, 2))
		beforeDrop := h.runIdleTicks(time.Second)
		first.expectStatus(h.changeTopology(newAssignChange("m", []wire.NodeID{2})), "x", wire.ReadNotOwner)
		first.expectRows(beforeDrop, allKeys, "a=1", "x=1", "y=1")

		h.commitMutations(parseSet("b=2"), parseSet("z=2")) // the slice holds a key of the other node
		batch := h.newBatch()
		batch.Routing.Touched = wire.Bitmap{0b100}
		h.orderBatch(batch, encodeMutations(kv.Clear([]byte("x")), kv.Clear([]byte("z"))))
		h.changeTopology(newAssignChange("m", []wire.NodeID{2}, 1))
		version := h.runIdleTicks(time.Second)
		first.expectRows(version, allKeys, "a=1", "b=2", "y=1")
		first.expectStatus(version, "x", wire.ReadAbsent)
	})
}

func TestPageFetchedBeforeALossIsDiscarded(t *testing.T) {
	runScenario(t, func(h *harness, _ *testNode) {
		second := h.startNode(2, vfs.NewMem())
		h.commitMutations(parseSet("a=old"))
		h.network.Block(getHostName(1), getHostName(2))
		h.changeTopology(newAssignChange("", []wire.NodeID{1}, 2))
		h.runIdleTicks(gainDelay + 2*wire.IdleTickInterval)
		h.changeTopology(newAssignChange("", []wire.NodeID{1}))
		h.commitMutations(parseSet("a=new"))
		h.changeTopology(newAssignChange("", []wire.NodeID{1}, 2))
		h.runIdleTicks(0)
		h.network.Heal()
		second.expectRows(h.runIdleTicks(time.Second), allKeys, "a=new")
	})
}

func TestCopyWaitsUntilTheClearOfAnEarlierLossIsFlushed(t *testing.T) {
	runScenario(t, func(h *harness, _ *testNode) {
		second := h.startNode(2, vfs.NewMem())
		h.commitMutations(parseSet("a=1"))
		h.changeTopology(newAssignChange("", []wire.NodeID{1}, 2))
		h.runIdleTicks(time.Second)
		h.changeTopology(newLogFailureChange()) // its flush delays the next one beyond gainDelay
		time.Sleep(5 * time.Millisecond)
		h.changeTopology(newAssignChange("", []wire.NodeID{1}))
		h.changeTopology(newAssignChange("", []wire.NodeID{1}, 2))
		for range time.Second / stepInterval {
			h.changeTopology()
			time.Sleep(stepInterval)
		}
		second.expectRows(h.changeTopology(), allKeys, "a=1")
	})
}

func TestPageIngestedBeforeALossIsDiscarded(t *testing.T) {
	runScenario(t, func(h *harness, _ *testNode) {
		second := h.startNode(2, vfs.NewMem())
		h.loadRows()
		h.changeTopology(newAssignChange("", []wire.NodeID{1}, 2))
		for testutil.ToFloat64(second.metrics.copiedBytes) == 0 {
			h.changeTopology()
			time.Sleep(100 * time.Microsecond)
		}
		h.changeTopology(newAssignChange("", []wire.NodeID{1})) // within the pause after the ingestion
		h.changeTopology(newAssignChange("", []wire.NodeID{1, 2}))
		h.runIdleTicks(2 * time.Second)
		if mismatches := h.compareReplicas(); len(mismatches) > 0 {
			h.t.Fatal(mismatches)
		}
	})
}

// newTransfer returns a transfer that can only store.
func (n *localNode) newTransfer() *transfer {
	return &transfer{ctx: n.t.Context(), page: &page{}, role: n.role, copier: &n.copier}
}

func (n *localNode) ingestCopy(span kv.Range, payload []byte) error {
	return n.database.IngestCopy(span, payload, n.newTransfer())
}

// copyRow replaces the keys that start with key by a page that holds only that row.
func (n *localNode) copyRow(key []byte) {
	span := kv.PrefixRange(key)
	source := newLocalNode(n.t, vfs.NewMem(), "/source", 1<<20)
	source.commitStep(encodeMutations(kv.Set(key, nil)))
	at, _ := source.history.acquireSnapshot(source.version)
	defer at.releaseReference()
	payload, _, err := at.rows.EncodeCopy(span, minPageBytes)
	requireNoError(n.t, err)

	n.applyEvent(replica.Discard, spanset.Set{span})
	n.advanceFlush()
	n.advanceFlush()
	requireNoError(n.t, n.ingestCopy(span, payload))
	requireNoError(n.t, n.finishPage(&page{requested: span, copied: span, source: &wire.Node{}}))
	n.advanceFlush()
	n.advanceFlush()
}

func TestPageWrittenAfterAFlushOfItsVersionIsVisible(t *testing.T) {
	n := newLocalNode(t, vfs.NewMem(), "/storage", 1<<20)
	n.advanceFlush()
	n.advanceFlush()
	n.copyRow([]byte("a"))
	n.commitStep(nil)
	if n.runRead(newGet(n.version, []byte("a"))).Status != wire.ReadValue {
		t.Error("the copied row is absent")
	}
}

func TestPageIsVisibleWheneverAnEmptySpanSearchRuns(t *testing.T) {
	for searchStepCount := range 3 { // before the page: none, the start, and the end of the search
		n, nextIndex := newLocalNode(t, vfs.NewMem(), "/storage", 64<<20), 0
		n.advanceQueue(&nextIndex, 2000)
		n.scanQueueHead()
		for range searchStepCount {
			n.advanceSearch()
			n.workers.Wait()
		}
		n.copyRow([]byte("queue-000000500"))
		for range 3 {
			n.advanceSearch()
			n.commitStep(encodeMutations(parseSet("other=1")))
			n.scanQueueHead()
		}
		if rows := formatRows(n.scanQueueHead().Rows); (len(n.emptySpans.spans) == 0 && searchStepCount != 1) || rows[1] != "queue-000000500=" {
			t.Errorf("searchStepCount=%d: rows %q with empty spans %q", searchStepCount, rows[:2], n.emptySpans.spans)
		}
	}
}
