package table

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/hotkey"
)

// firstItemRouter sends every write to the queue of its first item.
type firstItemRouter struct{ fixedRouter }

func (firstItemRouter) ChooseRoute(keyHashes, _ []uint64) (hotkey.Route, bool) {
	return hotkey.Route{QueueID: keyHashes[0]}, true
}

// transferBesideAFasterQueue credits "slow" and "hot" in the queue of "slow", on a store without reservations.
// Each of its commits takes 30 ms, and the first ends with firstFault. The queue of "hot" starts during that
// commit, and writes every 5 ms. It returns the number of redirects.
func transferBesideAFasterQueue(t *testing.T, firstFault kvtest.Fault) (redirectCount float64) {
	store, metrics := kvtest.NewFaultStore(kvtest.NewModel()), prometheus.NewRegistry()
	accounts, _ := storePaymentDescriptors(t, store)
	service := NewService(Config{Store: store, Registerer: metrics, router: firstItemRouter{}})
	ctx, cancel := context.WithTimeout(t.Context(), kv.TransactionLifetime)
	var hotWriter sync.WaitGroup
	var firstCommit sync.Once
	creditCount := 0
	store.SetCommitHook(func(_ context.Context, commit *kv.CommitRequest) (fault kvtest.Fault) {
		if countHeads(commit, accounts.ID) < 2 {
			return kvtest.NoFault
		}
		firstCommit.Do(func() {
			fault = firstFault
			hotWriter.Go(func() {
				for ; wait.Sleep(ctx, 5*time.Millisecond); creditCount++ {
					must(service.Write(t.Context(), makeSingleWrite(makeCredit("hot", 1))))
				}
			})
		})
		time.Sleep(30 * time.Millisecond)
		return fault
	})
	_, err := service.Write(ctx, makeTransfer("accounts", "slow", "accounts", "hot"))
	cancel()
	hotWriter.Wait()
	if err != nil {
		t.Fatalf("the transfer failed beside %d writes of the hot item: %v", creditCount, err)
	}
	checkBalance(t, service, "slow", 1)
	checkBalance(t, service, "hot", 1+creditCount)
	return sumMetric(metrics, "lamina_write_redirects_total")
}

func TestAbortedCallMovesToTheQueueOfItsHotItem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requireEqual(t, "redirect count", transferBesideAFasterQueue(t, kvtest.NoFault), 1)
	})
}

// A redirect tells the sender that nothing was written. So this call stays in the slower queue, which
// commits only once the faster one has paused.
func TestCallInDoubtStaysInItsQueueAndPausesItsCompetitor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requireEqual(t, "redirect count", transferBesideAFasterQueue(t, kvtest.UnknownNotCommitted), 0)
	})
}

// The large call first does not fit beside another, and is then refused. If either group kept its delta in a
// merged add, the store would correct the outside add, which read before them, by that delta too.
func TestCallThatDoesNotFitLeavesNoDeltaInAMergedAdd(t *testing.T) {
	const chunkSize = 96_000
	model := kvtest.NewCapableModel()
	storePaymentDescriptors(t, model)
	service, _ := newDocumentService(t, model, 20, chunkSize)
	mustWrite(t, service, makeSingleWrite(makeCredit("hot", 0)))
	large := &WriteRequest{Operation: TransactWriteItems, Actions: []Action{makeCredit("hot", 1000)}}
	for id := range 60 {
		large.Actions = append(large.Actions, makeDocumentPut(rand.New(rand.NewPCG(1, 1)), id, 11_000))
	}
	small := makeSingleWrite(makeCredit("hot", 1))
	for _, requests := range [][]*WriteRequest{{small, large}, {large, small}} {
		outside := kvtest.NewFaultStore(model.NewClient())
		var firstCommit sync.Once
		outside.SetCommitHook(func(context.Context, *kv.CommitRequest) kvtest.Fault {
			firstCommit.Do(func() {
				config := Config{Store: model.NewClient(), ChunkSize: chunkSize}
				for _, outcome := range writeAsGroup(t, config, absentAccountDeletion, requests) {
					requireEqual(t, "whether the call is refused", outcome.err != nil, outcome.request == large)
				}
			})
			return kvtest.NoFault
		})
		mustWrite(t, NewService(Config{Store: outside}), makeSingleWrite(makeCredit("hot", 10)))
	}
	checkBalance(t, service, "hot", 22)
}
