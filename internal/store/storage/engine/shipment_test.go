package engine

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
)

// localTransfer calls source directly.
type localTransfer struct {
	source    *testDB
	layers    [layerCount]Layer
	byteLimit int
	// beforeStep, unless it is nil, precedes each fetch and write, and may fail it.
	beforeStep func(name string) error
}

func (t *localTransfer) startStep(name string) error {
	if t.beforeStep == nil {
		return nil
	}
	return t.beforeStep(name)
}

func (t *localTransfer) FetchOverlay(span kv.Range, tableNumbers []uint64) ([]byte, error) {
	if err := t.startStep("overlay"); err != nil {
		return nil, err
	}
	rows := Rows{Layers: t.layers, Base: t.source.AcquireSnapshot()}
	defer rows.Base.Release()
	return rows.EncodeOverlay(span, tableNumbers, t.byteLimit)
}

func (t *localTransfer) FetchFilePart(file ShippedFile, offset int64) ([]byte, error) {
	name := "table"
	if file.IsRun {
		name = "run"
	} else if slices.ContainsFunc(slices.Concat(t.source.listTables()...), func(table pebble.SSTableInfo) bool {
		return uint64(table.BackingSSTNum) == file.Number && table.SmallestSeqNum < table.LargestSeqNum
	}) {
		name = "table with sequence numbers"
	}
	if err := t.startStep(name); err != nil {
		return nil, err
	}
	return t.source.ReadShippedFile(file, offset, t.byteLimit)
}

func (t *localTransfer) RunWrite(_ int, write func() error) error {
	if err := t.startStep("write"); err != nil {
		return err
	}
	return write()
}

func (t *localTransfer) RunIngestion(ingest func() error) error { return t.RunWrite(0, ingest) }

// copyPage returns the first keys of span, which it has tried to copy from base.
func (t *localTransfer) copyPage(receiver *testDB, base *Snapshot, span kv.Range) (kv.Range, error) {
	payload, end, err := (&Rows{Layers: t.layers, Base: base}).EncodeShipment(span, t.byteLimit)
	base.Release()
	requireNoError(receiver.t, err)
	span.End = end
	return span, receiver.IngestCopy(span, payload, t)
}

// shipmentModel copies pages from a source that changes between their messages.
type shipmentModel struct {
	workload
	localTransfer
	rows model
	// buffered holds the mutations of layers, and later those since the start of the page.
	buffered [layerCount][]kv.Mutation
	later    []kv.Mutation
	// old makes compactions keep sequence numbers and hidden entries.
	old *Snapshot
}

const shipmentKeyCount = 1500

func (m *shipmentModel) newTreeSpan(maxLength int) kv.Range {
	begin := m.IntN(shipmentKeyCount)
	return getSpan(begin, begin+1+m.IntN(maxLength))
}

// advanceSource flushes the older layer, and adds a new one.
func (m *shipmentModel) advanceSource() {
	mutations := m.newMutations()
	for range m.IntN(1 << m.IntN(8)) {
		switch choice, span := m.IntN(100), m.newTreeSpan(30); {
		case choice < 2:
			mutations = append(mutations, kv.ClearRange(span))
		case choice < 20:
			mutations = append(mutations, kv.Clear(span.Begin))
		default:
			mutations = append(mutations, kv.Set(span.Begin, fmt.Appendf(nil, "%x", m.Perm(30))))
		}
	}
	m.source.flushMutations(m.buffered[1]...)
	m.buffered, m.later = [...][]kv.Mutation{mutations, m.buffered[0]}, append(m.later, mutations...)
	m.layers = [...]Layer{newLayer(m.buffered[0]...), newLayer(m.buffered[1]...)}
	m.rows.apply(mutations...)
	if m.IntN(3) > 0 {
		m.old.Release()
		m.old = m.source.AcquireSnapshot()
	}
	waitForBackgroundWork()
	if span := m.newTreeSpan(shipmentKeyCount); m.IntN(12) == 0 {
		requireNoError(m.source.t, m.source.tree.Compact(m.source.t.Context(), span.Begin, span.End, false))
		waitForBackgroundWork()
	}
}

func (m *shipmentModel) copySpan(receiver *testDB, span kv.Range) {
	for !span.IsEmpty() {
		m.byteLimit, m.later = 1<<(10+m.IntN(5)), nil
		base, layers := m.source.AcquireSnapshot(), m.layers
		if m.IntN(4) == 0 { // the view is then newer than the page
			m.advanceSource()
			layers, m.layers = m.layers, layers
		}
		payload, end, err := (&Rows{Layers: m.layers, Base: base}).EncodeShipment(span, m.byteLimit)
		base.Release()
		requireNoError(receiver.t, err)
		m.layers = layers
		page := kv.Range{Begin: span.Begin, End: end}
		err = receiver.IngestCopy(page, payload, m)
		if errors.Is(err, ErrShipmentChanged) {
			continue
		}
		requireNoError(receiver.t, err)
		var clipped []kv.Mutation
		for i := range m.later {
			clipped = spanset.Set{page}.AppendClipped(clipped, &m.later[i])
		}
		receiver.flushMutations(clipped...)
		receiver.expectRows(page, m.rows)
		span.Begin = end
	}
}

func TestShipmentsMatchModelWhileTheSourceChanges(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(3) {
		synctest.Test(t, func(t *testing.T) {
			sizes := newTestSizes()
			sizes.FileBytes, sizes.MaxFileBytes, sizes.BlockBytes, sizes.BaseLevelBytes = 4<<10, 16<<10, 512, 16<<10
			source, err := tryOpenTestDB(t, vfs.NewMem(), sizes)
			requireNoError(t, err)
			m := &shipmentModel{rows: model{}, old: source.AcquireSnapshot()}
			defer func() { m.old.Release() }()
			m.Rand, m.source = rand.New(rand.NewPCG(seed, 2)), source
			m.beforeStep = func(name string) error {
				counts[name]++
				if name == "overlay" && m.IntN(2) == 0 || m.IntN(40) == 0 {
					m.advanceSource()
				}
				return nil
			}
			receiver := openTestDB(t, vfs.NewMem())
			for range 6 {
				for range 15 {
					m.advanceSource()
				}
				for _, span := range []kv.Range{m.newRange(), m.newTreeSpan(shipmentKeyCount), allKeys} {
					m.copySpan(receiver, span)
				}
			}
			if staged := listFiles(t, receiver.config.FS, testDirectory, stagedTablePrefix); len(staged) > 0 {
				t.Errorf("the receiver has kept %q", staged)
			}
		})
	}
	for _, name := range []string{"table", "table with sequence numbers", "run", "overlay"} {
		if counts[name] == 0 {
			t.Errorf("the runs have reached only %v, expected also %q", counts, name)
		}
	}
}

// newShipment returns a source whose first page of span ships a file, and has several messages.
func newShipment(t *testing.T, class byte) (transfer *localTransfer, span kv.Range, rows model) {
	source, sets := openLayeredDB(t, vfs.NewMem()), newSets(class, 0, 0, 60)
	source.flushMutations(sets...)
	newer := append(newSets(class, 0, 10, 10+30*int(min(class-kv.AppendClass, 1))), kv.Set(sets[5].Key, []byte("new")))
	source.flushMutations(newer...)
	span = kv.Range{Begin: sets[0].Key, End: kv.KeyAfter(sets[len(sets)-1].Key)}
	return &localTransfer{source: source, byteLimit: 2 << 10}, span, model{}.apply(sets...).apply(newer...)
}

func (db *testDB) listTableFiles() []string {
	return append(listFiles(db.t, db.config.FS, testDirectory, tableSuffix), db.listRuns()...)
}

func TestNoFlippedBitOfAShippedFileReachesTheReceiver(t *testing.T) {
	for _, class := range []byte{'i', kv.AppendClass} {
		synctest.Test(t, func(t *testing.T) {
			transfer, span, rows := newShipment(t, class)
			receiver, source := openTestDB(t, vfs.NewMem()), transfer.source
			rowsOfSource := Rows{Base: source.AcquireSnapshot()}
			payload, _, err := rowsOfSource.EncodeShipment(span, transfer.byteLimit)
			rowsOfSource.Base.Release()
			requireNoError(t, err)
			copied, _ := decodeCopy(payload)
			size := copied.Shipped[0].Size
			for offset := int64(0); offset < size; offset += min(97, 1+(size-offset)/40) {
				err := receiver.IngestCopy(span, bytes.Clone(payload), flippingTransfer{transfer, offset})
				if !errors.Is(err, ErrInvalidCopy) || IsDamage(err) || len(receiver.listTableFiles()) > 0 {
					t.Fatalf("offset %d: error %v and files %q, expected ErrInvalidCopy and none",
						offset, err, receiver.listTableFiles())
				}
			}
			requireNoError(t, receiver.IngestCopy(span, payload, transfer))
			receiver.expectRows(allKeys, rows)
		})
	}
}

// flippingTransfer flips a bit of each shipped file.
type flippingTransfer struct {
	*localTransfer
	offset int64
}

func (t flippingTransfer) FetchFilePart(file ShippedFile, offset int64) ([]byte, error) {
	part, err := t.localTransfer.FetchFilePart(file, offset)
	if index := t.offset - offset; index >= 0 && index < int64(len(part)) {
		part[index] ^= 0x10
	}
	return part, err
}

func TestInterruptedShipmentLeavesNoFileAndNoChange(t *testing.T) {
	for _, class := range []byte{'i', kv.AppendClass} {
		synctest.Test(t, func(t *testing.T) {
			transfer, span, rows := newShipment(t, class)
			disk, oldRow := vfs.NewCrashableMem(), kv.Set(span.Begin, []byte("old"))
			receiver := openTestDB(t, disk)
			receiver.flushMutations(oldRow)
			waitForBackgroundWork()
			oldFiles, errInterrupted := receiver.listTableFiles(), errors.New("interrupted")
			for stepCount := 0; ; stepCount++ {
				remainingCount, crashed := stepCount, disk
				transfer.beforeStep = func(string) error {
					remainingCount--
					if remainingCount >= 0 {
						return nil
					}
					random := rand.New(rand.NewPCG(0, 0))
					crashed = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
					return errInterrupted
				}
				_, err := transfer.copyPage(receiver, transfer.source.AcquireSnapshot(), span)
				if err == nil && stepCount > 6 {
					break
				} else if !errors.Is(err, errInterrupted) {
					t.Fatalf("error %v after %d steps", err, stepCount)
				}
				for _, db := range []*testDB{receiver, openTestDB(t, crashed)} {
					db.expectRows(allKeys, model{}.apply(oldRow))
					if files := db.listTableFiles(); !slices.Equal(files, oldFiles) {
						t.Fatalf("the files are %q after %d steps, expected %q", files, stepCount, oldFiles)
					}
				}
			}
			openTestDB(t, disk.CrashClone(vfs.CrashCloneCfg{})).expectRows(allKeys, rows)
		})
	}
}

func TestOverlayIsRefusedOnceTheShippedTablesAreNotTheOldestRows(t *testing.T) {
	appended := newSets(kv.AppendClass, 0, 0, 60)
	for name, change := range map[string]func(*testDB){
		"compaction": func(db *testDB) {
			requireNoError(db.t, db.tree.Compact(db.t.Context(), []byte{0}, kv.MaxKey, false))
		},
		"copy": func(db *testDB) {
			payload, _ := db.encodeCopy(getSpan(50, 55), 1<<20)
			requireNoError(db.t, db.ingestCopy(getSpan(50, 55), payload))
		},
		"run file": func(db *testDB) { db.flushMutations(appended...) },
	} {
		synctest.Test(t, func(t *testing.T) {
			transfer, span, _ := newShipment(t, 'i')
			numbers := []uint64{uint64(transfer.source.listTables()[levelCount-1][0].BackingSSTNum)}
			span.Begin = nil
			_, err := transfer.FetchOverlay(span, numbers)
			requireNoError(t, err)
			change(transfer.source)
			waitForBackgroundWork()
			if _, err := transfer.FetchOverlay(span, numbers); !errors.Is(err, ErrShipmentChanged) {
				t.Errorf("error %v after a %s, expected ErrShipmentChanged", err, name)
			}
		})
	}
}

func TestTableWithAnOldValueIsNotShipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, sets := openLayeredDB(t, vfs.NewMem()), newSets('i', 0, 0, 60)
		source.flushMutations(sets...)
		old, newer := source.AcquireSnapshot(), kv.Set(sets[30].Key, []byte("new"))
		defer old.Release()
		source.flushMutations(newer)
		waitForBackgroundWork()
		requireNoError(t, source.tree.Compact(t.Context(), sets[0].Key, sets[59].Key, false))
		waitForBackgroundWork()
		transfer := &localTransfer{source: source, byteLimit: 16 << 10, beforeStep: func(name string) error {
			if name != "write" {
				t.Errorf("the page has the step %q, expected only rows", name)
			}
			return nil
		}}
		receiver := openTestDB(t, vfs.NewMem())
		_, err := transfer.copyPage(receiver, source.AcquireSnapshot(), getSpan(0, 60))
		requireNoError(t, err)
		receiver.expectRows(allKeys, model{}.apply(sets...).apply(newer))
	})
}

// The source may be ahead of the receiver, which must not get rows of a version that it has not applied.
func TestShipmentHasNoRowOfALaterSnapshot(t *testing.T) {
	for _, compacts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			source, sets := openLayeredDB(t, vfs.NewMem()), newSets('i', 0, 0, 60)
			rows := model{}.apply(sets...).apply(kv.Clear(sets[30].Key))
			source.flushMutations(slices.Concat(sets[:30], sets[31:])...)
			base := source.AcquireSnapshot()
			source.flushMutations(sets[30])
			waitForBackgroundWork()
			if compacts {
				requireNoError(t, source.tree.Compact(t.Context(), sets[0].Key, sets[59].Key, false))
				waitForBackgroundWork()
			}
			receiver := openTestDB(t, vfs.NewMem())
			_, err := (&localTransfer{source: source, byteLimit: 16 << 10}).copyPage(receiver, base, getSpan(0, 60))
			requireNoError(t, err)
			receiver.expectRows(allKeys, rows)
		})
	}
}

func TestOverlayNeedsAViewAndASnapshotFromTheSameSideOfACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transfer, span, _ := newShipment(t, 'i')
		db := openTestDB(t, vfs.NewMem())
		oldView, oldRows := db.resident.acquireView(), Rows{Base: db.AcquireSnapshot()}
		payload, _ := transfer.source.encodeCopy(span, 1<<20)
		requireNoError(t, db.ingestCopy(span, payload))
		waitForBackgroundWork()
		newView, newRows := db.resident.acquireView(), Rows{Base: db.AcquireSnapshot()}
		for rows, view := range map[*Rows]*tableView{&oldRows: newView, &newRows: oldView} {
			if _, err := rows.buildOverlay(view, view.runs, span, 1<<20); err == nil {
				t.Errorf("snapshot %d has built an overlay from a view of %d runs", rows.Base.sequence, len(view.runs))
			}
			rows.Base.Release()
			db.resident.releaseView(view)
		}
	})
}

func TestShippedTablesAreResidentAfterTheNextFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transfer, span, rows := newShipment(t, 'i')
		receiver := openTestDB(t, vfs.NewMem())
		_, err := transfer.copyPage(receiver, transfer.source.AcquireSnapshot(), span)
		requireNoError(t, err)
		receiver.flushMutations()
		view := receiver.resident.acquireView()
		defer receiver.resident.releaseView(view)
		for key, expected := range rows {
			var actual string
			_, err := view.readValue([]byte(key), receiver.maxSequence, func(value []byte) { actual = string(value) })
			if err != nil || actual != expected {
				t.Fatalf("key %q: error %v and value %q, expected %q", key, err, actual, expected)
			}
		}
	})
}
