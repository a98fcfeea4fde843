package table

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv/teststore"
)

func TestLongestRecentStreamRetentionApplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := teststore.NewModel(t)
		short := newOrdersNode(t, Config{Store: model, StreamRetention: time.Minute})
		stopShort := short.start()
		time.Sleep(time.Second) // The node with the short retention becomes the coordinator.
		stopLong := newOrdersNode(t, Config{Store: model, StreamRetention: 48 * time.Hour}).start()
		arn := short.createTable(bothImagesMember).LatestStreamArn
		short.putOrders(5)
		countRecordsAfter := func(delay time.Duration) int {
			time.Sleep(delay)
			records, _ := short.drainShard(short.openFirstShard(arn, "TRIM_HORIZON"))
			return len(records)
		}
		requireEqual(t, "record count while both nodes run", countRecordsAfter(20*time.Minute), 5)

		stopShort()
		stopLong()
		time.Sleep(time.Hour)
		short.start()
		requireEqual(t, "record count soon after an outage of both nodes", countRecordsAfter(9*time.Minute), 5)
		requireEqual(t, "record count once only the short retention is recent", countRecordsAfter(3*time.Minute), 0)
	})
}

func TestLongestRetentionLastsTenMinutesAfterItsNodeStops(t *testing.T) {
	// The short node's announcements have jitter, so one run would often miss an early end.
	for range 10 {
		synctest.Test(t, func(t *testing.T) {
			model := teststore.NewModel(t)
			short := newOrdersNode(t, Config{Store: model, StreamRetention: 10 * time.Second})
			short.start()
			time.Sleep(time.Second)
			stopLong := newOrdersNode(t, Config{Store: model, StreamRetention: 48 * time.Hour}).start()
			arn := short.createTable(bothImagesMember).LatestStreamArn
			short.putOrders(1)
			time.Sleep(58 * time.Second) // The next announcement is nearly due.
			stopLong()
			time.Sleep(10*time.Minute - time.Second)
			records, _ := short.drainShard(short.openFirstShard(arn, "TRIM_HORIZON"))
			requireEqual(t, "record count", len(records), 1)
		})
	}
}
