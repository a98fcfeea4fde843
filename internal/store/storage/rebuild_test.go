package storage

import (
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/engine"
	"github.com/beacon-ledger/lamina/internal/store/storage/replica"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
)

var rebuiltKeys = kv.PrefixRange([]byte("k"))

// buildIngestion takes "key=value" strings.
func buildIngestion(t *testing.T, span kv.Range, rows ...string) kv.Mutation {
	builder := engine.NewFileBuilder()
	for _, row := range rows {
		requireNoError(t, builder.AddRow(parseSet(row).Key, parseSet(row).Value))
	}
	ingestion, err := builder.Finish(span)
	requireNoError(t, err)
	return ingestion
}

// newRebuildingNode returns a node with a wrong row, whose fetch of rebuiltKeys is about to finish.
func newRebuildingNode(t *testing.T) (*localNode, *rebuild) {
	n := newLocalNode(t, vfs.NewMem(), "/storage", 4<<20)
	n.commitStep(encodeMutations(parseSet("k1=wrong"), parseSet("k2=2")))
	n.repairer.rebuild = &rebuild{span: rebuiltKeys, maintained: spanset.Set{rebuiltKeys}, staged: n.database.NewStagedRows()}
	file := buildIngestion(t, rebuiltKeys, "k1=1", "k2=2").GetFile()
	requireNoError(t, n.repairer.rebuild.staged.AddFile(rebuiltKeys, file, n.newTransfer()))
	return n, n.repairer.rebuild
}

func (n *localNode) flushAll() {
	requireNoError(n.t, n.flushBeforeClose())
	n.commitStep(nil)
}

func (n *localNode) expectScan(keys kv.Range, expected ...string) {
	n.t.Helper()
	if result := n.runRead(newScan(n.version, keys, 0, false)); !slices.Equal(formatRows(result.Rows), expected) {
		n.t.Fatalf("status %d and rows %q, expected %q", result.Status, formatRows(result.Rows), expected)
	}
}

func TestRebuildKeepsTheWritesDuringItsFetch(t *testing.T) {
	n, job := newRebuildingNode(t)
	n.commitStep(encodeMutations(kv.Clear([]byte("k2")), buildIngestion(t, kv.Range{Begin: []byte("k3"), End: []byte("z")}, "k3=3", "m=4")))
	n.finishRebuild(job)
	n.commitStep(nil)
	n.expectScan(allKeys, "k1=1", "k3=3", "m=4")
	n.flushAll()
	n.expectScan(allKeys, "k1=1", "k3=3", "m=4")
}

func TestRebuildDoesNotReplaceKeysThatWereCopiedDuringItsFetch(t *testing.T) {
	n, job := newRebuildingNode(t)
	n.commitStep(encodeMutations(parseSet("k1=copied")))
	rows := n.flusher.acquireRows(n.spans)
	payload, _, err := rows.EncodeCopy(rebuiltKeys, 1<<20)
	rows.Base.Release()
	requireNoError(t, err)
	n.applyEvent(replica.Discard, job.maintained)
	n.flushAll()
	requireNoError(t, n.ingestCopy(rebuiltKeys, payload))
	n.applyEvent(replica.Fill, job.maintained)
	n.finishRebuild(job)
	n.flushAll()
	n.expectScan(allKeys, "k1=copied", "k2=2")
}

func TestRebuildDropsNoKeyThatBecameMaintainedDuringItsFetch(t *testing.T) {
	n, job := newRebuildingNode(t)
	job.maintained = nil
	n.finishRebuild(job)
	n.flushAll()
	n.expectScan(kv.PrefixRange([]byte("k2")), "k2=2")
}

func TestRebuildKeepsTheFetchedRowsOfStaleKeys(t *testing.T) {
	n, job := newRebuildingNode(t)
	n.repairer.rebuild, job.maintained = nil, nil
	n.applyEvent(replica.FastForward, spanset.Set{rebuiltKeys})
	n.finishRebuild(job)
	n.flushAll()
	if expected := (spanset.Set{rebuiltKeys}); !reflect.DeepEqual(n.spans.GetMissing(), expected) {
		t.Errorf("the missing keys are %q, expected %q", n.spans.GetMissing(), expected)
	}
	n.applyEvent(replica.Accept, spanset.Set{rebuiltKeys})
	n.flushAll()
	n.expectScan(allKeys, "k1=1", "k2=2")
}

func TestRebuildRetainsNoSlice(t *testing.T) {
	n, job := newRebuildingNode(t)
	slice := encodeMutations(parseSet("k1=new"), parseSet("m=new"))
	n.commitStep(slice)
	clear(slice)
	if expected := []kv.Mutation{parseSet("k1=new")}; !reflect.DeepEqual(job.laterMutations, expected) {
		t.Errorf("the rebuild has saved %v, expected %v", job.laterMutations, expected)
	}
}

func TestRebuildReplacesNothingAfterTooManyWrites(t *testing.T) {
	n, job := newRebuildingNode(t)
	n.repairer.maxLaterBytes = 4
	n.commitStep(encodeMutations(parseSet("k1=new")))
	n.commitStep(encodeMutations(parseSet("k2=new")))
	if len(job.laterMutations) != 1 {
		t.Errorf("the rebuild has saved %v, expected only the first write", job.laterMutations)
	}
	n.finishRebuild(job)
	n.flushAll()
	n.expectScan(allKeys, "k1=new", "k2=new")
}

func TestRebuiltRowsAreVisibleInASpanThatWasKnownToBeEmpty(t *testing.T) {
	n, job := newRebuildingNode(t)
	n.emptySpans.finishSearch([]kv.Range{rebuiltKeys})
	n.finishRebuild(job)
	n.commitStep(nil)
	n.expectScan(allKeys, "k1=1", "k2=2")
}

func TestNoRepairStartsBeforeTheLastExciseIsFlushed(t *testing.T) {
	n, job := newRebuildingNode(t)
	n.finishRebuild(job)
	n.role.hasNewSuspect.Store(true)
	for step, expected := range []bool{false, false, true} {
		n.startRepairIfDue()
		if n.repairer.isBusy != expected {
			t.Errorf("isBusy=%t after %d steps of the flush", n.repairer.isBusy, step)
		}
		n.advanceFlush()
	}
}

// The excise of a page that ends inside a corrupt block would fail, and reopen the database.
func TestNoPageIsCopiedOverDamage(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		h.startReplicas(2)
		n := newLocalNode(h.t, vfs.NewMem(), "/storage", 4<<20)
		n.role.config.Locator, n.role.bulkClient = first.config.Locator, first.bulkClient
		n.applyEvent(replica.Outvote, spanset.Set{rebuiltKeys})
		n.flushAll()
		for expectedCount, damaged := range []spanset.Set{{rebuiltKeys}, nil} {
			n.repairer.damaged = damaged
			n.startPages(h.t.Context())
			if len(n.copier.pages) != expectedCount {
				h.t.Errorf("%d pages with the damage %q, expected %d", len(n.copier.pages), damaged, expectedCount)
			}
		}
	})
}

func TestDamageToTheStoredStateMakesAllKeysIncomplete(t *testing.T) {
	n := newLocalNode(t, vfs.NewMem(), "/storage", 4<<20)
	n.repairer.damaged = spanset.Set{kv.PrefixRange(kv.MaxKey)}
	if incomplete := n.getIncomplete(); !incomplete.ContainsRange(allKeys) {
		t.Errorf("the incomplete keys are %q, expected all", incomplete)
	}
}

func TestIngestionIsVisibleInASpanThatWasKnownToBeEmpty(t *testing.T) {
	n := newLocalNode(t, vfs.NewMem(), "/storage", 4<<20)
	n.emptySpans.finishSearch([]kv.Range{rebuiltKeys})
	n.commitStep(encodeMutations(buildIngestion(t, rebuiltKeys, "k1=1")))
	n.expectScan(allKeys, "k1=1")
}
