package table

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// losingAdder aborts the first lossCount commits that have an add, and counts the others that have none.
type losingAdder struct {
	*store.Connection
	lossCount, groupCount int
}

func (a *losingAdder) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	isAdd := slices.ContainsFunc(request.Mutations, func(mutation kv.Mutation) bool { return mutation.AddNumber != 0 })
	switch {
	case isAdd && a.lossCount > 0:
		a.lossCount--
		return kv.Versionstamp{}, &kv.ConflictError{Keys: [][]byte{request.ReadKeys[request.Adds[0].ReadIndex]}}
	case !isAdd && len(request.Mutations) > 0:
		a.groupCount++
	}
	return a.Connection.Commit(ctx, request)
}

// A group would abort the item's other adds, which would then need groups too.
func TestAddJoinsAGroupOnlyIfItKeepsLosing(t *testing.T) {
	for lossCount, expectedGroupCount := range map[int]int{6: 0, 1000: 1} {
		synctest.Test(t, func(t *testing.T) {
			connection := storetest.Start(t, storetest.Options{NodeCount: 1}).Admin
			storeDescriptor(t, connection, "counters", makeKeySchema(1, "id:N"))
			mustWrite(t, NewService(Config{Store: connection}), makeCounterCredit(1))
			backend := &losingAdder{Connection: connection, lossCount: lossCount}
			mustWrite(t, NewService(Config{Store: backend}), makeCounterCredit(2))
			requireEqual(t, "group count", backend.groupCount, expectedGroupCount)
		})
	}
}
