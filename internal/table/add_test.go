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
	"github.com/beacon-ledger/lamina/internal/table/index"
	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/table/stream"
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
	// paddingSize is the size of an attribute that no call changes.
	paddingSize int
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
		s.index = makeKindIndex(catalog.ProjectKeysOnly)
	}
	s.index.Name = "secondary"
	run := &propertyRun{T: t, store: kvtest.NewFaultStore(backend), table: storeDescriptor(t, backend, "counters", makeKeySchema(1, "id:N"), s.index)}
	run.nodes = append(run.nodes, service)
	var versions [2][]item.Item
	for id := range versions {
		versions[id] = []item.Item{makeItem("id", id, "balance", 1000, "hits", 0, "writer", -1, "kind", "account", "note", "", "padding", strings.Repeat("p", s.paddingSize))}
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
		time.Sleep(600 * time.Microsecond)
		if i == addCallCount/3 && s.injectFault != nil {
			s.injectFault(cluster, leader)
		}
	}
	calls.Wait()
	addCommitCount, conflictCount := backend.addCommitCount.Load(), backend.conflictCount.Load()
	if addCommitCount < s.minAddCommitCount || (s.minAddCommitCount == addCallCount && conflictCount > addCallCount/10) {
		t.Errorf("%d commits had adds and %d conflicted, expected at least %d with adds", addCommitCount, conflictCount, s.minAddCommitCount)
	}
	checkSerialExecution(t, service, run.table, iterator, outcomes, versions)
}

// checkSerialExecution executes the calls in the order of their stream records,
// and compares every image and answer. versions starts with each item's first value.
func checkSerialExecution(t *testing.T, service *Service, table *catalog.Table, iterator string, outcomes []writeOutcome, versions [2][]item.Item) {
	getNumber := func(it item.Item, name string) int64 {
		number, _ := it[it.Index(name)].Value.Int64()
		return number
	}
	changeCounts := make([]int, len(outcomes))
	var changes []stream.Record
	for hasMore := true; hasMore; {
		page := must(service.GetRecords(t.Context(), parseRequest[schema.GetRecordsRequest](`{"ShardIterator": %q}`, iterator)))
		changes, iterator, hasMore = append(changes, page.Records...), page.NextShardIterator, len(page.Records) > 0
	}
	for _, change := range changes {
		id, writer := getNumber(change.Keys, "id"), getNumber(change.NewImage, "writer")
		outcome, old := outcomes[writer], versions[id][len(versions[id])-1]
		action := outcome.request.Actions[slices.IndexFunc(outcome.request.Actions, func(action Action) bool { return action.Item.Equal(change.Keys) })]
		expected := must(action.Update.Apply(old))
		if !action.Condition.Matches(old) || !change.OldImage.Equal(old) || !change.NewImage.Equal(expected) ||
			!outcome.response.Attributes.Equal(selectAttributes(outcome.request, old, expected)) {
			t.Fatalf("the condition, images or response of call %d differ from a serial execution", writer)
		}
		if outcome.request.ReturnCapacity != CapacityNone {
			checkCapacity(t, table, &outcome, old, expected)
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
		if replay, err := service.Write(t.Context(), outcome.request); !hasFailed && (err != nil || !replay.Attributes.Equal(outcome.response.Attributes)) {
			t.Errorf("call %d returned %v, but its replay returned %v and %v", i, outcome.response.Attributes, replay.Attributes, err)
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
	var expectedEntries []item.Item
	for _, values := range versions {
		if entry := index.Project(table, table.Indexes[0], values[len(values)-1]); entry != nil {
			expectedEntries = append(expectedEntries, entry)
		}
	}
	entries := must(service.Scan(t.Context(), &PageRequest{TableName: "counters", IndexName: "secondary"})).Items
	if len(entries) != len(expectedEntries) || slices.ContainsFunc(entries, func(entry item.Item) bool { return !slices.ContainsFunc(expectedEntries, entry.Equal) }) {
		t.Errorf("the index holds %v, expected %v", entries, expectedEntries)
	}
	if report := must(service.Verify(t.Context(), nil))[0]; report.ProblemCount > 0 {
		t.Errorf("Verify found %v", report.Problems)
	}
}

func selectAttributes(request *WriteRequest, old, updated item.Item) item.Item {
	update := request.Actions[0].Update
	return []item.Item{nil, old, update.ProjectTargets(old), updated, update.ProjectTargets(updated)}[request.ReturnValues]
}

// checkCapacity checks the units of an UpdateItem on a table with one index, whose key it keeps.
func checkCapacity(t *testing.T, table *catalog.Table, outcome *writeOutcome, old, updated item.Item) {
	countUnits := func(a, b item.Item) float64 { return float64((max(a.Size(), b.Size()) + 1023) / 1024) }
	expected := countUnits(old, updated)
	if oldEntry, newEntry := index.Project(table, table.Indexes[0], old), index.Project(table, table.Indexes[0], updated); !oldEntry.Equal(newEntry) {
		expected += countUnits(oldEntry, newEntry)
	}
	if actual := outcome.response.Capacity[0].GetTotalUnits(); actual != expected {
		t.Errorf("the change from %d to %d bytes consumed %v units, expected %v", old.Size(), updated.Size(), actual, expected)
	}
}

func makeKindIndex(projection catalog.ProjectionType, nonKeyAttributes ...string) *catalog.Index {
	return &catalog.Index{KeySchema: makeKeySchema(1, "kind:S"), Projection: projection, NonKeyAttributes: nonKeyAttributes}
}

// returnEverything makes an UpdateItem return its capacity, and attributes that depend on i.
func returnEverything(i int, action Action) *WriteRequest {
	request := makeSingleWrite(action)
	request.ReturnValues, request.ReturnCapacity = ReturnValues(i%5), CapacityIndexes
	return request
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
		"returned values and capacity": {minAddCommitCount: addCallCount, index: makeKindIndex(catalog.ProjectAll), makeRequest: func(i int) *WriteRequest {
			return returnEverything(i, makeCounterUpdate(0, i, " ADD balance :1, hits :2", drawAmount(i), 1))
		}},
		"constants cross a capacity unit": {minAddCommitCount: 10, paddingSize: 850, index: makeKindIndex(catalog.ProjectAll), makeRequest: func(i int) *WriteRequest {
			return returnEverything(i, makeCounterUpdate(0, i, ", note = :1 ADD balance :2", strings.Repeat("x", i/20%2*200), 1))
		}},
		"counter crosses a capacity unit": {paddingSize: 968, makeRequest: func(i int) *WriteRequest {
			return returnEverything(i, makeCounterUpdate(0, i, " ADD balance :1", (1-i%2*2)*123456789012))
		}},
		"capacity of a projected constant": {index: makeKindIndex(catalog.ProjectInclude, "note"), makeRequest: func(i int) *WriteRequest {
			return returnEverything(i, makeCounterUpdate(0, i, ", note = :1 ADD balance :2", strings.Repeat("x", i/3%2), 1))
		}},
		"attribute is absent at first": {minAddCommitCount: addCallCount - 1, makeRequest: func(i int) *WriteRequest {
			return returnEverything(i, makeCounterUpdate(0, i, ", changed_at = :1 ADD absent :2", i, 1))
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
		"counter is projected":    {minAddCommitCount: addCallCount, makeRequest: makeCounterCredit, index: makeKindIndex(catalog.ProjectAll)},
		"one counter is projected": {minAddCommitCount: addCallCount, index: makeKindIndex(catalog.ProjectInclude, "hits"), makeRequest: func(i int) *WriteRequest {
			return makeCounterTransfer(i, 2+i%3)
		}},
		"constant is projected": {minAddCommitCount: addCallCount, index: makeKindIndex(catalog.ProjectInclude, "note"), makeRequest: func(i int) *WriteRequest {
			return makeSingleWrite(makeCounterUpdate(0, i, ", note = :1 ADD balance :2", strings.Repeat("x", 1-i/(addCallCount-1)), 1))
		}},
		"entry alternates with a pointer": {minAddCommitCount: 10, paddingSize: 1900, index: makeKindIndex(catalog.ProjectAll), makeRequest: func(i int) *WriteRequest {
			return makeSingleWrite(makeCounterUpdate(0, i, ", note = :1 ADD balance :2", strings.Repeat("x", i/40%2*200), 1))
		}},
		"index omits the item": {minAddCommitCount: addCallCount, makeRequest: makeCounterCredit, index: &catalog.Index{
			KeySchema: makeKeySchema(1, "absent:S"), Projection: catalog.ProjectAll,
		}},
		"connections reset": {minAddCommitCount: 80, makeRequest: func(i int) *WriteRequest { return returnEverything(i, makeCounterCredit(i).Actions[0]) }, injectFault: func(cluster *storetest.Cluster, _ *storetest.Machine) {
			cluster.Network.ResetConnections("admin")
		}},
		"leader crashes": {minAddCommitCount: 80, makeRequest: func(i int) *WriteRequest { return returnEverything(i, makeCounterCredit(i).Actions[0]) }, injectFault: func(_ *storetest.Cluster, leader *storetest.Machine) { leader.Crash() }},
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
