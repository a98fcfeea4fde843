package status

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/kv"
)

func TestCheckThatTimesOutIsAProblem(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		check := func(ctx context.Context, _ kv.Store) (health.Findings, error) {
			<-ctx.Done()
			return health.Findings{}, ctx.Err()
		}
		collector := &Collector{Store: c.Admin, Transport: c.Admin.Transport, Timeout: time.Second, Checks: []Check{check}}
		requireText(c.t, collector.Collect(c.t.Context()), "NOT HEALTHY", "reads from the store fail")
	})
}

func TestConsumerWarningsOutlastAFailedRead(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		created := c.requireSuccess("CreateTable", `{"TableName":"payments","BillingMode":"PAY_PER_REQUEST",
			"KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"}],
			"StreamSpecification":{"StreamEnabled":true,"StreamViewType":"KEYS_ONLY"}}`)
		arn := created["TableDescription"].(map[string]any)["LatestStreamArn"]
		stream := c.requireSuccess("DescribeStream", fmt.Sprintf(`{"StreamArn":%q}`, arn))["StreamDescription"].(map[string]any)
		shardID := stream["Shards"].([]any)[0].(map[string]any)["ShardId"]
		request := fmt.Sprintf(`{"StreamArn":%q,"ShardId":%q,"ShardIteratorType":"TRIM_HORIZON"}`, arn, shardID)
		c.requireSuccess("GetRecords", fmt.Sprintf(`{"ShardIterator":%q}`, c.requireSuccess("GetShardIterator", request)["ShardIterator"]))
		time.Sleep(stoppedTime)
		const warning = "warning: no consumer has read the stream of payments"
		collector := c.apiNodes[0].collector
		requireText(c.t, collector.Collect(c.t.Context()), warning, "payments - stopped")

		for _, machine := range c.Machines {
			c.Network.Block("api-0", machine.Name)
		}
		requireText(c.t, collector.Collect(c.t.Context()), warning, "payments - - 0") // The schema is cached.
		time.Sleep(maxSchemaAge)
		requireText(c.t, collector.Collect(c.t.Context()), warning)
	})
}
