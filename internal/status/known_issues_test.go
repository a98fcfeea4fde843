package status

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// The two consumers have the same access key.
func TestStoppedConsumerIsReportedWhileAnotherReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{Cluster: storetest.Start(t, storetest.Options{NodeCount: 1}), t: t}
		node := c.startAPINode("api-1")
		c.apiNodes = []*testAPINode{1: node} // requireSuccess calls index 1.
		created := c.requireSuccess("CreateTable", `{"TableName":"payments","BillingMode":"PAY_PER_REQUEST","KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],
			"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"}],"StreamSpecification":{"StreamEnabled":true,"StreamViewType":"KEYS_ONLY"}}`)
		arn := created["TableDescription"].(map[string]any)["LatestStreamArn"]
		stream := c.requireSuccess("DescribeStream", fmt.Sprintf(`{"StreamArn":%q}`, arn))["StreamDescription"].(map[string]any)
		startConsumer := func() (stop func()) {
			var iterators []any
			for _, shard := range stream["Shards"].([]any) {
				request := fmt.Sprintf(`{"StreamArn":%q,"ShardId":%q,"ShardIteratorType":"TRIM_HORIZON"}`, arn, shard.(map[string]any)["ShardId"])
				iterators = append(iterators, c.requireSuccess("GetShardIterator", request)["ShardIterator"])
			}
			return c.startRepeating(func() {
				for index, iterator := range iterators {
					iterators[index] = c.requireSuccess("GetRecords", fmt.Sprintf(`{"ShardIterator":%q}`, iterator))["NextShardIterator"]
				}
			})
		}
		stopFirstConsumer := startConsumer()
		startConsumer()
		stopFirstConsumer()
		c.requireSuccess("PutItem", `{"TableName":"payments","Item":{"id":{"S":"unread"}}}`)
		time.Sleep(stoppedTime)
		view := c.collect().BuildView().String()
		laminatest.LogExpectedFailure(t, strings.Contains(view, "caught up") && !strings.Contains(view, actionStopped),
			fmt.Sprintf(`the status is "caught up" %v after a consumer stopped, expected a warning`, stoppedTime))
	})
}
