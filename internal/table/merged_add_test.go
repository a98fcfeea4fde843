package table

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// mergedAddCase is one group of adds near their limits, and an outside add between its read and its commit.
type mergedAddCase struct {
	items    []item.Item
	outside  *WriteRequest
	requests []*WriteRequest
}

func generateMergedAddCase(random *rand.Rand) (c mergedAddCase) {
	// The paddings end near a capacity unit, the largest inline index entry and the largest head.
	padding := strings.Repeat("p", pickOne(random, 0, 0, 0, 900, 1950, 8060)+random.IntN(80))
	start, unit := pickOne(random, "0", "0", "99999999999990", "-99999999999990"), pickOne(random, "", "", "e-4", "e13")
	drawAmount := func() item.Value { return must(item.ParseNumber(fmt.Sprint(random.IntN(19)-9, unit))) }
	maxNoteSize, hasTwoCounters := pickOne(random, 1, 1, 40, 270), random.IntN(2) == 0
	drawAdd := func(id, writer int) Action {
		note := strings.Repeat("n", random.IntN(1+maxNoteSize))
		if hasTwoCounters {
			hits := random.IntN(3) - 1
			return makeCounterUpdate(id, writer, ", note = :1 ADD balance :2, hits :3", note, drawAmount(), hits)
		}
		return makeCounterUpdate(id, writer, ", note = :1 ADD balance :2", note, drawAmount())
	}
	drawConditionalAdd := func(id, writer int) Action {
		action := drawAdd(id, writer)
		action.ReturnOldOnFailure = random.IntN(8) == 0
		action.Condition = pickOne(random, nil, nil, compileCondition("balance >= :0", drawAmount()),
			compileCondition("balance <> :0", drawAmount()),
			compileCondition("balance < :0 OR hits > :1", drawAmount(), 2))
		return action
	}
	for id := range 2 {
		c.items = append(c.items, makeItem("id", id, "writer", -1, "balance", must(item.ParseNumber(start)),
			"hits", 0, "kind", "a", "note", "", "padding", padding))
	}
	c.outside = &WriteRequest{Operation: TransactWriteItems, Actions: []Action{drawAdd(0, -2), drawAdd(1, -2)}}
	c.outside.Identity.ClientToken = "outside"
	for i := range 2 + random.IntN(4) {
		id := random.IntN(2)
		request := makeSingleWrite(drawConditionalAdd(id, i))
		if random.IntN(3) == 0 {
			request.Operation, request.Actions = TransactWriteItems, append(request.Actions, drawConditionalAdd(1-id, i))
		} else {
			request.ReturnValues = ReturnValues(random.IntN(5))
		}
		if random.IntN(3) == 0 {
			request.ReturnCapacity = CapacityIndexes
		}
		request.Identity.ClientToken = formatID("token", i)
		c.requests = append(c.requests, request)
	}
	return c
}

// describeExecution returns the answers of execute on a new store, their replays, and every item, entry and image.
func (c *mergedAddCase) describeExecution(t *testing.T, execute func(*kvtest.Model) []writeOutcome) (lines []string) {
	model := kvtest.NewCapableModel()
	service := NewService(Config{Store: model})
	indexes := []*catalog.Index{
		makeKindIndex(catalog.ProjectAll),
		makeKindIndex(catalog.ProjectInclude, "note"),
		makeKindIndex(catalog.ProjectInclude, "hits"),
	}
	indexNames := []string{""}
	for i, descriptor := range indexes {
		descriptor.Name = fmt.Sprint("index", i)
		indexNames = append(indexNames, descriptor.Name)
	}
	storePaymentDescriptors(t, model)
	run := &propertyRun{T: t, store: kvtest.NewFaultStore(model), nodes: []*Service{service}}
	run.table = storeDescriptor(t, model, "counters", makeKeySchema(1, "id:N"), indexes...)
	for _, it := range c.items {
		mustWrite(t, service, makeSingleWrite(Action{TableName: "counters", Item: it}))
	}
	iterator := run.openStream(catalog.ViewNewAndOldImages)
	describeAnswer := func(response WriteResponse, err error) {
		lines = append(lines, fmt.Sprintf("answer %q %+v %#v", encodeItem(response.Attributes), response.Capacity, err))
	}
	for _, outcome := range execute(model) {
		describeAnswer(outcome.response, outcome.err)
		describeAnswer(service.Write(t.Context(), outcome.request))
	}
	for _, name := range indexNames {
		page := must(service.Scan(t.Context(), &PageRequest{TableName: "counters", IndexName: name}))
		for _, entry := range page.Items {
			lines = append(lines, fmt.Sprintf("scan %q %q", name, encodeItem(entry)))
		}
	}
	request := parseRequest[schema.GetRecordsRequest](`{"ShardIterator": %q}`, iterator)
	for _, change := range must(service.GetRecords(t.Context(), request)).Records {
		lines = append(lines, fmt.Sprintf("record %q %q", encodeItem(change.OldImage), encodeItem(change.NewImage)))
	}
	return lines
}

// describeSerialExecution is describeExecution for c.outside, unless it is nil, and then c.requests.
func (c *mergedAddCase) describeSerialExecution(t *testing.T) (lines []string) {
	return c.describeExecution(t, func(model *kvtest.Model) (outcomes []writeOutcome) {
		service := NewService(Config{Store: model})
		if c.outside != nil {
			_, _ = service.Write(t.Context(), c.outside) // It may fail its condition.
		}
		for _, request := range c.requests {
			response, err := service.Write(t.Context(), request)
			outcomes = append(outcomes, writeOutcome{request, response, err})
		}
		return outcomes
	})
}

func requireEqualLines(t *testing.T, name string, actual, expected []string) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("%s:\n%s\nexpected:\n%s", name, strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	}
}

// compareWithSerialExecution returns the number of attempts that the group took.
func (c *mergedAddCase) compareWithSerialExecution(t *testing.T, name string) (attemptCount int) {
	expected := c.describeSerialExecution(t)
	actual := c.describeExecution(t, func(model *kvtest.Model) []writeOutcome {
		store := kvtest.NewFaultStore(model.NewClient())
		store.SetCommitHook(func(_ context.Context, commit *kv.CommitRequest) kvtest.Fault {
			if commit.CallCount > 1 {
				attemptCount++
				if attemptCount == 1 {
					_, _ = NewService(Config{Store: model}).Write(t.Context(), c.outside)
				}
			}
			return kvtest.NoFault
		})
		return writeAsGroup(t, Config{Store: store}, absentAccountDeletion, c.requests)
	})
	requireEqualLines(t, name, actual, expected)
	return attemptCount
}

func TestMergedAddsAfterAnOutsideAddEqualSerialExecution(t *testing.T) {
	const caseCount, minCorrectedCount = 250, 12
	correctedCount := 0
	for seed := range uint64(caseCount) {
		c := generateMergedAddCase(rand.New(rand.NewPCG(seed, 0)))
		if c.compareWithSerialExecution(t, fmt.Sprint("seed ", seed)) == 1 {
			correctedCount++
		}
	}
	if correctedCount < minCorrectedCount {
		t.Errorf("%d groups committed despite the outside add, expected at least %d", correctedCount, minCorrectedCount)
	}
}

func TestAddsThatCannotBeMergedEqualSerialExecution(t *testing.T) {
	const addBalance, addHits = ", hits = :1 ADD balance :2", ", balance = :1 ADD hits :2"
	for name, second := range map[string]Action{
		"deltas sum to 0":                    makeCounterUpdate(0, 2, addBalance, 2, -5),
		"counter and constant are exchanged": makeCounterUpdate(0, 2, addHits, 2, 3),
	} {
		c := mergedAddCase{items: []item.Item{makeItem("id", 0, "writer", -1, "balance", 0, "hits", 0, "kind", "a")}}
		outside, first := makeCounterUpdate(0, 0, addBalance, 0, 100), makeCounterUpdate(0, 1, addBalance, 1, 5)
		if name == "deltas sum to 0" { // With a constant, the merged add would still be a write.
			first.Update, second.Update = compileUpdate("ADD balance :0", 5), compileUpdate("ADD balance :0", -5)
		}
		for i, action := range []Action{outside, first, second} {
			c.requests = append(c.requests, makeSingleWrite(action))
			c.requests[i].Identity.ClientToken = formatID("token", i)
		}
		c.outside, c.requests = c.requests[0], c.requests[1:]
		requireEqual(t, name+": attempt count", c.compareWithSerialExecution(t, name), 2)
	}
}

// Each call replaces the long constant of the previous one, which stays in the merged add as an exclusion.
func TestMergedAddWithManyExclusionsEqualsSerialExecution(t *testing.T) {
	const slotCount = 110
	attributes := []any{"id", 0, "kind", "a"}
	var c mergedAddCase
	for index := range slotCount {
		attributes = append(attributes, fmt.Sprintf("slot%03d", index), "")
		if index > 0 {
			update := compileUpdate(fmt.Sprintf("SET slot%03d = :0, slot%03d = :1", index-1, index), item.Null(), strings.Repeat("x", 490-2*index))
			request := makeSingleWrite(Action{Kind: ActionUpdate, TableName: "counters", Item: makeItem("id", 0), Update: update})
			request.Identity.ClientToken = formatID("token", index)
			c.requests = append(c.requests, request)
		}
	}
	c.items = []item.Item{makeItem(attributes...)}
	actual := c.describeExecution(t, func(model *kvtest.Model) []writeOutcome {
		return writeAsGroup(t, Config{Store: model.NewClient()}, absentAccountDeletion, c.requests)
	})
	requireEqualLines(t, "the group", actual, c.describeSerialExecution(t))
}
