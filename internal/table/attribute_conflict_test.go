package table

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/index"
)

// This file tests calls that use different attribute paths of one item.

func makeFunds(amount int) item.Value {
	limits := item.Map(makeItem("daily", amount, "label", ""))
	return item.Map(makeItem("eur", amount, "usd", amount, "limits", limits))
}

// makePathItem returns an item that has every target of generatePathAction.
func makePathItem(id, writer, amount int) item.Item {
	return makeItem("id", id, "writer", writer, "balance", amount, "hits", 0, "kind", "a", "note", "",
		"funds", makeFunds(amount), "tags", item.List(toValue(1)))
}

// generatePathAction returns an update or a check of a few paths, whose numbers are near amount.
// Unless writer is negative, it is an update that also sets the attribute "writer".
func generatePathAction(random *rand.Rand, id, writer, amount, maxTextSize int) Action {
	var values []any
	bind := func(value any) string {
		values = append(values, value)
		return fmt.Sprint(":", len(values)-1)
	}
	drawCounter := func() string {
		return pickOne(random, "balance", "hits", "funds.eur", "funds.usd", "funds.limits.daily")
	}
	drawTextPath := func() string { return pickOne(random, "note", "funds.limits.label") }
	drawText := func() string { return strings.Repeat("n", random.IntN(2)*random.IntN(1+maxTextSize)) }
	action := Action{Kind: ActionUpdate, TableName: "counters", Item: makeItem("id", id)}

	var condition string
	switch random.IntN(16) {
	case 0, 1, 2:
		condition = drawCounter() + pickOne(random, " >= ", " >= ", " < ", " <> ") + bind(amount+random.IntN(21)-15)
	case 3:
		condition = drawTextPath() + " = " + bind("") + " OR kind <> " + bind("a")
	case 4:
		path := pickOne(random, "funds", "funds.limits", "funds.limits.label", "funds.absent", "absent")
		condition = pickOne(random, "attribute_exists(", "attribute_not_exists(") + path + ")"
	case 5:
		condition = pickOne(random, "balance >= funds.eur", "size(funds.limits) > tags[0]", "size(note) < hits")
	}
	if condition != "" {
		action.Condition, action.ReturnOldOnFailure = compileCondition(condition, values...), random.IntN(8) == 0
		if writer < 0 && random.IntN(3) == 0 {
			action.Kind = ActionConditionCheck
			return action
		}
	}

	values = nil
	assignments := map[string]string{}
	if writer >= 0 {
		assignments["writer"] = "writer = " + bind(writer)
	}
	for range 1 + random.IntN(3) {
		choice, path := random.IntN(24), drawCounter()
		if choice >= 12 && choice < 19 {
			path = drawTextPath()
		} else if choice == 23 {
			path = pickOne(random, "funds", "funds.limits", "tags")
		}
		overlaps := func(other string) bool { return strings.HasPrefix(other, path) || strings.HasPrefix(path, other) }
		if slices.ContainsFunc(slices.Collect(maps.Keys(assignments)), overlaps) {
			continue
		}
		var operand string
		switch {
		case choice < 12:
			operand = path + " + " + bind(random.IntN(11)-5)
		case choice < 18:
			operand = bind(drawText())
		case choice < 20:
			operand = "if_not_exists(" + path + ", " + bind(0) + ")"
		case choice == 20:
			operand = bind(amount + random.IntN(3))
		case choice < 23:
			operand = drawCounter()
		case path == "funds":
			operand = bind(makeFunds(amount))
		case path == "tags":
			operand = "list_append(" + bind(item.List(toValue(1+random.IntN(3)))) + ", tags)"
		default:
			operand = bind(item.Map(pickOne(random, makeItem("daily", amount), makeItem("daily", amount, "label", "x", "x", 1))))
		}
		assignments[path] = path + " = " + operand
	}
	action.Update = compileUpdate("SET "+strings.Join(slices.Sorted(maps.Values(assignments)), ", "), values...)
	return action
}

// generatePathCase returns a few calls on two items, whose sizes may be near a limit.
func generatePathCase(random *rand.Rand) (c mergedAddCase) {
	const amount = 10
	padding := strings.Repeat("p", pickOne(random, 0, 0, 780, 1800, 7950)+random.IntN(160))
	maxTextSize, capacityPeriod := pickOne(random, 1, 60, 200, 520), pickOne(random, 1, 3, 100)
	for id := range 2 {
		c.items = append(c.items, makePathItem(id, -1, amount).With("padding", toValue(padding)))
	}
	for i := range 3 + random.IntN(5) {
		id := random.IntN(5) / 4
		request := makeSingleWrite(generatePathAction(random, id, -1, amount, maxTextSize))
		if request.Actions[0].Kind == ActionConditionCheck || random.IntN(4) == 0 {
			other := generatePathAction(random, 1-id, -1, amount, maxTextSize)
			request.Operation, request.Actions = TransactWriteItems, append(request.Actions, other)
		} else {
			request.ReturnValues = ReturnValues(random.IntN(5))
		}
		if i > 0 && random.IntN(4) == 0 {
			request = new(*c.requests[random.IntN(i)])
		}
		if random.IntN(capacityPeriod) == 0 {
			request.ReturnCapacity = CapacityIndexes
		}
		request.Identity.ClientToken = formatID("token", i)
		c.requests = append(c.requests, request)
	}
	return c
}

// writeWithStaleReads commits requests in order. The one at index first reads the result of countSeen(index) of them.
func writeWithStaleReads(
	t *testing.T, model *kvtest.Model, requests []*WriteRequest, countSeen func(index int) int,
) (outcomes []writeOutcome, correctionCount int) {
	versions := make([]kv.ReadVersion, len(requests))
	for i, request := range requests {
		versions[i] = must(model.GetReadVersion(t.Context()))
		store := &staleWriterStore{Store: model, at: &versions[countSeen(i)]}
		response, err := NewService(Config{Store: store}).Write(t.Context(), request)
		outcomes, correctionCount = append(outcomes, writeOutcome{request, response, err}), correctionCount+store.correctionCount
	}
	return outcomes, correctionCount
}

// staleWriterStore gives at as the recent version until its first commit.
type staleWriterStore struct {
	kv.Store
	at              *kv.ReadVersion
	correctionCount int
}

func (s *staleWriterStore) GetRecentReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	if s.at != nil {
		return *s.at, nil
	}
	return s.GetReadVersion(ctx)
}

func (s *staleWriterStore) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	s.at = nil
	stamp, err := s.Store.Commit(ctx, request)
	for _, add := range request.Adds {
		if add.Correction != nil {
			s.correctionCount++
		}
	}
	return stamp, err
}

func TestStaleCallsOnAnyPathsEqualSerialExecution(t *testing.T) {
	const caseCount = 300
	correctionCount := 0
	for seed := range uint64(caseCount) {
		random := rand.New(rand.NewPCG(seed, 2))
		c := generatePathCase(random)
		expected := c.describeSerialExecution(t)
		actual := c.describeExecution(t, func(model *kvtest.Model) []writeOutcome {
			outcomes, count := writeWithStaleReads(t, model, c.requests, func(index int) int { return random.IntN(index + 1) })
			correctionCount += count
			return outcomes
		})
		requireEqualLines(t, fmt.Sprint("seed ", seed), actual, expected)
	}
	if correctionCount < caseCount/3 {
		t.Errorf("%d adds were corrected, expected at least %d", correctionCount, caseCount/3)
	}
}

// Random cases rarely have these. Each call misses the write before it.
func TestStaleCallsAfterUnusualWritesEqualSerialExecution(t *testing.T) {
	longText := strings.Repeat("x", 250)
	presenceTest := makeCounterUpdate(0, 2, " ADD balance :1", 1)
	presenceTest.Condition = compileCondition("attribute_exists(funds.limits.label)")
	for name, actions := range map[string][]Action{
		"a new map lacks the entry": {makeCounterUpdate(0, 1, ", funds.limits = :1", item.Map(item.Item{})), presenceTest},
		"two texts cross a capacity unit only together": {
			makeCounterUpdate(0, 1, ", note = :1", longText),
			makeCounterUpdate(0, 2, ", funds.limits.label = :1 ADD balance :2", longText, 1),
			makeCounterUpdate(0, 3, ", funds.limits.label = :1 ADD balance :2", "", 1),
		},
	} {
		c := mergedAddCase{items: []item.Item{makePathItem(0, 0, 10).With("padding", toValue(strings.Repeat("p", 550)))}}
		for i, action := range actions {
			c.requests = append(c.requests, makeSingleWrite(action))
			c.requests[i].Identity.ClientToken = formatID("token", i)
		}
		if len(actions) == 3 {
			c.requests[2].ReturnCapacity = CapacityIndexes
		}
		actual := c.describeExecution(t, func(model *kvtest.Model) []writeOutcome {
			outcomes, _ := writeWithStaleReads(t, model, c.requests, func(index int) int { return max(0, index-1) })
			return outcomes
		})
		requireEqualLines(t, name, actual, c.describeSerialExecution(t))
	}
}

// During a backfill an add sets the entry even if it changes no projected attribute.
func TestEntryOfABackfillingIndexIsCorrected(t *testing.T) {
	model, descriptor := kvtest.NewCapableModel(), makeKindIndex(catalog.ProjectInclude, "hits")
	descriptor.Name, descriptor.State = "by_kind", catalog.IndexBackfilling
	table := storeDescriptor(t, model, "counters", makeKeySchema(1, "id:N"), descriptor)
	requests := []*WriteRequest{
		makeSingleWrite(Action{TableName: "counters", Item: makePathItem(0, 0, 10)}),
		makeSingleWrite(makeCounterUpdate(0, 1, " ADD hits :1", 7)),
		makeSingleWrite(makeCounterUpdate(0, 2, " ADD balance :1", 1)),
	}
	_, correctionCount := writeWithStaleReads(t, model, requests, func(index int) int { return min(index, 1) })
	requireEqual(t, "correction count", correctionCount, 1)
	entries := model.ListRows(kv.PrefixRange(keys.IndexPrefix(descriptor.ID)))
	attributes, _, err := index.NewDecoder(table, descriptor).DecodeEntry(entries[0])
	if expected := makeItem("id", 0, "kind", "a", "hits", 7); err != nil || !attributes.Equal(expected) {
		t.Errorf("the entry has %v and the error %v, expected %v", attributes, err, expected)
	}
}

func TestGroupsOnAnyPathsEqualSerialExecution(t *testing.T) {
	const caseCount, minCorrectedCount = 300, 15
	correctedCount := 0
	for seed := range uint64(caseCount) {
		random := rand.New(rand.NewPCG(seed, 3))
		c := generatePathCase(random)
		c.outside, c.requests = c.requests[0], nil
		for len(c.requests) < 3 { // A group merges only calls that commute.
			request := generatePathCase(random).requests[0]
			if !request.Actions[0].Update.ReadsTargets() {
				request.Identity.ClientToken = formatID("member", len(c.requests))
				c.requests = append(c.requests, request)
			}
		}
		if c.compareWithSerialExecution(t, fmt.Sprint("seed ", seed)) == 1 {
			correctedCount++
		}
	}
	if correctedCount < minCorrectedCount {
		t.Errorf("%d groups committed despite the outside write, expected at least %d", correctedCount, minCorrectedCount)
	}
}

func TestCallsOnDifferentPathsOfHotItemsDoNotConflict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const accountCount = 4
		cluster, backend := startBuiltInCluster(t)
		storeDescriptor(t, backend.Admin, "counters", makeKeySchema(1, "id:N"))
		for id := range accountCount {
			put := Action{TableName: "counters", Item: makePathItem(id, 0, 1e6)}
			cluster.sendWrite(t, cluster.nodes[0], makeSingleWrite(put))
		}
		time.Sleep(time.Second) // Every node's recent version then has the items.
		counts := cluster.runPhase(t, 48, 300*time.Millisecond, func(random *rand.Rand) *WriteRequest {
			ids, writer := random.Perm(accountCount), random.Int()
			debit := makeCounterUpdate(ids[0], writer, ", funds.eur = funds.eur - :1 ADD hits :1", 1)
			debit.Condition = compileCondition("funds.eur >= :0 AND kind = :1", 1, "a")
			check := Action{Kind: ActionConditionCheck, TableName: "counters", Item: makeItem("id", ids[1])}
			check.Condition = compileCondition("attribute_exists(funds.usd) AND balance > :0", 0)
			return &WriteRequest{Operation: TransactWriteItems, Actions: []Action{debit, pickOne(random,
				check,
				makeCounterUpdate(ids[1], writer, ", tags = if_not_exists(tags, :1) ADD funds.usd :1, balance :1", 1),
				makeCounterUpdate(ids[1], writer, ", funds.limits.label = :1", "edited"),
			)}}
		})
		if counts.evaluationsPerCall != 1 || counts.forwardCount != 0 {
			t.Errorf("the counts are %+v, expected no conflict and no queue", counts)
		}
	})
}
