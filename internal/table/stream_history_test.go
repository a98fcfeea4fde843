package table

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

func TestTrimHorizonIteratorThatHasCaughtUpReportsTrimming(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newOrdersNode(t, Config{Store: kvtest.NewModel(), StreamRetention: time.Minute})
		arn := node.createTable(bothImagesMember).LatestStreamArn
		defer node.start()()
		for round := range 2 { // In the second round, the log starts with a trim marker.
			_, iterator := node.drainShard(node.openFirstShard(arn, "TRIM_HORIZON"))
			id := formatID("order", round)
			node.putOrder(id)
			requireEqual(t, "records", joinRecordIDs(node.drainShard(iterator)), id)
			time.Sleep(3 * time.Minute)
			node.requireReadError(iterator, CodeTrimmedData)
		}
	})
}

func TestRecordsAfterAnIncarnationBelongToANewShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewModel()
		node := newOrdersNode(t, Config{Store: store})
		arn := node.createTable(bothImagesMember).LatestStreamArn
		node.putOrder("old")
		store.StartIncarnation()
		node.putOrder("new")
		records, iterator := node.drainShard(node.openFirstShard(arn, "TRIM_HORIZON"))
		defer node.start()()
		time.Sleep(5 * time.Second)

		node.requireReadError(iterator, CodeExpiredIterator)
		shards := node.listShards(arn, "")
		requireEqual(t, "shard count", len(shards), 2)
		for index, expected := range []string{"old", "new"} {
			iterator := must(node.requestIterator(arn, shards[index].ShardID, "TRIM_HORIZON"))
			requireEqual(t, "records", joinRecordIDs(node.drainShard(iterator)), expected)
		}
		// A checkpoint that was taken before the shard's closing leads to its end.
		checkpoint := fmt.Sprintf(`"SequenceNumber": "%s"`, records[1].Position)
		rest, next := node.drainShard(node.openFirstShard(arn, "AFTER_SEQUENCE_NUMBER", checkpoint))
		if len(rest) != 0 || next != "" {
			t.Errorf("the checkpoint gives %d records and the iterator %q, expected the shard's end", len(rest), next)
		}
	})
}

func TestClosedShardEndsAfterItsLogWasDiscarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewModel()
		node := newOrdersNode(t, Config{Store: store})
		arn := node.createTable(bothImagesMember).LatestStreamArn
		for _, change := range []func(*kv.Transaction) error{
			func(transaction *kv.Transaction) error {
				return stream.RollOver(t.Context(), transaction, node.readDescriptor(), 0)
			},
			func(transaction *kv.Transaction) error {
				transaction.Write(kv.ClearRange(keys.StreamRange()))
				return nil
			},
		} {
			requireEqual(t, "error", kv.RunTransaction(t.Context(), store, kv.PriorityDefault, change), nil)
		}
		store.StartIncarnation()
		node.putOrder("new")
		defer node.start()()
		time.Sleep(5 * time.Second)
		if records, next := node.drainShard(node.openFirstShard(arn, "TRIM_HORIZON")); len(records) != 0 || next != "" {
			t.Errorf("the closed shard gives %d records and the iterator %q, expected only its end", len(records), next)
		}
	})
}
