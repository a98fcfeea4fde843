package table

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

func TestCreateTableRetriedOnAnotherNodeSucceeds(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		stores := teststore.OpenClients(t, 2)
		first, second := newOrdersNode(t, Config{Store: stores[0]}), newOrdersNode(t, Config{Store: stores[1]})
		first.caller.Token = token.Identity{InvocationID: "call-1"}
		second.caller.Token = token.Identity{InvocationID: "call-1", IsRetry: true}
		created := first.createTable()
		requireEqual(t, "TableId of the retry", second.createTable().TableID, created.TableID)

		second.caller.Token = token.Identity{InvocationID: "call-2"}
		_, err := second.CreateTable(t.Context(), second.caller, makeCreateRequest())
		checkErrorCode(t, err, CodeResourceInUse)
	})
}

func TestSchemaChangeSettlesUnknownCommit(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		teststore.RunOnStoreClock(t, func(t *testing.T) {
			for _, fault := range []kvtest.Fault{kvtest.UnknownCommitted, kvtest.UnknownNotCommitted, kvtest.UnknownDelayed} {
				store := kvtest.NewFaultStore(teststore.Open(t))
				node := newOrdersNode(t, Config{Store: store})
				store.QueueFaults(fault)
				created := node.createTable()
				for _, err := range store.CommitDelayed(t.Context()) {
					requireEqual(t, "the delayed commit conflicts", errors.Is(err, kv.ErrConflict), true)
				}
				requireEqual(t, "TableId", node.describeTable().TableID, created.TableID)
			}
		})
	})
}

func TestUnsettledSchemaChangeReportsUnknownOutcome(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			store := kvtest.NewFaultStore(teststore.NewModel(t))
			node := newOrdersNode(t, Config{Store: store})
			store.SetCommitHook(func(context.Context, *kv.CommitRequest) kvtest.Fault {
				store.SetError(kv.ErrOverloaded)
				return kvtest.UnknownNotCommitted
			})
			for _, step := range []struct {
				isRetry  bool
				expected ErrorCode
			}{{false, CodeOutcomeUnknown}, {false, CodeThrottling}, {true, CodeOutcomeUnknown}} {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				_, err := node.CreateTable(ctx, Caller{Token: token.Identity{IsRetry: step.isRetry}}, makeCreateRequest())
				cancel()
				checkErrorCode(t, err, step.expected)
			}
		})
	})
}

func TestDelayedDuplicateOfRefusedDeleteTableDeletesNothing(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		node := newOrdersNode(t, Config{Store: teststore.Open(t)})
		duplicate := *node
		duplicate.caller.Token = token.Identity{ClientToken: "delete-1"}
		checkErrorCode(t, duplicate.deleteTable(), CodeResourceNotFound)
		node.createTable()
		checkErrorCode(t, duplicate.deleteTable(), CodeResourceNotFound)
		requireEqual(t, "TableStatus", node.describeTable().TableStatus, "ACTIVE")

		_, err := duplicate.CreateTable(t.Context(), duplicate.caller, makeCreateRequest())
		checkErrorCode(t, err, CodeTokenMismatch)
	})
}

func TestDeletionProtectionAndRecreation(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		stores := teststore.OpenClients(t, 2)
		node, other := newOrdersNode(t, Config{Store: stores[0]}), newOrdersNode(t, Config{Store: stores[1]})
		node.createTable(`"DeletionProtectionEnabled": true`)
		other.putOrders(3)
		checkErrorCode(t, node.deleteTable(), CodeValidation)
		node.updateTable(`"DeletionProtectionEnabled": false`)
		requireEqual(t, "DeleteTable error", node.deleteTable(), nil)
		node.createTable()
		other.putOrder("after")
		requireEqual(t, "item count of the new table", node.countItems(""), 1)
	})
}

func TestListTablesPaginates(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		node := newOrdersNode(t, Config{Store: teststore.Open(t)})
		for _, name := range []string{"ccc", "aaa", "aaaa", "bbb"} {
			node.createTable(`"TableName": "` + name + `"`)
		}
		first := must(node.ListTables(t.Context(), node.caller, &schema.ListTablesRequest{Limit: new(int64(1))}))
		requireEqual(t, "first page", fmt.Sprint(*first), "{[aaa] aaa}")
		second := must(node.ListTables(t.Context(), node.caller, &schema.ListTablesRequest{ExclusiveStartTableName: new("aaa"), Limit: new(int64(3))}))
		requireEqual(t, "second page", fmt.Sprint(*second), "{[aaaa bbb ccc] }")
	})
}

func TestTagRequiresTokenUntilRemoved(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		node := newOrdersNode(t, Config{Store: teststore.Open(t)})
		arn := node.createTable(`"Tags": [{"Key": "team", "Value": "risk"}]`).TableArn
		must(node.TagResource(t.Context(), node.caller, &schema.TagResourceRequest{ResourceArn: arn, Tags: []schema.Tag{{Key: "lamina:require-token", Value: "True"}}}))
		_, err := node.Write(t.Context(), makeSingleWrite(Action{Kind: ActionPut, TableName: "orders", Item: makeItem("id", "a")}))
		checkErrorCode(t, err, CodeValidation)

		must(node.UntagResource(t.Context(), node.caller, &schema.UntagResourceRequest{ResourceArn: arn, TagKeys: []string{"lamina:require-token", "absent"}}))
		node.putOrder("a")
		listed := must(node.ListTagsOfResource(t.Context(), node.caller, &schema.ListTagsOfResourceRequest{ResourceArn: arn}))
		requireEqual(t, "tags", fmt.Sprint(listed.Tags), "[{team risk}]")
	})
}

func TestWarmThroughputPresplits(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		store := &splitRecorder{Store: teststore.Open(t)}
		node := newOrdersNode(t, Config{Store: store})
		arn := node.createTable(bothImagesMember).LatestStreamArn
		requireEqual(t, "boundary count of a small table", store.countBoundaries(nil), 0)

		node.updateTable(colorIndexMember, `"WarmThroughput": {"WriteUnitsPerSecond": 12000}`)
		table := node.readDescriptor()
		for _, prefix := range [][]byte{keys.ItemPrefix(table.ID), keys.ChunkPrefix(table.ID), keys.IndexBucketPrefix(table.Indexes[0].ID, 0), keys.StreamPrefix(table.Stream.ID), keys.TokenShardPrefix(0)[:1]} {
			requireEqual(t, fmt.Sprintf("boundary count under %x", prefix), store.countBoundaries(prefix), 16)
		}
		requireEqual(t, "count of awaited boundaries", int(store.awaitedCount.Load()), store.countBoundaries(nil))
		requireEqual(t, "boundary count of the index, with one further bucket", store.countBoundaries(keys.IndexPrefix(table.Indexes[0].ID)), 17)
		node.updateTable(`"TableClass": "STANDARD"`)
		requireEqual(t, "shard count, the closed parent included", len(node.listShards(arn, "")), 21)

		node.updateTable(`"WarmThroughput": {"WriteUnitsPerSecond": 9223372036854775807}`)
		requireEqual(t, "open shard count at the largest setting", len(node.readDescriptor().Stream.ShardStarts), 1020)
	})
}
