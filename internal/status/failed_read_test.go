package status

import (
	"fmt"
	"testing"
	"time"
)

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
