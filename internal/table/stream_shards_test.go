package table

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/table/stream"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// The Kinesis adapter reads one page a second from each shard.
func TestShardsSplitUntilOnePageHoldsASecondOfRecords(t *testing.T) {
	for _, testCase := range []struct{ itemBytes, recordsPerSecond int }{{4_000, 500}, {50_000, 50}, {390_000, 8}} {
		t.Run(fmt.Sprint(testCase.itemBytes), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node := newOrdersNode(t, Config{Store: teststore.NewModel(t).NewClient()})
				node.start()
				node.createTable(bothImagesMember)
				payload := strings.Repeat("x", testCase.itemBytes)
				for i := range 8 * testCase.recordsPerSecond {
					node.putOrder(formatID("order", i%(2*testCase.recordsPerSecond)), "count", i, "payload", payload)
					time.Sleep(time.Second / time.Duration(testCase.recordsPerSecond))
				}
				// A page ends with the record that reaches 1 MiB.
				recordsPerPage := 1<<20/(2*testCase.itemBytes) + 1
				minCount := testCase.recordsPerSecond / recordsPerPage
				if count := len(node.readDescriptor().Stream.ShardStarts); count < minCount || count > 10*minCount {
					t.Errorf("%d shards are open, expected %d to %d", count, minCount, 10*minCount)
				}
			})
		})
	}
}

// At a shard's end, the Kinesis adapter and Flink make one call and ignore LastEvaluatedShardId.
func TestOneDescribeStreamCallListsAllChildren(t *testing.T) {
	node := newOrdersNode(t, Config{Store: teststore.NewModel(t).NewClient()})
	arn := node.createTable(bothImagesMember).LatestStreamArn
	parentID := node.listShards(arn, "")[0].ShardID
	node.updateTable(`"WarmThroughput": {"WriteUnitsPerSecond": 1000000}`)
	filter := fmt.Sprintf(`, "ShardFilter": {"Type": "CHILD_SHARDS", "ShardId": %q}`, parentID)
	expectedCounts := map[string]int{filter: stream.MaxOpenShards, filter + `, "Limit": 7`: 7, "": 100}
	for members, expectedCount := range expectedCounts {
		request := parseOrdersRequest[schema.DescribeStreamRequest](fmt.Sprintf(`"StreamArn": %q%s`, arn, members))
		response, err := node.DescribeStream(t.Context(), Caller{}, request)
		laminatest.RequireNoError(t, err)
		description := response.StreamDescription
		requireEqual(t, "shard count of"+members, len(description.Shards), expectedCount)
		requireEqual(t, "is last page of"+members, description.LastEvaluatedShardID == "", members == filter)
	}
}
