package backup

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// The second restore is to a later time, so it has records that precede the position of the first one's iterator.
func TestIteratorOfOneRestoreExpiresOnAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startSystem(t, backup.Options{})
		source.createTable("accounts")
		source.waitForHealth(noProblems)
		streamARN, second := source.call("DescribeTable", `{"TableName":"accounts"}`).get("Table.LatestStreamArn"), sleepToNextSecond()
		source.putItems("accounts", 20, "a")
		time.Sleep(3 * time.Second)
		sourceID := source.getStatus().Source

		first := source.startRestoredSystem(restore.Selection{Source: sourceID, Time: second})
		_, iterator := first.readStream(streamARN, "")
		nextIterator := first.call("GetRecords", `{"ShardIterator":%q}`, iterator).get("NextShardIterator")
		first.call("GetRecords", `{"ShardIterator":%q}`, nextIterator)
		first.killAPINode()
		time.Sleep(time.Minute)

		target := source.startRestoredSystem(restore.Selection{Source: sourceID})
		target.requireRefusal("ExpiredIteratorException", "GetRecords", `{"ShardIterator":%q}`, iterator)
		target.requireRefusal("ExpiredIteratorException", "GetRecords", `{"ShardIterator":%q}`, nextIterator)
	})
}

// shardConsumer stores its checkpoints outside the cluster, so a restore does not reset them.
type shardConsumer struct {
	streamARN        document
	finishedShardIDs map[string]bool
	// deliveryCounts is keyed by sequence number.
	deliveryCounts map[string]int
}

// consumeClosedShards reads each closed shard of s that c has not finished. A shard must fit in one page.
func (c *shardConsumer) consumeClosedShards(s *system) {
	for _, element := range s.call("DescribeStream", `{"StreamArn":%q}`, c.streamARN).get("StreamDescription.Shards").value.([]any) {
		shard := document{element}
		shardID := shard.get("ShardId").String()
		if c.finishedShardIDs[shardID] || shard.get("SequenceNumberRange.EndingSequenceNumber").value == nil {
			continue
		}
		iterator := s.call("GetShardIterator", `{"StreamArn":%q,"ShardId":%q,"ShardIteratorType":"TRIM_HORIZON"}`, c.streamARN, shardID).get("ShardIterator")
		page := s.call("GetRecords", `{"ShardIterator":%q}`, iterator)
		s.requireEqual(page.get("NextShardIterator"), "null")
		for _, record := range page.get("Records").value.([]any) {
			c.deliveryCounts[getSequenceNumber(document{record}).String()]++
		}
		c.finishedShardIDs[shardID] = true
	}
}

func TestConsumerMissesNoRecordAfterASecondRestoreToALaterTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startSystem(t, backup.Options{})
		source.createTable("accounts")
		source.waitForHealth(noProblems)
		source.putItems("accounts", 5, "a")
		streamARN, second := source.call("DescribeTable", `{"TableName":"accounts"}`).get("Table.LatestStreamArn"), sleepToNextSecond()
		source.putItems("accounts", 20, "b")
		time.Sleep(3 * time.Second)
		sourceID := source.getStatus().Source
		consumer := shardConsumer{streamARN, map[string]bool{}, map[string]int{}}

		first := source.startRestoredSystem(restore.Selection{Source: sourceID, Time: second})
		consumer.consumeClosedShards(first)
		first.killAPINode()
		target := source.startRestoredSystem(restore.Selection{Source: sourceID})
		consumer.consumeClosedShards(target)

		records, _ := target.readStream(streamARN, "")
		if len(records) != 25 {
			t.Fatalf("the stream of the second restore has %d records, expected 25", len(records))
		}
		missedCount := 0
		for _, record := range records {
			switch deliveryCount := consumer.deliveryCounts[getSequenceNumber(record).String()]; {
			case deliveryCount == 0:
				missedCount++
			case deliveryCount > 1:
				t.Errorf("record %v was delivered %d times, expected once", getSequenceNumber(record), deliveryCount)
			}
		}
		laminatest.LogExpectedFailure(t, missedCount > 0, fmt.Sprintf("the consumer missed %d of %d records, expected none", missedCount, len(records)))
	})
}
