package table

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/hotkey"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// runCompactingTransaction writes items of over 4,096 chunks each, whose compaction exceeds one
// transaction. onCompaction precedes the first commit that only compacts, and returns its fault.
func runCompactingTransaction(t *testing.T, router hotkey.Router, onCompaction func(otherNode *ordersNode) kvtest.Fault) (node *ordersNode, recordCount int) {
	model := kvtest.NewModel()
	store, otherNode := kvtest.NewFaultStore(model), newOrdersNode(t, Config{Store: model})
	node = newOrdersNode(t, Config{Store: store, router: router})
	arn := node.createTable(bothImagesMember).LatestStreamArn
	request, body := storeFragmentedOrders(node, 90)
	compactionCount := 0
	store.SetCommitHook(func(_ context.Context, commit *kv.CommitRequest) kvtest.Fault {
		if commit.CallCount > 0 || len(commit.Mutations) == 0 {
			return kvtest.NoFault
		}
		compactionCount++
		if compactionCount > 1 {
			return kvtest.NoFault
		}
		return onCompaction(otherNode)
	})
	mustWrite(t, node.Service, request)
	requireEqual(t, "a separate compaction was sent", compactionCount > 0, true)

	for _, action := range request.Actions {
		order := mustGetItem(t, node.Service, "orders", action.Item)
		storedBody, _ := order.Get("body")
		note, _ := order.Get("note")
		requireEqual(t, "the item has its body and the update", storedBody == toValue(body) && note == toValue("paid"), true)
	}
	table, chunkCount := node.readDescriptor(), 0
	for _, row := range model.ListRows(kv.PrefixRange(keys.ItemPrefix(table.ID))) {
		chunkCount += new(must(record.Decode(table, row.Key, row.Value))).GetChunkCount()
	}
	for _, row := range model.ListRows(kv.PrefixRange(keys.DroppedChunksPrefix(table.ID))) {
		chunkCount += len(must(record.DecodeDroppedChunks(row.Value)).ChunkKeys)
	}
	requireEqual(t, "stored chunk count", countRows(model, keys.ChunkPrefix(table.ID)), chunkCount)
	changes, _ := node.drainShard(node.openFirstShard(arn, "TRIM_HORIZON"))
	return node, len(changes)
}

func TestTransactionOnManyItemsThatMustBeCompactedCommits(t *testing.T) {
	for _, test := range []struct {
		router hotkey.Router
		fault  kvtest.Fault
	}{{nil, kvtest.NoFault}, {nil, kvtest.UnknownNotCommitted}, {groupingRouter, kvtest.UnknownCommitted}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node, recordCount := runCompactingTransaction(t, test.router, func(*ordersNode) kvtest.Fault { return test.fault })
				requireEqual(t, "record count", recordCount, fragmentedOrderCount)
				node.requireNoDamage()
			})
		})
	}
}

func TestCompactionKeepsAConcurrentUpdate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := makeItem("id", formatID("order", 0))
		node, recordCount := runCompactingTransaction(t, nil, func(otherNode *ordersNode) kvtest.Fault {
			mustWrite(t, otherNode.Service, makeSingleWrite(Action{Kind: ActionUpdate, TableName: "orders", Item: key, Update: compileUpdate("SET courier = :0", "a")}))
			return kvtest.NoFault
		})
		requireEqual(t, "record count", recordCount, fragmentedOrderCount+1)
		courier, _ := mustGetItem(t, node.Service, "orders", key).Get("courier")
		requireEqual(t, "courier", courier, toValue("a"))
	})
}

// keyLimitedStore cannot answer a read of over maxKeyCount keys before the deadline.
type keyLimitedStore struct {
	kv.Store
	maxKeyCount int
}

func (s keyLimitedStore) Get(ctx context.Context, version kv.Version, keys [][]byte) ([][]byte, error) {
	if len(keys) > s.maxKeyCount {
		return nil, kv.ErrUnavailable
	}
	return s.Store.Get(ctx, version, keys)
}

// The items have 200,000 chunks in total.
func TestTransactionWhoseChunksCannotBeReadAtOnceCommits(t *testing.T) {
	for name, isGrouped := range map[string]bool{"direct": false, "grouped": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				model := kvtest.NewModel()
				node := newOrdersNode(t, Config{Store: model})
				arn := node.createTable(bothImagesMember).LatestStreamArn
				request, body := storeFragmentedOrders(node, 60)
				config, expectedRecordCount := Config{Store: keyLimitedStore{model, 150_000}}, fragmentedOrderCount
				if isGrouped {
					blocker := Action{Kind: ActionDelete, TableName: "orders", Item: makeItem("id", "absent")}
					smallPut := makeSingleWrite(Action{TableName: "orders", Item: makeItem("id", "small")})
					for _, outcome := range writeAsGroup(t, config, blocker, []*WriteRequest{request, smallPut}) {
						requireEqual(t, "error", outcome.err, nil)
					}
					expectedRecordCount++
				} else {
					_, err := NewService(config).Write(t.Context(), request)
					requireEqual(t, "error", err, nil)
				}
				for i, action := range request.Actions {
					expected := makeItem("id", formatID("order", i), "body", body, "note", "paid")
					requireEqual(t, "the item is whole", mustGetItem(t, node.Service, "orders", action.Item).Equal(expected), true)
				}
				records, _ := node.drainShard(node.openFirstShard(arn, "TRIM_HORIZON"))
				requireEqual(t, "record count", len(records), expectedRecordCount)
				node.requireNoDamage()
			})
		})
	}
}

func TestConditionCheckOfAFragmentedItemReadsNoChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := kvtest.NewModel()
		node := newOrdersNode(t, Config{Store: model})
		node.createTable(bothImagesMember)
		request, body := storeFragmentedOrders(node, 500)
		for i, action := range request.Actions {
			request.Actions[i] = Action{Kind: ActionConditionCheck, TableName: "orders", Item: action.Item, Condition: compileCondition("attribute_exists(id)")}
		}
		key := request.Actions[0].Item
		request.Actions = append(request.Actions, Action{TableName: "orders", Item: makeItem("id", "small")})
		_, err := NewService(Config{Store: keyLimitedStore{model, 2 * len(request.Actions)}}).Write(t.Context(), request)
		requireEqual(t, "error", err, nil)
		requireEqual(t, "the item is whole", mustGetItem(t, node.Service, "orders", key).Equal(key.With("body", toValue(body))), true)
		node.requireNoDamage()
	})
}
