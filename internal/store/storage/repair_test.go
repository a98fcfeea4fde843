package storage

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/engine"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// corruptOffset is in the middle of the loaded rows, counted over all tables in order.
const corruptOffset = 1100 << 10

// runWithCorruptBlock runs scenario with two replicas, of which first has one corrupt block.
func runWithCorruptBlock(t *testing.T, scenario func(h *harness, first, second *testNode)) {
	runScenario(t, func(h *harness, first *testNode) {
		second := h.startNode(2, vfs.NewMem())
		h.changeTopology(newAssignChange("", []wire.NodeID{1, 2}))
		h.runIdleTicks(time.Second) // a later copy would read the rows into the cache
		h.loadRows()
		first.corruptBlock(corruptOffset)
		scenario(h, first, second)
	})
}

// corruptBlock overwrites the bytes at offset, counted over all tables in order.
func (n *testNode) corruptBlock(offset int64) {
	for _, path := range slices.Sorted(slices.Values(listFiles(n.h.t, n.config.FS, ".sst"))) {
		file, err := n.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		requireNoError(n.h.t, err)
		info, _ := file.Stat()
		if offset >= 0 && offset < info.Size() {
			_, err = file.WriteAt([]byte("corrupt"), offset)
		}
		offset -= info.Size()
		requireNoError(n.h.t, errors.Join(err, file.Sync(), file.Close()))
	}
}

func (n *testNode) scanCorruptBlock() error {
	scan := newScan(n.h.runIdleTicks(0), kv.Range{Begin: getRowKey(900), End: getRowKey(1200)}, 0, false)
	_, err := n.h.client.Call(n.h.t.Context(), getAddress(n.config.ID), wire.MethodRead, scan.Append(nil))
	return err
}

func (n *testNode) readCorruptBlock() {
	if n.scanCorruptBlock() == nil {
		n.h.t.Fatal("a scan of a corrupt block succeeded")
	}
}

func (n *testNode) expectRepaired() {
	n.h.t.Helper()
	if report := n.GetReport(); len(report.Incomplete) > 0 || report.State == wire.StorageNeedsReset {
		n.h.t.Fatalf("report %+v, expected a complete replica", report)
	}
	if copiedBytes := testutil.ToFloat64(n.metrics.copiedBytes); copiedBytes > 100<<10 {
		n.h.t.Errorf("%.0f bytes were copied for one block", copiedBytes)
	}
	if mismatches := n.h.compareReplicas(); len(mismatches) > 0 {
		n.h.t.Fatal(mismatches)
	}
}

func TestCorruptionFoundByAReadCostsOnlyItsKeys(t *testing.T) {
	runWithCorruptBlock(t, func(h *harness, first, _ *testNode) {
		first.readCorruptBlock()
		for step := range 1000 {
			version := h.commitMutations(kv.Set(getRowKey(900+step%300), getRowKey(step)), parseSet("a=1"))
			time.Sleep(stepInterval)
			first.expectRows(version, kv.PrefixRange([]byte("a")), "a=1")
		}
		first.expectRepaired()
	})
}

func TestScrubFindsCorruptionThatNoReadMeets(t *testing.T) {
	runWithCorruptBlock(t, func(h *harness, first, _ *testNode) {
		h.runIdleTicks(firstScrubDelay + 10*time.Second)
		if count := testutil.ToFloat64(first.metrics.damagedSpans); count != 1 {
			h.t.Fatalf("the scrub has found %.0f damaged spans, expected 1", count)
		}
		first.expectRepaired()
	})
}

func TestDamageStartsAScrubOfTheOtherFiles(t *testing.T) {
	runWithCorruptBlock(t, func(h *harness, first, _ *testNode) {
		first.corruptBlock(corruptOffset / 10)
		first.readCorruptBlock()
		h.runIdleTicks(2 * time.Second)
		if count := testutil.ToFloat64(first.metrics.damagedSpans); count != 2 {
			h.t.Fatalf("%.0f damaged spans were found, expected 2", count)
		}
		first.expectRepaired()
		expectedBytes := testutil.ToFloat64(first.metrics.scrubbedBytes)
		h.runIdleTicks(30 * time.Second)
		if scrubbedBytes := testutil.ToFloat64(first.metrics.scrubbedBytes); scrubbedBytes != expectedBytes {
			h.t.Errorf("the scrub read %.0f bytes after the repair, expected 0", scrubbedBytes-expectedBytes)
		}
	})
}

// On a large node a periodic pass is always running, and a requested one starts only after it.
func TestScrubRequestSpeedsUpThePassInProgress(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		h.loadRows()
		h.runIdleTicks(wire.FlushInterval)
		first.stop()
		database, err := engine.Open(h.t.Context(), engine.Config{FS: first.config.FS, Directory: first.config.Directory, Sizes: engine.NewSizes(1<<20, 0)})
		requireNoError(h.t, err)
		defer database.Close()
		a := &applier{role: first.Storage, database: database, repairer: newRepairer(nil, 0)}
		for _, expectedRate := range []float64{minScrubBytesPerSecond, urgentBytesPerSecond} {
			startTime, startBytes := time.Now(), testutil.ToFloat64(first.metrics.scrubbedBytes)
			a.scrubFiles(h.t.Context(), false)
			rate := (testutil.ToFloat64(first.metrics.scrubbedBytes) - startBytes) / time.Since(startTime).Seconds()
			if isClose := rate > 0.9*expectedRate && rate < 1.1*expectedRate; !isClose {
				h.t.Errorf("with %d requests pending, the scrub read %.0f bytes/s, expected %.0f", len(a.repairer.scrubRequests), rate, expectedRate)
			}
			trySend(a.repairer.scrubRequests, struct{}{})
		}
	})
}

func TestDamagedKeysAreKeptUntilAnotherReplicaConfirmsThem(t *testing.T) {
	runWithCorruptBlock(t, func(h *harness, first, second *testNode) {
		second.stop()
		first.readCorruptBlock()
		h.runIdleTicks(30 * time.Second)
		incomplete := first.GetReport().Incomplete
		if len(incomplete) != 1 {
			h.t.Fatalf("incomplete spans %q, expected the damaged one", incomplete)
		}
		key := incomplete[0].Begin
		if result := first.runRead(newGet(h.commitMutations(kv.Set(key, []byte("new"))), key)); string(result.Value) != "new" {
			h.t.Fatalf("an intact key of the damaged span has the result %+v", result)
		}
		h.startNode(2, second.config.FS)
		h.runIdleTicks(5 * time.Second)
		first.expectRepaired()
	})
}

// corruptLargestFooter damages all keys of a table, whose rows stay readable while Pebble keeps it open.
func (n *testNode) corruptLargestFooter() {
	getSize := func(path string) int64 {
		info, err := n.config.FS.Stat(path)
		requireNoError(n.h.t, err)
		return info.Size()
	}
	path := slices.MaxFunc(listFiles(n.h.t, n.config.FS, ".sst"), func(a, b string) int { return cmp.Compare(getSize(a), getSize(b)) })
	file, err := n.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	requireNoError(n.h.t, err)
	_, err = file.WriteAt([]byte("corrupt"), getSize(path)-8)
	requireNoError(n.h.t, errors.Join(err, file.Close()))
	n.reportSuspectFile(path)
}

// ingestLargeTable returns the rows of one table file that exceeds a write buffer.
func (h *harness) ingestLargeTable() (rows []string) {
	source := rand.NewChaCha8([32]byte{1})
	for index := range loadedRowCount {
		value := make([]byte, 1000)
		_, _ = source.Read(value)
		rows = append(rows, fmt.Sprintf("table-%05d=%s", index, value))
		if index%250 == 0 { // a page ends with its range
			h.changeTopology(wire.Change{Split: parseSet(rows[index]).Key})
		}
	}
	h.commitMutations(buildIngestion(h.t, kv.PrefixRange([]byte("table")), rows...))
	h.runIdleTicks(time.Second)
	h.compareReplicas() // opens the tables
	return rows
}

func TestLargeRepairLosesNoRowIfItsSourceStopsAfterTheFetch(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		second := h.startReplicas(2)[0]
		rows, pageCount := h.ingestLargeTable(), first.GetReport().CopiedPageCount
		h.network.SetDelay(getHostName(second.config.ID), 10*time.Millisecond)
		first.corruptLargestFooter()
		for startTime := time.Now(); first.GetReport().CopiedPageCount == pageCount; h.runIdleTicks(stepInterval) {
			if time.Since(startTime) > time.Minute {
				h.t.Fatal("no repair has finished its fetch")
			}
		}
		second.stop()
		h.runIdleTicks(5 * time.Second)
		first.stop()
		first = h.startNode(1, first.config.FS)
		version := h.runIdleTicks(time.Second)
		if incomplete := first.GetReport().Incomplete; len(incomplete) > 0 {
			h.t.Fatalf("the only remaining replica lacks the keys %q", incomplete)
		}
		for _, row := range rows {
			first.expectRows(version, kv.PrefixRange(parseSet(row).Key), row)
		}
	})
}

func TestTwoReplicasDoNotBothDropDamageThatExceedsTheirWriteBuffers(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		second := h.startReplicas(2)[0]
		rows := h.ingestLargeTable()
		for _, node := range []*testNode{first, second} {
			h.network.SetDelay(getHostName(node.config.ID), 10*time.Millisecond)
			node.corruptLargestFooter()
		}
		version, lastRow := h.runIdleTicks(time.Minute), rows[len(rows)-1]
		for _, node := range []*testNode{first, second} {
			if incomplete := node.GetReport().Incomplete; len(incomplete) > 0 || testutil.ToFloat64(node.metrics.damagedSpans) == 0 {
				h.t.Fatalf("node %d lacks the keys %q, or has found no damage", node.config.ID, incomplete)
			}
			node.expectRows(version, kv.PrefixRange(parseSet(lastRow).Key), lastRow)
		}
		if mismatches := h.compareReplicas(); len(mismatches) > 0 {
			h.t.Error(mismatches)
		}
	})
}

func TestRepairSurvivesPowerLossAtAnyStep(t *testing.T) {
	runWithCorruptBlock(t, func(h *harness, first, _ *testNode) {
		first.stop()
		var mu sync.Mutex
		var images []vfs.FS // of the disk before each sync
		disk := first.config.FS.(*vfs.MemFS)
		first = h.startNode(1, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
				images = append(images, disk.CrashClone(vfs.CrashCloneCfg{}))
			}
			return nil
		})))
		mu.Lock()
		images = nil
		mu.Unlock()
		first.readCorruptBlock()
		for index := 1000; index < 1060; index += 12 { // some page ends inside the corrupt block
			h.changeTopology(wire.Change{Split: getRowKey(index)})
		}
		h.commitMutations(kv.ClearRange(kv.Range{Begin: getRowKey(1020), End: getRowKey(1025)}))
		h.runIdleTicks(2 * time.Second)
		first.stop()
		for _, image := range images {
			first = h.startNode(1, image)
			h.runIdleTicks(time.Second)
			_ = first.scanCorruptBlock() // it fails if the restart has forgotten the damage
			h.runIdleTicks(2 * time.Second)
			first.expectRepaired()
			first.stop()
		}
	})
}

// Ranges come and go at random, with writes, range clears, append sequences and power losses in between.
func TestRandomMovesKeepReplicasEqual(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runScenario(t, func(h *harness, _ *testNode) {
				second, random := h.startNode(2, vfs.NewCrashableMem()), rand.New(rand.NewPCG(seed, 1))
				drawKey := func() []byte { return getRowKey(random.IntN(loadedRowCount)) }
				h.loadRows()
				begins := []string{""}
				for index := 0; index < loadedRowCount; index += 250 {
					begins = append(begins, string(getRowKey(index)))
					h.changeTopology(wire.Change{Split: getRowKey(index)})
				}
				h.network.SetDelay(getHostName(1), 10*time.Millisecond)
				for step := range 3000 {
					begin := begins[random.IntN(len(begins))]
					switch draw := random.IntN(1000); {
					case draw < 30:
						h.changeTopology(newAssignChange(begin, []wire.NodeID{1}, 2))
					case draw < 45:
						h.changeTopology(newAssignChange(begin, []wire.NodeID{1}))
					case draw < 47:
						second = h.startNode(2, second.cutPower())
					case draw < 100:
						index := random.IntN(loadedRowCount)
						h.commitMutations(kv.ClearRange(kv.Range{Begin: getRowKey(index), End: getRowKey(index + 5)}))
					default:
						appended := fmt.Appendf([]byte{kv.AppendClass}, "stream%06d", step)
						h.commitMutations(kv.Set(drawKey(), getRowKey(step)), kv.Clear(drawKey()), kv.Set(appended, make([]byte, 100)))
					}
					time.Sleep(stepInterval)
				}
				for _, begin := range begins {
					h.changeTopology(newAssignChange(begin, []wire.NodeID{1, 2}))
				}
				h.runIdleTicks(3 * time.Second)
				if mismatches := h.compareReplicas(); len(mismatches) > 0 {
					h.t.Fatal(mismatches)
				}
			})
		})
	}
}
