package table

import (
	"context"
	"runtime"
	"sync"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/hotkey"
)

// fixedRouter sends every write to one queue.
type fixedRouter struct{ queueID uint64 }

func (r fixedRouter) ChooseRoute(_, _ []uint64) (hotkey.Route, bool) {
	return hotkey.Route{LaneID: r.queueID}, true
}

func (fixedRouter) RecordWrite(uint64, bool) {}

// groupingRouter names a queue that belongs to no item, so its calls always run in groups.
var groupingRouter = fixedRouter{queueID: 2}

// writeOutcome is the answer to one call.
type writeOutcome struct {
	request  *WriteRequest
	response WriteResponse
	err      error
}

// writeInOneQueue sends requests, in order, to a service that has groupingRouter and
// uses store. The first runs alone, and the others form a group behind it.
// beforeCommit, unless nil, runs before each later commit.
func writeInOneQueue(t testing.TB, service *Service, store *kvtest.FaultStore, requests []*WriteRequest, beforeCommit func(*kv.CommitRequest)) []writeOutcome {
	areQueued, isFirst := make(chan struct{}), true
	store.SetCommitHook(func(_ context.Context, request *kv.CommitRequest) kvtest.Fault {
		<-areQueued
		if !isFirst && beforeCommit != nil {
			beforeCommit(request)
		}
		isFirst = false
		return kvtest.NoFault
	})
	defer store.SetCommitHook(nil)
	outcomes := make([]writeOutcome, len(requests))
	var calls sync.WaitGroup
	for i, request := range requests {
		calls.Go(func() {
			response, err := service.Write(t.Context(), request)
			outcomes[i] = writeOutcome{request, response, err}
		})
		for service.CountQueuedCalls() <= i {
			runtime.Gosched()
		}
	}
	close(areQueued)
	calls.Wait()
	return outcomes
}
