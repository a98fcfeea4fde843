package table

import (
	"context"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// Each call moves 20 entries of each of its items. The keys consist of bytes that are escaped.
func TestDeferredWritesStayWithinTheTransactionLimit(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		const itemCount, roundCount = 40, 3
		store := kvtest.NewFaultStore(teststore.NewModel(t))
		storePaymentDescriptors(t, store)
		var indexes []*catalog.Index
		for i := range 20 {
			indexes = append(indexes, makeKindIndex(catalog.ProjectAll))
			indexes[i].Name = formatID("index", i)
		}
		storeDescriptor(t, store, "counters", makeKeySchema(1, "id:N"), indexes...)
		makePut := func(id, round int) Action {
			kind := strings.Repeat("\x00", 2000) + formatID("kind", round)
			return Action{TableName: "counters", Item: makeItem("id", id, "kind", kind, "body", make([]byte, 2000*round))}
		}
		requests := []*WriteRequest{makeSingleWrite(makeCredit("other", 1))}
		for round := range roundCount {
			for id := range itemCount {
				requests = append(requests, makeSingleWrite(makePut(id, round)))
			}
			// It fits in a transaction, but not beside the writes that its group has deferred.
			large := &WriteRequest{Operation: TransactWriteItems}
			for id := range 22 + 4*round {
				large.Actions = append(large.Actions, makePut(itemCount+id, 2-round%2))
			}
			requests = append(requests, large)
		}
		store.SetCommitHook(func(_ context.Context, commit *kv.CommitRequest) kvtest.Fault {
			if size := commit.MeasureSize(store.GetCapabilities()); size > kv.MaxTransactionSize {
				t.Errorf("a group of %d calls has %d bytes", commit.CallCount, size)
			}
			return kvtest.NoFault
		})
		for _, outcome := range writeAsGroup(t, Config{Store: store}, absentAccountDeletion, requests) {
			must(0, outcome.err)
		}
		for _, report := range must(NewService(Config{Store: store}).Verify(t.Context(), nil)) {
			requireEqual(t, "problem count", report.ProblemCount, 0)
		}
	})
}

// Groups delete, re-create and restore a few items many times, while the backfill passes them.
func TestDeferredWritesKeepAnIndexThatIsBackfilling(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		for seed := range uint64(2) {
			synctest.Test(t, func(t *testing.T) {
				model := teststore.NewModel(t)
				writer := newOrdersNode(t, Config{Store: newSlowStore(model, 5*time.Millisecond), router: groupingRouter})
				writer.createTable(bothImagesMember)
				writer.setTimeToLive(true)
				writer.putOrders(40, "color", "red")
				var stops []func()
				for client := range uint64(24) {
					random := rand.New(rand.NewPCG(seed, client))
					stops = append(stops, repeatUntilStopped(func(step int) {
						// Items leave the traffic one by one, so that no later write repairs their entries.
						id := formatID("order", step/2%40+random.IntN(2))
						if random.IntN(4) == 0 {
							writer.deleteOrder(id)
						} else {
							writer.putOrder(id, "color", pickOne(random, "red", "blue"), "expires", 4_000_000_000+random.IntN(2))
						}
					}))
				}
				writer.updateTable(colorIndexMember)
				newOrdersNode(t, Config{Store: newSlowStore(model, 20*time.Millisecond)}).start()
				writer.waitUntilIndexActive(time.Minute)
				for _, stop := range stops {
					stop()
				}
				writer.requireNoDamage()
			})
		}
	})
}
