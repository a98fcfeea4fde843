package table

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// overlapCountingStore delays reads by a random time, and counts those that start during another.
type overlapCountingStore struct {
	*kvtest.FaultStore
	readCount, overlapCount atomic.Int32
}

func (s *overlapCountingStore) Get(ctx context.Context, version kv.Version, readKeys [][]byte) ([][]byte, error) {
	if readKeys[0][0] == keyClassOfItems {
		if s.readCount.Add(1) > 1 {
			s.overlapCount.Add(1)
		}
		defer s.readCount.Add(-1)
		sleepAbout(20 * time.Millisecond)
	}
	return s.FaultStore.Get(ctx, version, readKeys)
}

// Some groups are aborted by an outside write or lose their reply, and some calls have a duplicate in a later group.
func TestGroupsThatReadAtOnceKeepTheirOrder(t *testing.T) {
	const callCount = 1500
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				model := kvtest.NewCapableModel()
				f, random := buildPaymentFixture(t, model, model.NewClient()), rand.New(rand.NewPCG(seed, 0))
				var commitCount, outsideCount atomic.Int32
				f.faults.SetCommitHook(func(ctx context.Context, commit *kv.CommitRequest) kvtest.Fault {
					if commit.CallCount == 0 {
						return kvtest.NoFault
					}
					time.Sleep(10 * time.Millisecond)
					switch commitCount.Add(1) - int32(seed) {
					case 4:
						must(f.otherNode.Write(ctx, makePosting(formatID("outside", int(outsideCount.Add(1))), 5)))
					case 12:
						return kvtest.UnknownCommitted
					case 20:
						return kvtest.UnknownNotCommitted
					}
					return kvtest.NoFault
				})
				store := &overlapCountingStore{FaultStore: f.faults}
				service := NewService(Config{Store: store, router: groupingRouter})
				var calls sync.WaitGroup
				for i := range callCount {
					id := i
					if i%10 == 9 {
						id = max(0, i-9-10*random.IntN(30))
					}
					calls.Go(func() { must(service.Write(t.Context(), makePosting(formatID("entry", id), id%7))) })
					time.Sleep(100 * time.Microsecond)
				}
				calls.Wait()
				checkEntries(t, f.otherNode, callCount*9/10+int(outsideCount.Load()))
				requireEqual(t, "whether reads overlapped", store.overlapCount.Load() > 0, true)
			})
		})
	}
}

// countHeads returns the number of items of a table that commit writes.
func countHeads(commit *kv.CommitRequest, tableID uint32) int {
	return countMutations(commit, keys.ItemPrefix(tableID))
}

func countMutations(commit *kv.CommitRequest, prefix []byte) (mutationCount int) {
	for _, mutation := range commit.Mutations {
		if bytes.HasPrefix(mutation.Key, prefix) {
			mutationCount++
		}
	}
	return mutationCount
}

func TestGroupWritesNoIndexEntryBetweenItsCalls(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		const callCount = 20
		model := teststore.NewModel(t)
		storePaymentDescriptors(t, model)
		index := makeKindIndex(catalog.ProjectAll)
		index.Name = "by_kind"
		table := storeDescriptor(t, model, "counters", makeKeySchema(1, "id:N"), index)
		store := kvtest.NewFaultStore(model)
		commit := captureCommits(store)
		requests := []*WriteRequest{makeSingleWrite(makeCredit("other", 1))}
		for i := range callCount {
			requests = append(requests, makeSingleWrite(makeCounterUpdate(0, i, ", kind = :1", formatID("kind", i))))
		}
		writeAsGroup(t, Config{Store: store}, absentAccountDeletion, requests)
		requireEqual(t, "heads", countHeads(commit, table.ID), 1)
		requireEqual(t, "index mutations", countMutations(commit, keys.IndexPrefix(index.ID)), 1)
		query := &PageRequest{TableName: "counters", IndexName: index.Name}
		query.KeyCondition = compileKeyCondition("kind = :0", formatID("kind", callCount-1))
		requireEqual(t, "entries of the last kind", must(NewService(Config{Store: model}).Query(t.Context(), query)).Count, 1)
	})
}

// Each group reads that the item is absent, and prepares its creation. All but the first then follow a write in flight.
func TestPutReplacesAnItemThatAGroupInFlightCreates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const putCount = 3
		model := kvtest.NewCapableModel()
		index := makeKindIndex(catalog.ProjectAll)
		index.Name = "by_kind"
		storeDescriptor(t, model, "counters", makeKeySchema(1, "id:N"), index)
		store := kvtest.NewFaultStore(model)
		var commitCount atomic.Int32
		store.SetCommitHook(func(_ context.Context, commit *kv.CommitRequest) kvtest.Fault {
			commitCount.Add(int32(commit.CallCount))
			time.Sleep(10 * time.Millisecond)
			return kvtest.NoFault
		})
		service := NewService(Config{Store: store, router: groupingRouter})
		var calls sync.WaitGroup
		for i := range putCount {
			put := Action{TableName: "counters", Item: makeItem("id", 0, "kind", formatID("kind", i))}
			calls.Go(func() { must(service.Write(t.Context(), makeSingleWrite(put))) })
			time.Sleep(time.Millisecond)
		}
		requireEqual(t, "commits in flight", int(commitCount.Load()), putCount)
		calls.Wait()
		requireEqual(t, "entry count", countRows(model, keys.IndexPrefix(index.ID)), 1)
	})
}
