package status

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestStoppedConsumerIsReportedByItsAccessKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{Cluster: storetest.Start(t, storetest.Options{NodeCount: 1}), t: t}
		c.apiNodes = []*testAPINode{c.startAPINode("api-0"), c.startAPINode("api-1")}
		var isRetired atomic.Bool
		var gates []*admission.Gate
		for _, node := range c.apiNodes {
			gate := admission.NewGate(admission.Config{Registerer: node.registry, HasAccessKey: func(id string) bool { return id != "fraud" || !isRetired.Load() }})
			go gate.Run(t.Context())
			gates = append(gates, gate)
		}
		created := c.requireSuccess("CreateTable", `{"TableName":"payments","BillingMode":"PAY_PER_REQUEST","KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],
			"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"}],"StreamSpecification":{"StreamEnabled":true,"StreamViewType":"KEYS_ONLY"}}`)
		arn := created["TableDescription"].(map[string]any)["LatestStreamArn"]
		shard := c.requireSuccess("DescribeStream", fmt.Sprintf(`{"StreamArn":%q}`, arn))["StreamDescription"].(map[string]any)["Shards"].([]any)[0]
		iterator := c.requireSuccess("GetShardIterator", fmt.Sprintf(`{"StreamArn":%q,"ShardId":%q,"ShardIteratorType":"LATEST"}`, arn, shard.(map[string]any)["ShardId"]))["ShardIterator"]
		startReader := func(accessKeyID string, nodeIndex int) (stop func()) {
			return c.startRepeating(func() {
				ticket := new(admission.Ticket)
				ticket.Open(gates[nodeIndex], admission.Caller{AccessKeyID: accessKeyID}, nil)
				defer ticket.Release()
				_ = ticket.Start(t.Context(), time.Now(), true) // The node is idle.
				request := &protocol.Request{Operation: "GetRecords", Body: fmt.Appendf(nil, `{"ShardIterator":%q}`, iterator), Rights: auth.GrantAll()}
				if response := c.apiNodes[nodeIndex].handler.Handle(ticket, request, nil); response.ErrorCode == "" {
					ticket.Finish(false, admission.OutcomeSuccess, len(response.Body), time.Now())
				}
			})
		}
		const idleTime = maxConsumerIdleTime + consumerWindow
		stopFraudCheck, stopLedger := startReader("fraud", 0), startReader("ledger", 0)
		startReader("operator", 0)()
		time.Sleep(idleTime)
		startReader("operator", 0)()
		stopFraudCheck()
		stopLedger()
		startReader("ledger", 1)
		time.Sleep(idleTime)
		report := c.collect()
		laminatest.RequireEqual(t, "stopped access keys", report.Tables[0].Consumer.StoppedAccessKeys, []string{"fraud"})
		requireText(t, report, "warning: the consumer of payments with access key fraud has stopped", "fraud stopped, others read")

		isRetired.Store(true)
		time.Sleep(idleTime)
		laminatest.RequireEqual(t, "stopped access key count after the key's removal", len(c.collect().Tables[0].Consumer.StoppedAccessKeys), 0)
	})
}
