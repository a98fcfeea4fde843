package table

import (
	"context"
	"encoding/json"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/table/stream"
	"github.com/beacon-ledger/lamina/internal/table/verify"
)

// Request members for the table "orders", whose key is the string "id".
const (
	bothImagesMember = `"StreamSpecification": {"StreamEnabled": true, "StreamViewType": "NEW_AND_OLD_IMAGES"}`
	colorIndexMember = `"AttributeDefinitions": [{"AttributeName": "color", "AttributeType": "S"}],
		"GlobalSecondaryIndexUpdates": [{"Create": {"IndexName": "by_color", "KeySchema": [{"AttributeName": "color", "KeyType": "HASH"}],
		"Projection": {"ProjectionType": "INCLUDE", "NonKeyAttributes": ["note"]}}}]`
)

// ordersNode is one API node, with helpers for the table "orders".
type ordersNode struct {
	*Service
	t      testing.TB
	caller Caller
}

func newOrdersNode(t testing.TB, config Config) *ordersNode {
	return &ordersNode{NewService(config), t, Caller{Account: schema.Account{Region: "us-east-1", ID: "123456789012"}}}
}

// start runs the node's background work until stop is called or the test ends.
func (n *ordersNode) start() (stop func()) {
	ctx, cancel := context.WithCancel(n.t.Context())
	var running sync.WaitGroup
	running.Go(func() { n.Run(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	n.t.Cleanup(stop)
	return stop
}

// parseOrdersRequest returns a request for "orders". Later members replace earlier ones.
func parseOrdersRequest[Request any](members ...string) *Request {
	request := new(Request)
	for _, member := range append([]string{`"TableName": "orders"`}, members...) {
		must(0, json.Unmarshal([]byte("{"+member+"}"), request))
	}
	return request
}

func makeCreateRequest(members ...string) *schema.CreateTableRequest {
	return parseOrdersRequest[schema.CreateTableRequest](append([]string{`"BillingMode": "PAY_PER_REQUEST",
		"AttributeDefinitions": [{"AttributeName": "id", "AttributeType": "S"}], "KeySchema": [{"AttributeName": "id", "KeyType": "HASH"}]`}, members...)...)
}

func (n *ordersNode) createTable(members ...string) *schema.TableDescription {
	return must(n.CreateTable(n.t.Context(), n.caller, makeCreateRequest(members...))).TableDescription
}

func (n *ordersNode) updateTable(members ...string) *schema.TableDescription {
	return must(n.UpdateTable(n.t.Context(), n.caller, parseOrdersRequest[schema.UpdateTableRequest](members...))).TableDescription
}

func (n *ordersNode) describeTable() *schema.TableDescription {
	return must(n.DescribeTable(n.t.Context(), n.caller, parseOrdersRequest[schema.TableRequest]())).Table
}

func (n *ordersNode) deleteTable() error {
	_, err := n.DeleteTable(n.t.Context(), n.caller, parseOrdersRequest[schema.TableRequest]())
	return err
}

func (n *ordersNode) setTimeToLive(isEnabled bool) {
	specification := &schema.TimeToLiveSpecification{Enabled: &isEnabled, AttributeName: new("expires")}
	must(n.UpdateTimeToLive(n.t.Context(), n.caller, &schema.UpdateTimeToLiveRequest{TableName: new("orders"), TimeToLiveSpecification: specification}))
}

func (n *ordersNode) readDescriptor() *catalog.Table {
	return must(n.catalog.Get(n.t.Context(), must(n.config.Store.GetReadVersion(n.t.Context())), "orders"))
}

func (n *ordersNode) putOrder(id string, pairs ...any) {
	mustWrite(n.t, n.Service, makeSingleWrite(Action{Kind: ActionPut, TableName: "orders", Item: makeItem(append(pairs, "id", id)...)}))
}

func (n *ordersNode) putOrders(count int, pairs ...any) {
	for i := range count {
		n.putOrder(formatID("order", i), pairs...)
	}
}

func (n *ordersNode) deleteOrder(id string) {
	mustWrite(n.t, n.Service, makeSingleWrite(Action{Kind: ActionDelete, TableName: "orders", Item: makeItem("id", id)}))
}

// countItems counts the items of the table, or of an index.
func (n *ordersNode) countItems(indexName string) int {
	return must(n.Scan(n.t.Context(), &PageRequest{TableName: "orders", IndexName: indexName, Select: SelectCount})).Count
}

func (n *ordersNode) requireNoDamage() verify.Report {
	n.t.Helper()
	report := must(n.Verify(n.t.Context(), nil))[0]
	if report.ProblemCount > 0 {
		n.t.Fatalf("Verify found %d problems: %v", report.ProblemCount, report.Problems)
	}
	return report
}

func (n *ordersNode) waitUntilIndexActive(timeout time.Duration) {
	n.t.Helper()
	for deadline := time.Now().Add(timeout); n.describeTable().GlobalSecondaryIndexes[0].IndexStatus != "ACTIVE"; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			n.t.Fatalf("the index is not ACTIVE after %v", timeout)
		}
	}
}

// listShards pages through the shards of a stream, or the children of parentID.
func (n *ordersNode) listShards(arn, parentID string) (shards []schema.ShardDescription) {
	request := &schema.DescribeStreamRequest{StreamArn: arn, Limit: new(int64(3))}
	if parentID != "" {
		request.ShardFilter = &schema.ShardFilter{Type: "CHILD_SHARDS", ShardID: parentID}
	}
	for {
		page := must(n.DescribeStream(n.t.Context(), n.caller, request)).StreamDescription
		shards, request.ExclusiveStartShardID = append(shards, page.Shards...), page.LastEvaluatedShardID
		if page.LastEvaluatedShardID == "" {
			return shards
		}
	}
}

func (n *ordersNode) requestIterator(arn, shardID, iteratorType string, members ...string) (string, error) {
	request := parseOrdersRequest[schema.GetShardIteratorRequest](members...)
	request.StreamArn, request.ShardID, request.ShardIteratorType = arn, shardID, iteratorType
	response, err := n.GetShardIterator(n.t.Context(), n.caller, request)
	if err != nil {
		return "", err
	}
	return response.ShardIterator, nil
}

// openFirstShard returns an iterator over the oldest shard of a stream.
func (n *ordersNode) openFirstShard(arn, iteratorType string, members ...string) string {
	return must(n.requestIterator(arn, n.listShards(arn, "")[0].ShardID, iteratorType, members...))
}

// drainShard reads until an empty page or the shard's end, where nextIterator is empty.
func (n *ordersNode) drainShard(iterator string) (records []stream.Record, nextIterator string) {
	for {
		page := must(n.GetRecords(n.t.Context(), &schema.GetRecordsRequest{ShardIterator: iterator, Limit: new(int64(50))}))
		records, iterator = append(records, page.Records...), page.NextShardIterator
		if iterator == "" || len(page.Records) == 0 {
			return records, iterator
		}
	}
}

func (n *ordersNode) requireReadError(iterator string, expected ErrorCode) {
	n.t.Helper()
	_, err := n.GetRecords(n.t.Context(), &schema.GetRecordsRequest{ShardIterator: iterator})
	checkErrorCode(n.t, err, expected)
}

func checkErrorCode(t testing.TB, err error, expected ErrorCode) {
	t.Helper()
	_ = requireErrorCode(t, err, expected)
}

func countRows(model *kvtest.Model, prefix []byte) int {
	return len(model.ListRows(kv.PrefixRange(prefix)))
}

func requireEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

// newSlowStore returns a client of model whose commits take latency.
func newSlowStore(model *kvtest.Model, latency time.Duration) *kvtest.FaultStore {
	store := kvtest.NewFaultStore(model.NewClient())
	store.SetCommitHook(func(context.Context, *kv.CommitRequest) kvtest.Fault {
		time.Sleep(latency)
		return kvtest.NoFault
	})
	return store
}

// splitRecorder is a store that records the boundaries requested of it.
type splitRecorder struct {
	kv.Store
	boundaries   sync.Map
	awaitedCount atomic.Int64
}

func (s *splitRecorder) GetCapabilities() kv.Capabilities { return kv.Capabilities{Splitter: s} }

func (s *splitRecorder) WaitUntilSpread(_ context.Context, splitKeys [][]byte) {
	s.awaitedCount.Add(int64(len(splitKeys)))
}

func (s *splitRecorder) SplitAt(_ context.Context, splitKeys [][]byte) error {
	for _, key := range splitKeys {
		s.boundaries.Store(string(key), true)
	}
	return nil
}

func (s *splitRecorder) countBoundaries(prefix []byte) (count int) {
	for key := range s.boundaries.Range {
		if kv.PrefixRange(prefix).Contains([]byte(key.(string))) {
			count++
		}
	}
	return count
}
