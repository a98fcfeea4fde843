package table

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// countingAdder counts the outcomes of commits on the built-in store.
type countingAdder struct {
	*store.Connection
	addCommitCount, conflictCount atomic.Int64
}

func (c *countingAdder) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	stamp, err := c.Connection.Commit(ctx, request)
	if errors.Is(err, kv.ErrConflict) {
		c.conflictCount.Add(1)
	} else if err == nil && len(request.Adds) > 0 {
		c.addCommitCount.Add(1)
	}
	return stamp, err
}

const addCallCount = 300

// addScenario sends overlapping updates of two items. Each sets "writer" to its
// call's index, so the stream gives the commit order.
type addScenario struct {
	makeRequest func(i int) *WriteRequest
	index       *catalog.Index
	// injectFault runs after a third of the calls.
	injectFault func(cluster *storetest.Cluster, leader *storetest.Machine)
	// minAddCommitCount is addCallCount if no call may conflict with another.
	minAddCommitCount int64
}

// makeCounterUpdate appends to an update whose placeholder :0 is the call's index i.
func makeCounterUpdate(id, i int, text string, values ...any) Action {
	return Action{Kind: ActionUpdate, TableName: "counters", Item: makeItem("id", id), Update: compileUpdate("SET writer = :0"+text, append([]any{i}, values...)...)}
}

func makeCounterCredit(i int) *WriteRequest {
	return makeSingleWrite(makeCounterUpdate(0, i, " ADD balance :1", 1))
}

func makeCounterTransfer(i, amount int) *WriteRequest {
	debit := makeCounterUpdate(i%2, i, ", balance = balance - :1 ADD hits :2", amount, 1)
	debit.Condition = compileCondition("balance >= :0", amount)
	return &WriteRequest{Operation: TransactWriteItems, Actions: []Action{debit, makeCounterUpdate(1-i%2, i, " ADD balance :1, hits :2", amount, 1)}}
}

func (s addScenario) runScenario(t *testing.T) {
	cluster := storetest.Start(t, storetest.Options{NodeCount: 3})
	backend, leader := &countingAdder{Connection: cluster.Admin}, cluster.FindLeader()
	service := NewService(Config{Store: backend})
	if s.index == nil {
		s.index = &catalog.Index{KeySchema: makeKeySchema(1, "kind:S"), Projection: catalog.ProjectKeysOnly}
	}
	s.index.Name = "secondary"
	run := &propertyRun{T: t, store: kvtest.NewFaultStore(backend), table: storeDescriptor(t, backend, "counters", makeKeySchema(1, "id:N"), s.index)}
	run.nodes = append(run.nodes, service)
	var versions [2][]item.Item
	for id := range versions {
		versions[id] = []item.Item{makeItem("id", id, "balance", 1000, "hits", 0, "writer", -1, "kind", "account", "note", "")}
		mustWrite(t, service, makeSingleWrite(Action{TableName: "counters", Item: versions[id][0]}))
	}
	iterator := run.openStream(catalog.ViewNewAndOldImages)

	var calls sync.WaitGroup
	outcomes := make([]writeOutcome, addCallCount)
	for i := range outcomes {
		outcome := &outcomes[i]
		outcome.request = s.makeRequest(i)
		outcome.request.Identity.ClientToken = formatID("token", i)
		calls.Go(func() { outcome.response, outcome.err = service.Write(t.Context(), outcome.request) })
		if i%10 == 0 {
			calls.Go(func() { _, _ = service.Write(t.Context(), outcome.request) }) // The stream would show a second execution.
		}
		if time.Sleep(600 * time.Microsecond); i == addCallCount/3 && s.injectFault != nil {
			s.injectFault(cluster, leader)
		}
	}
	calls.Wait()
	addCommitCount, conflictCount := backend.addCommitCount.Load(), backend.conflictCount.Load()
	if addCommitCount < s.minAddCommitCount || (s.minAddCommitCount == addCallCount && conflictCount > addCallCount/10) {
		t.Errorf("%d commits had adds and %d conflicted, expected at least %d with adds", addCommitCount, conflictCount, s.minAddCommitCount)
	}
	checkSerialExecution(t, service, iterator, outcomes, versions)
}

// checkSerialExecution executes the calls in the order of their stream records,
// and compares every image and answer. versions starts with each item's first value.
func checkSerialExecution(t *testing.T, service *Service, iterator string, outcomes []writeOutcome, versions [2][]item.Item) {
	getNumber := func(it item.Item, name string) int64 {
		number, _ := it[it.Index(name)].Value.Int64()
		return number
	}
	changeCounts := make([]int, len(outcomes))
	for _, change := range must(service.GetRecords(t.Context(), parseRequest[schema.GetRecordsRequest](`{"ShardIterator": %q}`, iterator))).Records {
		id, writer := getNumber(change.Keys, "id"), getNumber(change.NewImage, "writer")
		outcome, old := outcomes[writer], versions[id][len(versions[id])-1]
		action := outcome.request.Actions[slices.IndexFunc(outcome.request.Actions, func(action Action) bool { return action.Item.Equal(change.Keys) })]
		expected := must(action.Update.Apply(old))
		if !action.Condition.Matches(old) || !change.OldImage.Equal(old) || !change.NewImage.Equal(expected) ||
			(outcome.request.ReturnValues == ReturnAllNew && !outcome.response.Attributes.Equal(expected)) {
			t.Fatalf("the condition, images or response of call %d differ from a serial execution", writer)
		}
		versions[id] = append(versions[id], expected)
		changeCounts[writer]++
	}
	for i, outcome := range outcomes {
		first := outcome.request.Actions[0]
		failure, hasFailed := errors.AsType[*Error](outcome.err)
		causesFailure := func(old item.Item) bool {
			_, err := first.Update.Apply(old)
			return err != nil || (!first.Condition.Matches(old) && (!first.ReturnOldOnFailure || failure.Reasons[0].Item.Equal(old)))
		}
		if (!hasFailed && changeCounts[i] != len(outcome.request.Actions)) ||
			(hasFailed && (changeCounts[i] != 0 || !slices.ContainsFunc(versions[getNumber(first.Item, "id")], causesFailure))) {
			t.Errorf("call %d has %d stream records and the error %v", i, changeCounts[i], outcome.err)
		}
	}
	for id, values := range versions {
		if !mustGetItem(t, service, "counters", makeItem("id", id)).Equal(values[len(values)-1]) {
			t.Errorf("item %d differs from its last stream record", id)
		}
	}
	if report := must(service.Verify(t.Context(), nil))[0]; report.ProblemCount > 0 {
		t.Errorf("Verify found %v", report.Problems)
	}
}

func TestAddsEqualSerialExecution(t *testing.T) {
	drawAmount := func(i int) int { return 1 + rand.New(rand.NewPCG(1, uint64(i))).IntN(900) }
	addNumber := func(text string) func(i int) *WriteRequest {
		return func(i int) *WriteRequest {
			return makeSingleWrite(makeCounterUpdate(0, i, " ADD balance :1", must(item.ParseNumber(text))))
		}
	}
	for name, scenario := range map[string]addScenario{
		"two hot items":                        {minAddCommitCount: addCallCount, makeRequest: func(i int) *WriteRequest { return makeCounterTransfer(i, 1+i%3) }},
		"declines":                             {minAddCommitCount: addCallCount, makeRequest: func(i int) *WriteRequest { return makeCounterTransfer(i, 1+i%3/2*1e15) }},
		"decimal amounts":                      {minAddCommitCount: addCallCount, makeRequest: addNumber("-12.3456")},
		"five decimal places":                  {makeRequest: addNumber("0.00005")},
		"counter leaves the fixed-point range": {minAddCommitCount: 50, makeRequest: addNumber("1e12")},
		"sum exceeds 38 digits":                {makeRequest: addNumber(strings.Repeat("1", 37))},
		"balances near zero":                   {minAddCommitCount: 5, makeRequest: func(i int) *WriteRequest { return makeCounterTransfer(i, drawAmount(i)) }},
		"old item on failure": {minAddCommitCount: 5, makeRequest: func(i int) *WriteRequest {
			request := makeCounterTransfer(i, drawAmount(i))
			request.Actions[0].ReturnOldOnFailure = true
			return request
		}},
		"returned values": {minAddCommitCount: 50, makeRequest: func(i int) *WriteRequest {
			request := makeCounterCredit(i)
			if i%100 == 99 {
				request.ReturnValues = ReturnAllNew
			}
			return request
		}},
		"adds resume after an unrelated update": {minAddCommitCount: 60, makeRequest: func(i int) *WriteRequest {
			if i == 10 {
				return makeSingleWrite(makeCounterUpdate(0, i, ", address = :1", "moves every attribute index"))
			}
			return makeCounterCredit(i)
		}},
		"two shapes": {makeRequest: func(i int) *WriteRequest {
			return makeSingleWrite(makeCounterUpdate(0, i, []string{" ADD balance :1", " ADD hits :1"}[i/7%2], 1))
		}},
		"growing constant": {minAddCommitCount: 20, makeRequest: func(i int) *WriteRequest {
			return makeSingleWrite(makeCounterUpdate(0, i, ", note = :1 ADD balance :2", strings.Repeat("x", i*i/150), 1))
		}},
		"condition on a constant": {makeRequest: func(i int) *WriteRequest {
			request := makeCounterCredit(i)
			request.Actions[0].Condition = compileCondition("writer < :0", i-1)
			return request
		}},
		"counter is an index key": {makeRequest: makeCounterCredit, index: &catalog.Index{KeySchema: makeKeySchema(1, "balance:N"), Projection: catalog.ProjectKeysOnly}},
		"counter is projected":    {makeRequest: makeCounterCredit, index: &catalog.Index{KeySchema: makeKeySchema(1, "kind:S"), Projection: catalog.ProjectAll}},
		"constant is projected": {makeRequest: makeCounterCredit, index: &catalog.Index{
			KeySchema: makeKeySchema(1, "kind:S"), Projection: catalog.ProjectInclude, NonKeyAttributes: []string{"writer"},
		}},
		"connections reset": {minAddCommitCount: 80, makeRequest: makeCounterCredit, injectFault: func(cluster *storetest.Cluster, _ *storetest.Machine) {
			cluster.Network.ResetConnections("admin")
		}},
		"leader crashes": {minAddCommitCount: 80, makeRequest: makeCounterCredit, injectFault: func(_ *storetest.Cluster, leader *storetest.Machine) { leader.Crash() }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, scenario.runScenario)
		})
	}
}

// writeAroundAnother commits other between the first read and commit of request, and
// returns the number of commits that request takes.
func writeAroundAnother(t *testing.T, connection *store.Connection, request, other *WriteRequest) (commitCount int) {
	backend := &hookedAdder{Connection: connection, beforeCommit: func() {
		commitCount++
		if commitCount == 1 {
			mustWrite(t, NewService(Config{Store: connection}), other)
		}
	}}
	_, _ = NewService(Config{Store: backend}).Write(t.Context(), request)
	return commitCount
}

func TestCorrectedAddInEachStreamView(t *testing.T) {
	for _, view := range []catalog.StreamView{catalog.ViewKeysOnly, catalog.ViewNewImage, catalog.ViewOldImage} {
		synctest.Test(t, func(t *testing.T) {
			backend := storetest.Start(t, storetest.Options{NodeCount: 1}).Admin
			service := NewService(Config{Store: backend})
			run := &propertyRun{T: t, store: kvtest.NewFaultStore(backend), nodes: []*Service{service}, table: storeDescriptor(t, backend, "counters", makeKeySchema(1, "id:N"))}
			mustWrite(t, service, makeCounterCredit(1))
			iterator := run.openStream(view)
			requireEqual(t, "commit count", writeAroundAnother(t, backend, makeCounterCredit(3), makeCounterCredit(2)), 1)
			var expectedOld, expectedNew item.Item
			if view.HasOldImage() {
				expectedOld = makeItem("id", 0, "balance", 2, "writer", 2)
			} else if view.HasNewImage() {
				expectedNew = makeItem("id", 0, "balance", 3, "writer", 3)
			}
			actual := must(service.GetRecords(t.Context(), parseRequest[schema.GetRecordsRequest](`{"ShardIterator": %q}`, iterator))).Records[1]
			if !actual.Keys.Equal(makeItem("id", 0)) || !actual.OldImage.Equal(expectedOld) || !actual.NewImage.Equal(expectedNew) {
				t.Errorf("the record of view %s is %+v", view, actual)
			}
		})
	}
}

func TestStaleCallThatCannotBeCorrectedConflictsWithAnAdd(t *testing.T) {
	for name, testCase := range map[string]struct {
		noteSize int
		edit     func(*Action)
	}{
		"decline returns the old item": {1, func(action *Action) {
			action.Condition, action.ReturnOldOnFailure = compileCondition("balance >= :0", 100), true
		}},
		"item has chunks": {50_000, func(*Action) {}},
	} {
		synctest.Test(t, func(t *testing.T) {
			backend := storetest.Start(t, storetest.Options{NodeCount: 1}).Admin
			service := NewService(Config{Store: backend})
			storeDescriptor(t, backend, "counters", makeKeySchema(1, "id:N"))
			first := makeItem("id", 0, "balance", 0, "writer", 0, "note", strings.Repeat("x", testCase.noteSize))
			mustWrite(t, service, makeSingleWrite(Action{TableName: "counters", Item: first}))
			stale := makeCounterCredit(2)
			testCase.edit(&stale.Actions[0])
			if count := writeAroundAnother(t, backend, stale, makeCounterCredit(1)); count != 2 {
				t.Errorf("%s: %d commits, expected a conflict and a retry", name, count)
			}
		})
	}
}
