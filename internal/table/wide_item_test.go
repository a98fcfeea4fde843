package table

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/bind"
	"github.com/beacon-ledger/lamina/internal/table/hotkey"
)

// An item with wideAttributeCount attributes has about 300 kB, and takes 2 MB once it is decoded.
const wideAttributeCount = 50_000

// storeWideAccounts returns a transaction that credits each of accountCount new wide items.
func storeWideAccounts(t *testing.T, store kv.Store, accountCount int) (*Service, *WriteRequest) {
	storePaymentDescriptors(t, store)
	service, request := NewService(Config{Store: store}), &WriteRequest{Operation: TransactWriteItems}
	attributes := makeItem("balance", 0)
	for i := range wideAttributeCount {
		attributes = append(attributes, item.Attribute{Name: fmt.Sprintf("c%04x", i), Value: item.Bool(true)})
	}
	for i := range accountCount {
		account := formatID("wide", i)
		mustWrite(t, service, makeSingleWrite(Action{TableName: "accounts", Item: attributes.With("account_id", toValue(account))}))
		request.Actions = append(request.Actions, makeCredit(account, 1))
		request.Actions[i].Condition = compileCondition("attribute_exists(c1000)")
	}
	return service, request
}

// writeBesideResponse runs request on a node with 4 MiB for bulk calls, of which an unsent response holds heldBytes.
func writeBesideResponse(t *testing.T, service *Service, request *WriteRequest, heldBytes int) error {
	gate, unsent := admission.NewGate(admission.Config{MaxBulkBytes: 4 << 20}), new(admission.Ticket)
	unsent.Open(gate, admission.Caller{}, nil)
	unsent.Finish(false, admission.OutcomeSuccess, heldBytes, time.Now())
	ticket := startTicket(t, gate)
	defer ticket.Release()
	_, err := service.Write(ticket, request)
	return err
}

func startTicket(t *testing.T, gate *admission.Gate) *admission.Ticket {
	ticket := new(admission.Ticket)
	ticket.Open(gate, admission.Caller{}, nil)
	return must(ticket, ticket.Start(t.Context(), time.Now(), false))
}

func TestWriteIsChargedForTheAttributesOfWideItems(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, request := storeWideAccounts(t, kvtest.NewModel(), 2)
		_ = requireErrorCode(t, writeBesideResponse(t, service, request, 100<<10), CodeThrottling)
		must(0, writeBesideResponse(t, service, request, 0)) // It costs twice the node's limit.
		checkBalance(t, service, formatID("wide", 1), 1)

		request.Identity.ClientToken = "decline"
		request.Actions[0].Condition, request.Actions[0].ReturnOldOnFailure = compileCondition("attribute_exists(absent)"), true
		_ = requireErrorCode(t, writeBesideResponse(t, service, request, 0), CodeTransactionCanceled)
		// The replay's JSON would fit, and a refusal of that would be an unknown outcome.
		_ = requireErrorCode(t, writeBesideResponse(t, service, request, 100<<10), CodeThrottling)
	})
}

// A small call needs none of the memory of bulk calls, so it runs while a response holds all of that.
func TestWriteToItemsOfOrdinaryWidthIsASmallCall(t *testing.T) {
	for _, testCase := range []struct {
		itemCount, counterCount int
		isSmall                 bool
	}{{1, 1000, true}, {2, 1000, true}, {1, 2000, true}, {3, 1000, false}} {
		synctest.Test(t, func(t *testing.T) {
			store := kvtest.NewModel()
			storePaymentDescriptors(t, store)
			service, request := NewService(Config{Store: store}), &WriteRequest{Operation: TransactWriteItems}
			var counters item.Item
			for i := range testCase.counterCount {
				counters = append(counters, item.Attribute{Name: fmt.Sprintf("c%03x", i), Value: toValue(0)})
			}
			for i := range testCase.itemCount {
				account := formatID("counters", i)
				mustWrite(t, service, makeSingleWrite(Action{TableName: "accounts", Item: counters.With("account_id", toValue(account))}))
				request.Actions = append(request.Actions, makeCredit(account, 1))
				request.Actions[i].Update = compileUpdate("ADD c300 :0", 1)
			}
			err := writeBesideResponse(t, service, request, 4<<20)
			if !testCase.isSmall {
				_ = requireErrorCode(t, err, CodeThrottling)
			} else if err != nil {
				t.Errorf("a write to %d items of %d counters is a bulk call: %v", testCase.itemCount, testCase.counterCount, err)
			}
		})
	}
}

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// At its commit, a write holds only the new image of each item.
func TestImageHoldsOneCopyOfItsAttributes(t *testing.T) {
	const accountCount, copySize = 10, wideAttributeCount * 40
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewFaultStore(kvtest.NewModel())
		service, request := storeWideAccounts(t, store, accountCount)
		for i := range request.Actions {
			request.Actions[i].Update = compileUpdate("ADD version :0", 1) // The head is full, so this changes a chunk.
		}
		heldBytes := -measureLiveHeap()
		store.SetCommitHook(func(context.Context, *kv.CommitRequest) kvtest.Fault {
			heldBytes += measureLiveHeap()
			return kvtest.NoFault
		})
		mustWrite(t, service, request)
		if heldBytes > 2*accountCount*copySize {
			t.Errorf("the write holds %d bytes at its commit, expected less than two copies of %d", heldBytes, accountCount*copySize)
		}
	})
}

func TestQueueOfAWideItemIsBoundedByItsAttributes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, maxGroupCallCount = 500, 31
		store := kvtest.NewFaultStore(kvtest.NewModel())
		service, _ := storeWideAccounts(t, store, 1)
		largestCallCount := 0
		store.SetCommitHook(func(_ context.Context, request *kv.CommitRequest) kvtest.Fault {
			largestCallCount = max(largestCallCount, request.CallCount)
			return kvtest.NoFault
		})
		request := makeSingleWrite(makeCredit(formatID("wide", 0), 1))
		request.Actions[0].Condition = compileCondition("balance < :0", 40) // Later calls copy no item, which shortens the test.
		throttledCount := 0
		for _, outcome := range writeAsGroup(t, Config{Store: store}, absentAccountDeletion, slices.Repeat([]*WriteRequest{request}, callCount)) {
			if refusal, isRefused := errors.AsType[*Error](outcome.err); isRefused && refusal.Code == CodeThrottling {
				throttledCount++
			}
		}
		requireEqual(t, "calls of the largest group", largestCallCount, maxGroupCallCount)
		requireEqual(t, "some calls are throttled", throttledCount > 0, true)
		checkBalance(t, service, formatID("wide", 0), 40)
	})
}

// The transaction has more attributes than end a group, and its commit outlasts several writes of the hot item.
func TestCallOnManyWideItemsCommitsBesideAHotItem(t *testing.T) {
	const accountCount = 31
	for name, newModel := range map[string]func() *kvtest.Model{"no reservations": kvtest.NewModel, "reservations": kvtest.NewCapableModel} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := kvtest.NewFaultStore(newModel())
				_, request := storeWideAccounts(t, store, accountCount)
				request.Actions = append(request.Actions, makeCredit("hot", 1000))
				store.SetCommitHook(func(_ context.Context, commit *kv.CommitRequest) kvtest.Fault {
					if len(commit.Mutations) > accountCount {
						time.Sleep(time.Second)
					}
					return kvtest.NoFault
				})
				service := NewService(Config{Store: store, router: groupingRouter})
				ctx, cancel := context.WithTimeout(t.Context(), kv.TransactionLifetime)
				var hotWriter sync.WaitGroup
				creditCount := 0
				hotWriter.Go(func() {
					for ; wait.Sleep(ctx, 70*time.Millisecond); creditCount++ {
						must(service.Write(t.Context(), makeSingleWrite(makeCredit("hot", 1))))
					}
				})
				_, err := service.Write(ctx, request)
				cancel()
				hotWriter.Wait()
				if err != nil {
					t.Fatalf("the transaction failed beside %d writes of the hot item: %v", creditCount, err)
				}
				checkBalance(t, service, formatID("wide", accountCount-1), 1)
				checkBalance(t, service, "hot", 1000+creditCount)
			})
		})
	}
}

// keyCountRouter queues only the calls that have keyCount items.
type keyCountRouter struct {
	fixedRouter
	keyCount int
}

func (r keyCountRouter) ChooseRoute(keyHashes, _ []uint64) (hotkey.Route, bool) {
	return hotkey.Route{QueueID: r.queueID}, len(keyHashes) == r.keyCount
}

// Each of the two calls needs nearly all of the node's memory. With many items, the queued one holds some while
// it waits, which alone keeps the calls apart. With few, it is a small call, and only its group's ticket does.
func TestOversizedGroupAndOversizedDirectCallDoNotOverlap(t *testing.T) {
	t.Run("many items", func(t *testing.T) { writeOversizedCalls(t, 62, admission.DefaultMaxBulkBytes, false) })
	t.Run("few items, direct call first", func(t *testing.T) { writeOversizedCalls(t, 4, 16<<20, false) })
	t.Run("few items, group first", func(t *testing.T) { writeOversizedCalls(t, 4, 16<<20, true) })
}

func writeOversizedCalls(t *testing.T, accountCount, maxBulkBytes int, isGroupFirst bool) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewFaultStore(kvtest.NewModel())
		_, request := storeWideAccounts(t, store, accountCount)
		var runningCount atomic.Int32
		store.SetCommitHook(func(context.Context, *kv.CommitRequest) kvtest.Fault {
			if runningCount.Add(1) > 1 {
				t.Error("two oversized attempts hold their items at once")
			}
			time.Sleep(100 * time.Millisecond)
			runningCount.Add(-1)
			return kvtest.NoFault
		})
		service := NewService(Config{Store: store, router: keyCountRouter{groupingRouter, accountCount}})
		gate := admission.NewGate(admission.Config{MaxBulkBytes: maxBulkBytes})
		var calls sync.WaitGroup
		actionLists := [][]Action{request.Actions[1:], request.Actions}
		if isGroupFirst {
			slices.Reverse(actionLists)
		}
		for _, actions := range actionLists {
			calls.Go(func() {
				ticket := startTicket(t, gate)
				defer ticket.Release()
				must(service.Write(ticket, &WriteRequest{Operation: TransactWriteItems, Actions: actions}))
			})
			synctest.Wait()
		}
		calls.Wait()
		checkBalance(t, service, formatID("wide", 1), 2)
	})
}

// The group needs twice the node's memory, of which its own call and another that runs each hold a part.
func TestGroupWaitsForTheMemoryOfAllCallsButItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewModel()
		reader, request := storeWideAccounts(t, store, 2)
		gate := admission.NewGate(admission.Config{MaxBulkBytes: 4 << 20})
		member, other := startTicket(t, gate), startTicket(t, gate)
		must(0, errors.Join(admission.Prepay(member, 1<<20), admission.Prepay(other, 100<<10)))
		var call sync.WaitGroup
		call.Go(func() { must(NewService(Config{Store: store, router: groupingRouter}).Write(member, request)) })
		time.Sleep(time.Second)
		checkBalance(t, reader, formatID("wide", 1), 0)
		other.Release()
		call.Wait()
		checkBalance(t, reader, formatID("wide", 1), 1)
		member.Release()
		requireEqual(t, "error of a call that needs all memory", admission.Prepay(startTicket(t, gate), 4<<20), nil)
	})
}

// The deletion is background work, which has no ticket of its own. It must decode the item to find its time to live.
func TestExpiryOfAWideItemWaitsForTheMemoryOfCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newOrdersNode(t, Config{Store: kvtest.NewModel()})
		node.createTable()
		var pairs []any
		for i := range wideAttributeCount {
			pairs = append(pairs, fmt.Sprintf("c%04x", i), item.Bool(true))
		}
		node.setTimeToLive(true)
		node.putOrder("wide", append(pairs, "expires", int(time.Now().Unix())-1)...)
		table, gate := node.readDescriptor(), admission.NewGate(admission.Config{MaxBulkBytes: 4 << 20})
		target := must(bind.AppendTarget(nil, new(keys.Arena), table, makeItem("id", "wide"), false))[0]
		other := startTicket(t, gate)
		must(0, admission.Prepay(other, 1<<20))
		var deletion sync.WaitGroup
		deletion.Go(func() {
			must(0, node.DeleteExpiredItems(admission.WithGate(t.Context(), gate), table, [][]byte{target.Key}))
		})
		time.Sleep(time.Second)
		requireEqual(t, "item count beside the call", node.countItems(""), 1)
		other.Release()
		deletion.Wait()
		requireEqual(t, "item count after the call", node.countItems(""), 0)
	})
}
