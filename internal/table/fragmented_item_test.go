package table

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

func (n *ordersNode) writeRows(mutations ...kv.Mutation) {
	must(0, kv.RunTransaction(n.t.Context(), n.config.Store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		transaction.Request.Mutations = slices.Clone(mutations)
		return nil
	}))
}

// storeFragmentedOrder stores an item whose head is as large as a value may be, as release 0.2.0 could.
func (n *ordersNode) storeFragmentedOrder() item.Item {
	const chunkSize = 8
	table, body := n.readDescriptor(), generateBytes(rand.New(rand.NewPCG(1, 1)), kv.MaxValueSize)
	for ; ; body = body[chunkSize:] {
		order := makeItem("id", "fragmented", "body", body)
		key, _ := record.AppendKey(nil, table, order)
		image, mutations := record.ChunkSize(chunkSize).BuildImage(nil, table, key, &record.Image{}, order)
		if head := (&record.Record{Image: image}).AppendHead(nil, table); len(head) <= kv.MaxValueSize {
			n.writeRows(append(mutations, kv.Set(key, head))...)
			return order
		}
	}
}

func TestFragmentedItemAcceptsEveryWrite(t *testing.T) {
	key := makeItem("id", "fragmented")
	for name, action := range map[string]Action{
		"delete":             {Kind: ActionDelete},
		"put":                {Kind: ActionPut},
		"update of the head": {Kind: ActionUpdate, Update: compileUpdate("SET note = :0", "a note that does not fit in the head")},
		"update of a chunk":  {Kind: ActionUpdate, Update: compileUpdate("SET note = :0", make([]byte, 1000))},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				model := kvtest.NewModel()
				node := newOrdersNode(t, Config{Store: model})
				arn := node.createTable(bothImagesMember).LatestStreamArn
				stored := node.storeFragmentedOrder()
				action.TableName, action.Item = "orders", key
				mustWrite(t, node.Service, makeSingleWrite(action))

				current := mustGetItem(t, node.Service, "orders", key)
				records, _ := node.drainShard(node.openFirstShard(arn, "TRIM_HORIZON"))
				requireEqual(t, "record count", len(records), 1)
				requireEqual(t, "the record has both images", records[0].OldImage.Equal(stored) && records[0].NewImage.Equal(current), true)

				// Each chunk is in the head or in the queue, exactly once.
				table := node.readDescriptor()
				var chunkCount int
				for _, row := range model.ListRows(kv.PrefixRange(keys.ItemPrefix(table.ID))) {
					chunkCount += new(must(record.Decode(table, row.Key, row.Value))).GetChunkCount()
				}
				requireEqual(t, "the item has few chunks", chunkCount < 20, true)
				for _, row := range model.ListRows(kv.PrefixRange(keys.DroppedChunksPrefix(table.ID))) {
					chunkCount += len(must(record.DecodeDroppedChunks(row.Value)).ChunkKeys)
				}
				requireEqual(t, "stored chunk count", countRows(model, keys.ChunkPrefix(table.ID)), chunkCount)
				node.requireNoDamage()
			})
		})
	}
}

func TestSlidingWindowKeepsFewChunks(t *testing.T) {
	const chunkSize, windowSize = 1024, 10 * 1024
	node := newOrdersNode(t, Config{Store: kvtest.NewModel()})
	node.createTable()
	table := node.readDescriptor()
	var window []byte
	var image record.Image
	for number := range uint64(3000) {
		window = binary.BigEndian.AppendUint64(window, number)
		window = window[max(0, len(window)-windowSize):]
		image, _ = record.ChunkSize(chunkSize).BuildImage(nil, table, nil, &image, makeItem("id", "a", "window", window))
		if limit := 10 * windowSize / chunkSize; image.GetChunkCount() > limit {
			t.Fatalf("update %d left %d chunks, expected at most %d", number, image.GetChunkCount(), limit)
		}
	}
}

func TestUndeletableItemDoesNotStopTimeToLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := kvtest.NewModel()
		node := newOrdersNode(t, Config{Store: model})
		node.start()
		node.createTable()
		node.setTimeToLive(true)
		time.Sleep(5 * time.Second)
		expires, table := int(time.Now().Unix())+2, node.readDescriptor()
		node.putOrder("corrupt", "expires", expires)
		key, _ := record.AppendKey(nil, table, makeItem("id", "corrupt"))
		node.writeRows(kv.Set(key, []byte{0xff}))
		for i := range 1000 {
			node.putOrder(fmt.Sprint(i), "expires", expires)
		}
		time.Sleep(time.Minute)
		requireEqual(t, "item count", countRows(model, keys.ItemPrefix(table.ID)), 1)
	})
}

const fragmentedOrderCount = 30

// storeFragmentedOrders stores orders with body in chunks of chunkSize, and returns a transaction that adds a note to each.
func storeFragmentedOrders(node *ordersNode, chunkSize record.ChunkSize) (request *WriteRequest, body []byte) {
	table, body := node.readDescriptor(), generateBytes(rand.New(rand.NewPCG(1, 1)), 400_000)
	request = &WriteRequest{Operation: TransactWriteItems}
	for i := range fragmentedOrderCount {
		order := makeItem("id", formatID("order", i), "body", body)
		key, _ := record.AppendKey(nil, table, order)
		image, mutations := chunkSize.BuildImage(nil, table, key, &record.Image{}, order)
		node.writeRows(append(mutations, kv.Set(key, (&record.Record{Image: image}).AppendHead(nil, table)))...)
		request.Actions = append(request.Actions, Action{Kind: ActionUpdate, TableName: "orders", Item: makeItem("id", formatID("order", i)), Update: compileUpdate("SET note = :0", "paid")})
	}
	return request, body
}

func TestTransactionOnManyFragmentedItemsCommits(t *testing.T) {
	for _, chunkSize := range []record.ChunkSize{500, 100} { // The second gives each item 4,000 chunks.
		synctest.Test(t, func(t *testing.T) {
			node := newOrdersNode(t, Config{Store: kvtest.NewModel()})
			arn := node.createTable(bothImagesMember).LatestStreamArn
			request, body := storeFragmentedOrders(node, chunkSize)
			mustWrite(t, node.Service, request)
			records, _ := node.drainShard(node.openFirstShard(arn, "TRIM_HORIZON"))
			requireEqual(t, "record count", len(records), fragmentedOrderCount)
			expected := makeItem("id", formatID("order", 0), "body", body, "note", "paid")
			requireEqual(t, "the item is whole", mustGetItem(t, node.Service, "orders", request.Actions[0].Item).Equal(expected), true)
			node.requireNoDamage()
		})
	}
}
