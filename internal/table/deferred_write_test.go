package table

import (
	"context"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// makeWidePut moves 20 index entries, whose keys consist of bytes that are escaped.
func makeWidePut(id, round, bodySize int) Action {
	kind := strings.Repeat("\x00", 2000) + formatID("kind", round)
	return Action{TableName: "counters", Item: makeItem("id", id, "kind", kind, "body", make([]byte, bodySize))}
}

// checkTransactionLimit sends a group of earlierPuts, which write the first itemCount items, and a last transaction.
// That grows until it no longer fits alone. Before that, it fits only without what the group has deferred.
func checkTransactionLimit(t *testing.T, earlierPuts []Action, itemCount int) {
	const indexCount, firstActionCount = 20, 56
	for actionCount, isRefused := firstActionCount, false; !isRefused; actionCount += 2 {
		model := teststore.NewModel(t)
		store := kvtest.NewFaultStore(model)
		storePaymentDescriptors(t, store)
		indexes := make([]*catalog.Index, indexCount)
		for i := range indexes {
			indexes[i] = makeKindIndex(catalog.ProjectAll)
			indexes[i].Name = formatID("index", i)
		}
		table := storeDescriptor(t, store, "counters", makeKeySchema(1, "id:N"), indexes...)
		var requests []*WriteRequest
		for _, put := range earlierPuts {
			requests = append(requests, makeSingleWrite(put))
		}
		large := &WriteRequest{Operation: TransactWriteItems}
		for i := range actionCount {
			large.Actions = append(large.Actions, makeWidePut(itemCount+i, 0, 4000))
		}
		store.SetCommitHook(func(_ context.Context, commit *kv.CommitRequest) kvtest.Fault {
			if size := commit.MeasureSize(store.GetCapabilities()); size > kv.MaxTransactionSize {
				t.Errorf("a group of %d calls has %d bytes", commit.CallCount, size)
			}
			return kvtest.NoFault
		})
		appliedCount := actionCount
		for _, outcome := range writeAsGroup(t, Config{Store: store}, absentAccountDeletion, append(requests, large)) {
			if outcome.err != nil && outcome.request == large && actionCount > firstActionCount {
				checkErrorCode(t, outcome.err, CodeValidation)
				isRefused, appliedCount = true, 0
			} else {
				must(0, outcome.err)
			}
		}
		requireEqual(t, "entry count", countRows(model, keys.IndexPrefix(indexes[0].ID)), itemCount+appliedCount)
		requireEqual(t, "record count", countRows(model, keys.StreamPrefix(table.Stream.ID)), len(earlierPuts)+appliedCount)
	}
}

func TestDeferredWritesStayWithinTheTransactionLimit(t *testing.T) {
	const deferredCount = 6
	puts := []Action{makeWidePut(0, 0, 0)}
	for i := range 2 * deferredCount {
		puts = append(puts, makeWidePut(i%deferredCount, 1+i, 0))
	}
	// Item 0 outgrows the bound of the deferred writes, and so is written at once.
	puts = append(puts, makeWidePut(0, 99, 4000))
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) { checkTransactionLimit(t, puts, deferredCount) })
}

func TestDeferredStreamRecordsStayWithinTheTransactionLimit(t *testing.T) {
	puts := []Action{makeWidePut(0, 0, 0)}
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) { checkTransactionLimit(t, puts, 1) })
}

// A backfill skips an item whose head has changed, even if the group has restored its content.
func TestGroupThatRestoresAnItemWritesItsEntryDuringABackfill(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		model := teststore.NewModel(t)
		node := newOrdersNode(t, Config{Store: model})
		node.createTable()
		node.putOrder("changed", "color", "red")
		node.putOrder("deleted", "color", "red")
		node.updateTable(colorIndexMember)
		makeWrite := func(kind ActionKind, pairs ...any) *WriteRequest {
			return makeSingleWrite(Action{Kind: kind, TableName: "orders", Item: makeItem(pairs...)})
		}
		requests := []*WriteRequest{
			makeWrite(ActionPut, "id", "first"),
			makeWrite(ActionPut, "id", "changed", "color", "blue"), makeWrite(ActionPut, "id", "changed", "color", "red"),
			makeWrite(ActionDelete, "id", "deleted"), makeWrite(ActionPut, "id", "deleted", "color", "red"),
			makeWrite(ActionPut, "id", "temporary", "color", "red"), makeWrite(ActionDelete, "id", "temporary"),
		}
		for _, outcome := range writeAsGroup(t, Config{Store: model}, makeWrite(ActionDelete, "id", "absent").Actions[0], requests) {
			must(0, outcome.err)
		}
		requireEqual(t, "entry count", countRows(model, keys.IndexPrefix(node.readDescriptor().Indexes[0].ID)), 2)
		requireEqual(t, "item count", node.countItems(""), 3)
	})
}
