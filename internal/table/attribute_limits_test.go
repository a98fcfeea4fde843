package table

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// This file tests stale calls at the limits of what an add can express.

// makeTokenWrites returns one write for each action, with a token and ReturnAllNew.
func makeTokenWrites(actions ...Action) (requests []*WriteRequest) {
	for i, action := range actions {
		request := makeSingleWrite(action)
		request.Identity.ClientToken, request.ReturnValues = formatID("token", i), ReturnAllNew
		requests = append(requests, request)
	}
	return requests
}

// The second call misses the first, and also returns its capacity if it changes nothing.
func TestStaleCallsAtTheLimitsOfAddsEqualSerialExecution(t *testing.T) {
	plainItem, longName := makePathItem(0, 0, 10), strings.Repeat("n", 150)
	wideItem, nested := plainItem, item.Map(makeItem(longName, item.Map(makeItem(longName, 1))))
	for i := range record.MaxAddAttributes {
		wideItem = wideItem.With(formatID("attribute", i), toValue(i))
	}
	for name, testCase := range map[string]struct {
		stored            item.Item
		text              string
		value             any
		isSecondUnchanged bool
	}{
		"too many attributes":             {wideItem, " ADD balance :1", 5, false},
		"long path":                       {plainItem.With("funds", nested), " ADD funds." + longName + "." + longName + " :1", 5, false},
		"sum above the fixed-point range": {plainItem, " ADD balance :1", must(item.ParseNumber("1e20")), false},
		"capacity of an unchanged item":   {plainItem.With("padding", toValue(strings.Repeat("p", 700))), ", note = :1", strings.Repeat("x", 400), true},
	} {
		c := mergedAddCase{items: []item.Item{testCase.stored}}
		c.requests = makeTokenWrites(makeCounterUpdate(0, 1, testCase.text, testCase.value), makeCounterUpdate(0, 2, " ADD hits :1", 1))
		if second := c.requests[1]; testCase.isSecondUnchanged {
			second.Actions[0].Update = compileUpdate("SET hits = :0", 0)
			second.ReturnValues, second.ReturnCapacity = ReturnNone, CapacityIndexes
		}
		actual := c.describeExecution(t, func(model *kvtest.Model) []writeOutcome {
			outcomes, _ := writeWithStaleReads(t, model, c.requests, func(int) int { return 0 })
			return outcomes
		})
		requireEqualLines(t, name, actual, c.describeSerialExecution(t))
	}
}

func TestStaleUpdatesOfTheTimeToLiveLeaveOneEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := kvtest.NewCapableModel()
		node := newOrdersNode(t, Config{Store: model})
		node.createTable()
		node.setTimeToLive(true)
		stop := node.start()
		time.Sleep(5 * time.Second)
		stop()
		node.putOrder("a", "expires", 4_000_000_000)
		extension := Action{Kind: ActionUpdate, TableName: "orders", Item: makeItem("id", "a")}
		extension.Update = compileUpdate("ADD expires :0", 86_400)
		outcomes, _ := writeWithStaleReads(t, model, makeTokenWrites(extension, extension), func(int) int { return 0 })
		if expected := makeItem("id", "a", "expires", 4_000_172_800); !outcomes[1].response.Attributes.Equal(expected) {
			t.Errorf("the second update returned %+v, expected %v", outcomes[1], expected)
		}
		requireEqual(t, "entry count", node.requireNoDamage().EntryCount, 1)
	})
}

// The last call reads before the group, so its correction shows what the group's merged add left in the store.
func TestStaleCallAfterAGroupEqualsSerialExecution(t *testing.T) {
	for i, members := range [][2]Action{
		{makeCounterUpdate(0, 1, ", note = :1", "first"), makeCounterUpdate(0, 2, ", note = :1", "second")},
		{makeCounterUpdate(0, 1, ", balance = :1", 100), makeCounterUpdate(0, 2, " ADD balance :1", 1)},
		{makeCounterUpdate(0, 1, " ADD balance :1", 1), makeCounterUpdate(0, 2, ", balance = :1", 100)},
		{makeCounterUpdate(0, 1, " ADD funds.eur :1", 1), makeCounterUpdate(0, 2, " ADD funds.eur :1", 2)},
	} {
		c := mergedAddCase{items: []item.Item{makePathItem(0, 0, 10)}}
		c.requests = makeTokenWrites(members[0], members[1], makeCounterUpdate(0, 3, " ADD hits :1", 1))
		actual := c.describeExecution(t, func(model *kvtest.Model) []writeOutcome {
			store := &staleWriterStore{Store: model, at: new(must(model.GetReadVersion(t.Context())))}
			outcomes := writeAsGroup(t, Config{Store: model}, absentAccountDeletion, c.requests[:2])
			response, err := NewService(Config{Store: store}).Write(t.Context(), c.requests[2])
			return append(outcomes, writeOutcome{c.requests[2], response, err})
		})
		requireEqualLines(t, fmt.Sprint("case ", i), actual, c.describeSerialExecution(t))
	}
}

// The indexes of the counter and the constant are equal modulo 64.
func TestQueueOfAWideItemEndsAfterItsLastPut(t *testing.T) {
	const clientCount, fillerCount = 24, 62
	synctest.Test(t, func(t *testing.T) {
		cluster, backend := startBuiltInCluster(t)
		storeDescriptor(t, backend.Admin, "counters", makeKeySchema(1, "id:N"))
		stored := makeItem("balance", 0, "id", 0, "writer", 0)
		for i := range fillerCount {
			stored = stored.With(formatID("filler", i), toValue(i))
		}
		drawPut := func(random *rand.Rand) *WriteRequest {
			return makeSingleWrite(Action{TableName: "counters", Item: stored.With("writer", toValue(random.Int()))})
		}
		drawCredit := func(random *rand.Rand) *WriteRequest { return makeCounterCredit(random.Int()) }
		if counts := cluster.runPhase(t, clientCount, 300*time.Millisecond, drawPut); counts.forwardCount == 0 {
			t.Fatalf("during the puts, the counts are %+v, expected a queue", counts)
		}
		cluster.runPhase(t, clientCount, 1500*time.Millisecond, drawCredit)
		if counts := cluster.runPhase(t, clientCount, 200*time.Millisecond, drawCredit); counts.forwardCount != 0 {
			t.Errorf("after the last put, the counts are %+v, expected only direct adds", counts)
		}
	})
}
