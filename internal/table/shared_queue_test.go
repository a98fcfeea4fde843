package table

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/hotkey"
)

// allHotRouter takes all items of every write for comparably hot.
type allHotRouter struct{ fixedRouter }

func (allHotRouter) ChooseRoute(keyHashes, _ []uint64) (hotkey.Route, bool) {
	return hotkey.Route{QueueID: hotkey.SharedQueueID, KeyHashes: keyHashes}, true
}

// makeTransfer credits two items, given as "table", "id", "table", "id".
func makeTransfer(names ...string) *WriteRequest {
	request := &WriteRequest{Operation: TransactWriteItems}
	for pair := range slices.Chunk(names, 2) {
		credit := makeCredit(pair[1], 1)
		credit.TableName = pair[0]
		request.Actions = append(request.Actions, credit)
	}
	request.Identity.InvocationID = formatID("transfer", int(time.Now().UnixMicro()))
	return request
}

func TestSharedQueueOfOneTableDoesNotWaitForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := kvtest.NewModel()
		storeDescriptor(t, model, "accounts", makeKeySchema(1, "account_id:S"))
		ledgers := storeDescriptor(t, model, "ledgers", makeKeySchema(1, "account_id:S"))
		store, isReleased := kvtest.NewFaultStore(model), make(chan struct{})
		store.SetCommitHook(func(_ context.Context, request *kv.CommitRequest) kvtest.Fault {
			if slices.ContainsFunc(request.ReadKeys, kv.PrefixRange(keys.ItemPrefix(ledgers.ID)).Contains) {
				<-isReleased
			}
			return kvtest.NoFault
		})
		service := NewService(Config{Store: store, router: allHotRouter{}})
		var calls sync.WaitGroup
		calls.Go(func() { must(service.Write(t.Context(), makeTransfer("ledgers", "a", "ledgers", "b"))) })
		synctest.Wait()
		calls.Go(func() { must(service.Write(t.Context(), makeTransfer("accounts", "a", "accounts", "b"))) })
		synctest.Wait()
		queuedCount := service.CountQueuedCalls()
		close(isReleased)
		calls.Wait()
		requireEqual(t, "count of calls that wait for the commit to ledgers", queuedCount, 1)
		checkBalance(t, service, "a", 1)
	})
}

func TestCallsThatConnectTablesShareOneQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := kvtest.NewModel()
		for _, name := range []string{"accounts", "fees", "ledgers"} {
			storeDescriptor(t, model, name, makeKeySchema(1, "account_id:S"))
		}
		store, isReleased := kvtest.NewFaultStore(model), make(chan struct{})
		var commitCount atomic.Int32
		store.SetCommitHook(func(_ context.Context, request *kv.CommitRequest) kvtest.Fault {
			if request.CallCount > 0 {
				commitCount.Add(1)
				<-isReleased
			}
			return kvtest.NoFault
		})
		service := NewService(Config{Store: store, router: allHotRouter{}})
		var calls sync.WaitGroup
		for _, tableNames := range [][2]string{{"accounts", "fees"}, {"fees", "ledgers"}, {"ledgers", "ledgers"}} {
			calls.Go(func() { must(service.Write(t.Context(), makeTransfer(tableNames[0], "a", tableNames[1], "b"))) })
			time.Sleep(time.Millisecond)
		}
		blockedCount := commitCount.Load()
		close(isReleased)
		calls.Wait()
		requireEqual(t, "count of concurrent commits", blockedCount, 1)
	})
}

// The store has no reservations, so the queues take turns only if each can name the other in a pause.
func TestSharedQueuesOfSeveralTablesDoNotStarveEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t, 4)
		storeDescriptor(t, cluster, "ledgers", makeKeySchema(1, "account_id:S"))
		latencies := cluster.sendWrites(t, 3000, 1500, func(i int) *WriteRequest {
			if i%2 == 0 {
				return makeTransfer("accounts", "a", "ledgers", "a")
			}
			return makeTransfer("ledgers", "a", "ledgers", "b")
		})
		if slowest := slices.Max(latencies); slowest > time.Second {
			t.Errorf("a write starved for %v of simulated time", slowest)
		}
		checkBalance(t, cluster.nodes[0], "a", 1500)
	})
}
