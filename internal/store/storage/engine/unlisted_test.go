package engine

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/durable"
)

// newUnlistedFlush returns a fixture whose content lacks the record of the last flush, and whose rows
// are those before it. statePath is the table with that flush's state.
func newUnlistedFlush(t *testing.T, lastState string) (f *manifestFixture, statePath string) {
	f = &manifestFixture{t: t, disk: vfs.NewCrashableMem()}
	db := openTestDB(t, f.disk)
	sets := newSets('i', 0, 0, 10)
	db.flushMutations(sets...)
	db.close()
	db = openTestDB(t, f.disk)
	description, err := pebble.Peek(testDirectory, f.disk)
	requireNoError(t, err)
	f.rows, f.path = model{}.apply(sets...), description.ManifestFilename
	f.content, err = durable.ReadFile(f.disk, f.path)
	requireNoError(t, err)
	requireNoError(t, db.Flush(newLayer(newSets('i', 0, 10, 20)...), []byte(lastState)))
	requireNoError(t, db.syncDirectory("")) // the deletion of the staged tables
	db.close()
	return f, slices.Max(listFiles(t, f.disk, testDirectory, tableSuffix))
}

// Releases 0.1.0 and 0.2.0 store no watermark.
func TestTruncatedManifestIsDamageWithoutAWatermark(t *testing.T) {
	f, _ := newUnlistedFlush(t, "later state")
	disk := f.cloneDisk(f.content, testWatermarkPath)
	f.expectDamage("first start", disk)
	f.expectDamage("second start", disk)
}

func TestInterruptedFlushOpensWithoutAWatermark(t *testing.T) {
	f, statePath := newUnlistedFlush(t, "later state")
	disk := f.cloneDisk(f.content, testWatermarkPath)
	requireNoError(t, disk.Link(statePath, testDirectory+"/"+stagedTablePrefix+"1"+tableSuffix))
	requireNoError(t, durable.WriteFile(disk, testDirectory+"/"+stagedTablePrefix+"2"+tableSuffix, nil))
	openTestDB(t, disk).expectRows(allKeys, f.rows)
}

// The output of an interrupted compaction is unlisted too, but has no later state.
func TestUnlistedTablesOfACompactionOpenWithoutAWatermark(t *testing.T) {
	f, _ := newUnlistedFlush(t, "state")
	disk := f.cloneDisk(f.content, testWatermarkPath)
	requireNoError(t, durable.WriteFile(disk, testDirectory+"/000007"+tableSuffix, make([]byte, 4096)))
	openTestDB(t, disk).expectRows(allKeys, f.rows)
}
