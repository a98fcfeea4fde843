package table

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// sampledPaddingSize makes 25,000 items too large to be read without a sample.
const sampledPaddingSize = 300

// measureItemCount returns the ItemCount of a new table whose partitions have these counts of items, each with paddingSize more bytes.
func measureItemCount(t *testing.T, partitionSizes []int, paddingSize int) int64 {
	const batchSize = 25
	node := newOrdersNode(t, Config{Store: kvtest.NewModel()})
	node.createTable(`"AttributeDefinitions": [{"AttributeName": "id", "AttributeType": "S"}, {"AttributeName": "line", "AttributeType": "N"}],
		"KeySchema": [{"AttributeName": "id", "KeyType": "HASH"}, {"AttributeName": "line", "KeyType": "RANGE"}]`)
	var actions []Action
	for partition, size := range partitionSizes {
		for line := range size {
			item := makeItem("id", formatID("order", partition), "line", line, "padding", strings.Repeat("x", paddingSize))
			actions = append(actions, Action{TableName: "orders", Item: item})
		}
	}
	for batch := range slices.Chunk(actions, batchSize) {
		mustWrite(t, node.Service, &WriteRequest{Operation: BatchWriteItem, Actions: batch})
	}
	node.start()
	time.Sleep(time.Millisecond)
	return node.describeTable().ItemCount
}

func TestItemCountIsExactWithUnevenSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requireEqual(t, "ItemCount", measureItemCount(t, slices.Repeat([]int{25}, 1000), sampledPaddingSize), 25_000)
	})
}

func TestItemCountIncludesAPartitionWithMuchOfTheTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expected = 60_000
		itemCount := measureItemCount(t, append(slices.Repeat([]int{1}, 45_000), 15_000), sampledPaddingSize)
		if itemCount < expected*9/10 || itemCount > expected*11/10 {
			t.Errorf("ItemCount is %d for %d items", itemCount, expected)
		}
	})
}

// unflushedStore has no row in its size estimates.
type unflushedStore struct{ kv.Store }

func (unflushedStore) EstimateSize(context.Context, kv.Range) (int64, error) { return 0, nil }

func TestItemCountOfUnflushedItemsIsRefreshedWithinMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const itemCount = 10_000 // of 3 kB, whose reading would delay the next measurement by 10 minutes
		model := kvtest.NewModel()
		node := newOrdersNode(t, Config{Store: unflushedStore{model}})
		node.createTable()
		for index := range itemCount {
			node.putOrder(formatID("order", index), "padding", strings.Repeat("x", 3000))
		}
		stop := node.start()
		time.Sleep(time.Millisecond)
		stop()
		statistics := must(metadata.DecodeValue[catalog.Statistics](model.ListRows(kv.PrefixRange(keys.TableStatistics(1)))[0].Value))
		requireEqual(t, "ItemCount", statistics.UsageByID[1].ItemCount, itemCount)
		if delay := statistics.RefreshAt - statistics.MeasuredAt; delay > 7*time.Minute {
			t.Errorf("the next measurement is due after %v, expected at most 7 minutes", delay)
		}
	})
}
