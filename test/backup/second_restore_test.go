package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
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
