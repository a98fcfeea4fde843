package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

func TestRestoresWithAClockBehindTheSourceStartAtDifferentVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startSystem(t, backup.Options{})
		source.waitForHealth(noProblems)
		plan, now := source.planRestore(restore.Selection{}), time.Now().Add(-time.Hour)
		if first, second := plan.ChooseFirstVersion(now), plan.ChooseFirstVersion(now.Add(time.Minute)); first >= second {
			t.Errorf("the restores start at versions %d and %d, expected rising ones", first, second)
		}
	})
}

func TestIteratorOfAStreamCreatedAfterOneRestoreReadsNoStreamOfAnother(t *testing.T) {
	checkIteratorOfAnotherRestore(t, true, "ExpiredIteratorException")
	checkIteratorOfAnotherRestore(t, false, "TrimmedDataAccessException")
}

// Without the first restore's record, both have about equal store times, so the iterator's age does not expire it.
func checkIteratorOfAnotherRestore(t *testing.T, keepsRecord bool, expectedError string) {
	synctest.Test(t, func(t *testing.T) {
		source := startSystem(t, backup.Options{})
		source.waitForHealth(noProblems)
		selection := restore.Selection{Source: source.getStatus().Source}
		restoreAndReadNewStream := func() (target *system, iterator document) {
			target = source.startRestoredSystem(selection)
			target.createTable("accounts")
			target.putItems("accounts", 1, "a")
			_, iterator = target.readStream(target.call("DescribeTable", `{"TableName":"accounts"}`).get("Table.LatestStreamArn"), "")
			return target, iterator
		}
		first, iterator := restoreAndReadNewStream()
		first.killAPINode()
		if !keepsRecord {
			for name := range readFiles(t, source.location, "restores/") {
				requireNoError(t, source.location.Delete(t.Context(), name))
			}
		}
		time.Sleep(time.Minute)
		second, _ := restoreAndReadNewStream()
		second.requireRefusal(expectedError, "GetRecords", `{"ShardIterator":%q}`, iterator)
	})
}
