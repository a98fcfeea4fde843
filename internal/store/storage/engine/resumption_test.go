package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
)

func TestCompactionsResumeAfterACorruptTableIsExcised(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		db := openTestDB(t, disk)
		sets := newSets('i', 0, 0, 50)
		db.flushMutations(sets...)
		corruptFile(t, disk, listFiles(t, disk, testDirectory, tableSuffix)[0], 3000)
		for range maxOverlapDepth + 1 {
			db.flushMutations(sets...)
			time.Sleep(readRetryDelay)
		}
		if db.RefreshStats(); db.GetBacklogPercent() < 100 {
			t.Fatalf("the backlog is %d%% with a corrupt table, expected at least 100%%", db.GetBacklogPercent())
		}
		requireNoError(t, db.exciseSpan(kv.Range{Begin: sets[0].Key, End: sets[45].Key}, sets[:45]...))
		for range 15 {
			db.RefreshStats()
			time.Sleep(time.Second)
		}
		if stats := db.RefreshStats(); db.compactions.isLevel0Deep(&stats) {
			t.Errorf("level 0 is %d tables deep after the repair", stats.overlapDepth)
		}
		db.expectRows(allKeys, model{}.apply(sets...))
	})
}
