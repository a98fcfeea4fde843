package table

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

func TestConditionChecksInOneGroupReadNoChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := kvtest.NewModel()
		node := newOrdersNode(t, Config{Store: model})
		node.createTable(bothImagesMember)
		first, _ := storeFragmentedOrders(node, 500)
		for i, action := range first.Actions {
			first.Actions[i] = Action{Kind: ActionConditionCheck, TableName: "orders", Item: action.Item, Condition: compileCondition("attribute_exists(id)")}
		}
		first.Actions = append(first.Actions, Action{TableName: "orders", Item: makeItem("id", "hot")})
		second := &WriteRequest{Operation: TransactWriteItems, Actions: slices.Clone(first.Actions)}
		blocker := Action{Kind: ActionDelete, TableName: "orders", Item: makeItem("id", "absent")}
		outcomes := writeAsGroup(t, Config{Store: keyLimitedStore{model, 4 * len(first.Actions)}}, blocker, []*WriteRequest{first, second})
		for _, outcome := range outcomes {
			requireEqual(t, "error", outcome.err, nil)
		}
		node.requireNoDamage()
	})
}

func generateChunkedPut(random *rand.Rand, id int) Action {
	return Action{TableName: "documents", Item: makeItem("id", id, "kind", "receipt of a payment", "note", "note of a payment", "body", generateBytes(random, 5000))}
}

// generateCheckingTransaction returns a transaction on three documents. Most of its actions are checks.
func generateCheckingTransaction(random *rand.Rand) *WriteRequest {
	request := &WriteRequest{Operation: TransactWriteItems, ReturnCapacity: CapacityIndexes}
	for id := range 3 {
		name := pickOne(random, "kind", "kind", "note", "note", "body")
		action := Action{Kind: ActionConditionCheck, TableName: "documents", Item: makeItem("id", id), ReturnOldOnFailure: random.IntN(12) == 0}
		action.Condition = pickOne(random, compileCondition("attribute_exists(id)"), compileCondition("attribute_exists("+name+")"), compileCondition("size("+name+") > :0", 10))
		value := toValue(generateBytes(random, pickOne(random, 1, 20, 20, 20, 3000)))
		switch random.IntN(16) {
		case 0:
			action = generateChunkedPut(random, id)
		case 1:
			action.Kind, action.Update = ActionUpdate, compileUpdate("SET "+name+" = :0", value)
		}
		request.Actions = append(request.Actions, action)
	}
	return request
}

func TestGroupsOfChecksOnChunkedItemsGiveTheAnswersOfSerialCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var configs []Config
		for _, chunkSize := range []record.ChunkSize{2048, 90_000} {
			store := kvtest.NewModel()
			storeDescriptor(t, store, "documents", makeKeySchema(1, "id:N"))
			configs = append(configs, Config{Store: store, ChunkSize: chunkSize})
		}
		grouped, serial, random := NewService(configs[0]), NewService(configs[1]), rand.New(rand.NewPCG(1, 5))
		for id := range 3 {
			put := generateChunkedPut(random, id)
			mustWrite(t, grouped, makeSingleWrite(put))
			mustWrite(t, serial, makeSingleWrite(put))
		}
		blocker := Action{Kind: ActionDelete, TableName: "documents", Item: makeItem("id", -1)}
		for step := range 400 {
			requests := make([]*WriteRequest, 2+random.IntN(3))
			for i := range requests {
				requests[i] = generateCheckingTransaction(random)
			}
			for i, outcome := range writeAsGroup(t, configs[0], blocker, requests) {
				expected, expectedErr := serial.Write(t.Context(), requests[i])
				if !reflect.DeepEqual(outcome.response, expected) || !reflect.DeepEqual(outcome.err, expectedErr) {
					t.Fatalf("call %d of step %d returned %v and %v, expected %v and %v", i, step, outcome.response, outcome.err, expected, expectedErr)
				}
			}
			for id := range 3 {
				getItem := func(service *Service) item.Item { return mustGetItem(t, service, "documents", makeItem("id", id)) }
				requireEqual(t, "the items are equal", getItem(grouped).Equal(getItem(serial)), true)
			}
		}
	})
}
