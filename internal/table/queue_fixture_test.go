package table

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/hotkey"
)

// fixedRouter sends every write to one queue.
type fixedRouter struct{ queueID uint64 }

func (r fixedRouter) ChooseRoute(_, _ []uint64) (hotkey.Route, bool) {
	return hotkey.Route{QueueID: r.queueID}, true
}

func (fixedRouter) RecordWrite(uint64, bool) {}

func (fixedRouter) ResetScore(uint64) {}

// groupingRouter names a queue that belongs to no item, so its calls always run in groups.
var groupingRouter = fixedRouter{queueID: 2}

// writeOutcome is the answer to one call.
type writeOutcome struct {
	request  *WriteRequest
	response WriteResponse
	err      error
}

// gatedStore holds every read until isOpen is closed.
type gatedStore struct {
	kv.Store
	isOpen    chan struct{}
	readCount *atomic.Int32
}

func (s gatedStore) Get(ctx context.Context, version kv.Version, keys [][]byte) ([][]byte, error) {
	if keys[0][0] == keyClassOfItems {
		s.readCount.Add(1)
		<-s.isOpen
	}
	return s.Store.Get(ctx, version, keys)
}

var keyClassOfItems = keys.ItemPrefix(1)[0]

// writeAsGroup executes requests, in order, as one group on a new node. They queue
// behind the read of blocker, which must succeed and change nothing.
func writeAsGroup(t testing.TB, config Config, blocker Action, requests []*WriteRequest) []writeOutcome {
	store := gatedStore{config.Store, make(chan struct{}), new(atomic.Int32)}
	config.Store, config.router = store, groupingRouter
	service := NewService(config)
	var calls sync.WaitGroup
	calls.Go(func() { must(service.Write(t.Context(), makeSingleWrite(blocker))) })
	outcomes := make([]writeOutcome, len(requests))
	for store.readCount.Load() == 0 {
		runtime.Gosched()
	}
	for i, request := range requests {
		calls.Go(func() {
			response, err := service.Write(t.Context(), request)
			outcomes[i] = writeOutcome{request, response, err}
		})
		for service.CountQueuedCalls() < 2+i {
			runtime.Gosched()
		}
	}
	close(store.isOpen)
	calls.Wait()
	return outcomes
}

var absentAccountDeletion = Action{Kind: ActionDelete, TableName: "accounts", Item: makeItem("account_id", "absent")}
