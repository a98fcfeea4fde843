package engine

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// Pebble's exclusions have no effect on the clock of synctest, so this test uses the real one.
func TestCompactionsResumeAfterACorruptTableIsExcised(t *testing.T) {
	t.Parallel()
	waitUntil := func(description string, isReached func() bool) {
		for deadline := time.Now().Add(2 * time.Minute); !isReached(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("timeout waiting until %s", description)
			}
		}
	}
	disk := vfs.NewMem()
	db := openTestDB(t, disk)
	sets := newSets('i', 0, 0, 50)
	db.flushMutations(sets...)
	corruptFile(t, disk, listFiles(t, disk, testDirectory, tableSuffix)[0], 3000)
	for range maxOverlapDepth + 1 {
		db.flushMutations(sets...)
	}
	waitUntil("Pebble excludes the keys of a failed compaction", func() bool { return db.tree.Metrics().Compact.NumProblemSpans > 0 })
	db.RefreshStats()
	if db.GetBacklogPercent() < 100 {
		t.Fatalf("the backlog is %d%% with a corrupt table, expected at least 100%%", db.GetBacklogPercent())
	}
	requireNoError(t, db.exciseSpan(kv.Range{Begin: sets[0].Key, End: sets[45].Key}, sets[:45]...))
	waitUntil("level 0 is compacted", func() bool { return !db.compactions.isLevel0Deep(new(db.RefreshStats())) })
	db.expectRows(allKeys, model{}.apply(sets...))
}
