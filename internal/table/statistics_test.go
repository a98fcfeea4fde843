package table

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

func TestItemCountIsExactWithUnevenSegments(t *testing.T) {
	const partitionCount, itemsPerPartition = 1000, 25
	synctest.Test(t, func(t *testing.T) {
		node := newOrdersNode(t, Config{Store: kvtest.NewModel()})
		node.createTable(`"AttributeDefinitions": [{"AttributeName": "id", "AttributeType": "S"}, {"AttributeName": "line", "AttributeType": "N"}],
			"KeySchema": [{"AttributeName": "id", "KeyType": "HASH"}, {"AttributeName": "line", "KeyType": "RANGE"}]`)
		for partition := range partitionCount {
			request := &WriteRequest{Operation: BatchWriteItem}
			for line := range itemsPerPartition {
				request.Actions = append(request.Actions, Action{TableName: "orders", Item: makeItem("id", formatID("order", partition), "line", line)})
			}
			mustWrite(t, node.Service, request)
		}
		node.start()
		time.Sleep(time.Millisecond)
		requireEqual(t, "ItemCount", node.describeTable().ItemCount, partitionCount*itemsPerPartition)
	})
}
