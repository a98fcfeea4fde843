package status

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// stoppedTime is the time after which the status reports a consumer's last read as overdue.
const stoppedTime = 70 * time.Second

// streamCluster has two API nodes, and the table "payments" with a stream of six shards.
type streamCluster struct {
	*testCluster
	iterators []any
}

func runStreamCluster(t *testing.T, test func(*streamCluster)) {
	synctest.Test(t, func(t *testing.T) {
		store := storetest.Start(t, storetest.Options{NodeCount: 1})
		c := &streamCluster{testCluster: &testCluster{Cluster: store, t: t}}
		c.apiNodes = []*testAPINode{c.startAPINode("api-0"), c.startAPINode("api-1")}
		c.createPayments()
		test(c)
	})
}

func (c *streamCluster) createPayments() {
	created := c.requireSuccess("CreateTable", `{"TableName":"payments","BillingMode":"PAY_PER_REQUEST",
		"KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],
		"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"}],
		"WarmThroughput":{"WriteUnitsPerSecond":3600},
		"StreamSpecification":{"StreamEnabled":true,"StreamViewType":"KEYS_ONLY"}}`)
	arn := created["TableDescription"].(map[string]any)["LatestStreamArn"]
	stream := c.requireSuccess("DescribeStream", fmt.Sprintf(`{"StreamArn":%q}`, arn))["StreamDescription"]
	c.iterators = nil
	for _, shard := range stream.(map[string]any)["Shards"].([]any) {
		const format = `{"StreamArn":%q,"ShardId":%q,"ShardIteratorType":"LATEST"}`
		response := c.requireSuccess("GetShardIterator", fmt.Sprintf(format, arn, shard.(map[string]any)["ShardId"]))
		c.iterators = append(c.iterators, response["ShardIterator"])
	}
	laminatest.RequireEqual(c.t, "shard count", len(c.iterators), 6)
}

// startConsumer reads a page of each of iterators every second.
func (c *streamCluster) startConsumer(accessKeyID string, nodeIndex int, iterators []any) (stop func()) {
	return c.startRepeating(func() {
		for _, iterator := range iterators {
			response := c.apiNodes[nodeIndex].handler.Handle(c.t.Context(), &protocol.Request{
				Operation: "GetRecords", Body: fmt.Appendf(nil, `{"ShardIterator":%q}`, iterator),
				AccessKeyID: accessKeyID, Rights: auth.GrantAll(),
			}, nil)
			if response.ErrorCode != "" && c.t.Context().Err() == nil {
				c.t.Errorf("GetRecords: %s", response.Body)
			}
		}
	})
}

func TestConsumerThatOmitsAShardIsReported(t *testing.T) {
	runStreamCluster(t, func(c *streamCluster) {
		c.startConsumer("ledger", 0, c.iterators[:3])
		c.startConsumer("ledger", 1, c.iterators[3:])
		c.startConsumer("fraud", 0, c.iterators[:5])
		time.Sleep(stoppedTime)
		c.startConsumer("operator", 1, c.iterators[:1])
		requireText(c.t, c.collect(), "payments - fraud reads 5 of 6 shards ",
			"warning: the consumer of payments with access key fraud has not read 1 of 6 open shards")

		c.startConsumer("fraud", 1, c.iterators[5:])
		requireText(c.t, c.collect(), "payments - caught up")

		// A consumer needs time to discover new shards.
		c.requireSuccess("UpdateTable", `{"TableName":"payments","WarmThroughput":{"WriteUnitsPerSecond":9000}}`)
		requireText(c.t, c.collect(), "payments - caught up")
		time.Sleep(stoppedTime)
		requireText(c.t, c.collect(), "ledger reads 0 of 12 shards")
	})
}

func TestStoppedConsumerIsReportedAfterAPINodesRestart(t *testing.T) {
	runStreamCluster(t, func(c *streamCluster) {
		c.startConsumer("fraud", 0, c.iterators)()
		time.Sleep(stoppedTime)
		for index, node := range c.apiNodes {
			node.stop()
			c.apiNodes[index] = c.startAPINode(fmt.Sprint("restarted-", index))
		}
		time.Sleep(sampleInterval)
		requireText(c.t, c.collect(), "warning: no consumer has read the stream of payments for 7")
	})
}

func TestRecreatedTableHasNoConsumer(t *testing.T) {
	runStreamCluster(t, func(c *streamCluster) {
		c.startConsumer("fraud", 0, c.iterators) // It continues with the stream of the deleted table.
		c.requireSuccess("DeleteTable", `{"TableName":"payments"}`)
		c.createPayments()
		time.Sleep(stoppedTime)
		requireText(c.t, c.collect(), "payments - none seen")
	})
}

func TestStoppedConsumerIsReportedByItsAccessKey(t *testing.T) {
	runStreamCluster(t, func(c *streamCluster) {
		stopFraudCheck, stopLedger := c.startConsumer("fraud", 0, c.iterators), c.startConsumer("ledger", 0, c.iterators)
		c.startConsumer("operator", 0, c.iterators)()
		time.Sleep(stoppedTime)
		c.startConsumer("operator", 0, c.iterators)()
		stopFraudCheck()
		stopLedger()
		c.startConsumer("ledger", 1, c.iterators)
		time.Sleep(stoppedTime)
		report := c.collect()
		laminatest.RequireEqual(t, "stopped access keys", report.Tables[0].Consumer.StoppedAccessKeys, []string{"fraud"})
		requireText(t, report, "warning: the consumer of payments with access key fraud has stopped",
			"fraud stopped, others read")

		c.retiredAccessKey.Store("fraud")
		time.Sleep(stoppedTime)
		stoppedKeys := c.collect().Tables[0].Consumer.StoppedAccessKeys
		laminatest.RequireEqual(t, "stopped access key count after the key's removal", len(stoppedKeys), 0)
	})
}
