package breadth

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/bench"
	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

const (
	smallPartitionSize = 4000 // fills a 1 MiB page
	largePartitionSize = 10
	largeItemRatio     = smallPartitionSize / largePartitionSize
	minItemCount       = smallPartitionSize
	tagCount           = 20
	maxDeleteCount     = 1000

	incrementRevision = `"UpdateExpression":"ADD revision :one","ExpressionAttributeValues":{":one":{"N":"1"}}`
)

// listCases returns the cases in the order in which they must run.
func listCases(client *wire.Client, config *Config) []benchmarkCase {
	corpus := bench.GenerateText(rand.New(rand.NewPCG(config.Seed, 0)), 4<<20)
	itemCount := config.ItemCount / smallPartitionSize * smallPartitionSize
	small := &table{
		client: client, name: config.TablePrefix + "-small-items", label: "300 B", payloadSize: 210, corpus: corpus,
		itemCount: itemCount, partitionSize: smallPartitionSize, batchSize: 25, multiItemSizes: []int{3, 100},
	}
	large := &table{
		client: client, name: config.TablePrefix + "-large-items", label: "350 kB", payloadSize: 350_000, corpus: corpus,
		itemCount: itemCount / largeItemRatio, partitionSize: largePartitionSize, batchSize: 10, multiItemSizes: []int{10},
	}
	hot := &table{
		client: client, name: config.TablePrefix + "-hot-items", label: "hot item", payloadSize: 210, corpus: corpus,
		itemCount: smallPartitionSize, partitionSize: smallPartitionSize,
	}
	return slices.Concat(
		small.listWriteCases(), small.listReadCases(), small.listMetadataCases(), small.listRemovalCases(),
		large.listWriteCases(), large.listReadCases(), large.listRemovalCases(),
		hot.listHotCases(),
	)
}

// listWriteCases creates and fills the table.
func (t *table) listWriteCases() []benchmarkCase {
	expiresAt := time.Now().Add(-24 * time.Hour).Unix()
	formatPut := func(index int) string { return t.formatRequest(`"Item":` + t.formatItem(index, expiresAt)) }
	formatUpdate := func(index int) string { return t.formatKeyRequest(index, incrementRevision) }
	cases := []benchmarkCase{
		t.newTaskCase("CreateTable", t.createTable).markRequired(),
		t.newCase(wire.BatchWriteItem, fmt.Sprintf("of %d", t.batchSize), t.batchSize, func(callIndex int) string {
			return fmt.Sprintf(`{"RequestItems":{%q:%s}}`, t.name, formatList(callIndex, t.batchSize, func(index int) string {
				return `{"PutRequest":{"Item":` + t.formatItem(index, expiresAt) + "}}"
			}))
		}).withCallCount(t.itemCount / t.batchSize).markRequired(),
		t.newTaskCase("GetRecords, whole stream", t.readStream).markRequired(),
		t.newCase(wire.PutItem, "", 1, formatPut),
		t.newCase(wire.UpdateItem, "", 1, formatUpdate),
	}
	newTransactionCase := func(size int, action string, formatAction func(index int) string) benchmarkCase {
		return t.newCase(wire.TransactWriteItems, fmt.Sprintf("of %d × %s", size, action), size, func(callIndex int) string {
			return `{"TransactItems":` + formatList(callIndex, size, func(index int) string { return `{"` + action + `":` + formatAction(index) + "}" }) + "}"
		})
	}
	for _, size := range t.multiItemSizes {
		cases = append(cases, newTransactionCase(size, "Put", formatPut), newTransactionCase(size, "Update", formatUpdate))
	}
	return cases
}

func (t *table) listReadCases() []benchmarkCase {
	cases := []benchmarkCase{
		t.newCase(wire.GetItem, "", 1, func(index int) string { return t.formatKeyRequest(index) }),
		t.newCase(wire.GetItem, "of one attribute", 1, func(index int) string { return t.formatKeyRequest(index, `"ProjectionExpression":"revision"`) }),
	}
	for _, size := range t.multiItemSizes {
		cases = append(cases,
			t.newCase(wire.BatchGetItem, fmt.Sprintf("of %d", size), size, func(callIndex int) string {
				keys := formatList(callIndex, size, func(index int) string { return "{" + t.formatKeyAttributes(index) + "}" })
				return fmt.Sprintf(`{"RequestItems":{%q:{"Keys":%s}}}`, t.name, keys)
			}),
			t.newCase(wire.TransactGetItems, fmt.Sprintf("of %d", size), size, func(callIndex int) string {
				return `{"TransactItems":` + formatList(callIndex, size, func(index int) string { return `{"Get":` + t.formatKeyRequest(index) + "}" }) + "}"
			}))
	}
	for _, page := range []struct{ detail, member string }{
		{"with limit 10", `"Limit":10`},
		{"of a 1 MiB page", `"Select":"ALL_ATTRIBUTES"`},
		{"of a 1 MiB page, counted", `"Select":"COUNT"`},
		{"of a 1 MiB page, filtered out", `"FilterExpression":"attribute_not_exists(revision)"`},
	} {
		cases = append(cases,
			t.newCase(wire.Query, page.detail, anyItemCount, func(callIndex int) string {
				return t.formatRequest(page.member, `"KeyConditionExpression":"pk = :pk"`,
					`"ExpressionAttributeValues":{":pk":`+t.formatPartitionKey(callIndex*t.partitionSize)+"}")
			}),
			t.newCase(wire.Scan, page.detail, anyItemCount, func(int) string { return t.formatRequest(page.member) }))
	}
	return append(cases, t.newTaskCase("UpdateTable, GSI backfill", t.backfillIndex))
}

func (t *table) listMetadataCases() []benchmarkCase {
	var cases []benchmarkCase
	for _, operation := range []wire.Operation{wire.DescribeTable, wire.DescribeTimeToLive, wire.DescribeBackups, wire.ListStreams} {
		cases = append(cases, t.newCase(operation, "", 0, func(int) string { return t.formatRequest() }))
	}
	for _, operation := range []wire.Operation{wire.ListTables, wire.DescribeLimits, wire.DescribeEndpoints} {
		cases = append(cases, t.newCase(operation, "", 0, func(int) string { return "{}" }))
	}
	newTagCase := func(operation wire.Operation, format string) benchmarkCase {
		tagCase := t.newCase(operation, "", 0, func(callIndex int) string { return fmt.Sprintf(format, t.description.TableArn, callIndex) })
		tagCase.sequential = true
		return tagCase.withCallCount(tagCount)
	}
	return append(cases,
		t.newCase(wire.DescribeStream, "", 0, func(int) string { return fmt.Sprintf(`{"StreamArn":%q}`, t.description.LatestStreamArn) }),
		t.newCase(wire.GetShardIterator, "", 0, func(callIndex int) string {
			return fmt.Sprintf(`{"StreamArn":%q,"ShardId":%q,"ShardIteratorType":"LATEST"}`, t.description.LatestStreamArn, t.shards[callIndex%len(t.shards)].ID)
		}),
		benchmarkCase{name: "GetRecords, empty page", call: t.pollIdleShard},
		newTagCase(wire.TagResource, `{"ResourceArn":%q,"Tags":[{"Key":"tag-%d","Value":"value"}]}`),
		t.newCase(wire.ListTagsOfResource, "", 0, func(int) string { return fmt.Sprintf(`{"ResourceArn":%q}`, t.description.TableArn) }),
		newTagCase(wire.UntagResource, `{"ResourceArn":%q,"TagKeys":["tag-%d"]}`),
	)
}

// listRemovalCases empties and deletes the table.
func (t *table) listRemovalCases() []benchmarkCase {
	return []benchmarkCase{
		t.newCase(wire.DeleteItem, "", 1, func(index int) string {
			t.deletedCount.Add(1)
			return t.formatKeyRequest(index)
		}).withCallCount(min(t.itemCount/5, maxDeleteCount)),
		t.newTaskCase("UpdateTimeToLive, all items expire", t.expireItems),
		t.newTaskCase("DeleteTable", t.deleteTable).markRequired(),
	}
}
