package engine

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/platform/durable"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// newUnlistedFlush returns a fixture whose content lacks the record of the last flush, and whose rows
// are those before it. statePath is the table with that flush's state. The deletion of the staged
// tables is durable only if syncsDirectory is true.
func newUnlistedFlush(t *testing.T, lastState string, syncsDirectory bool) (f *manifestFixture, statePath string) {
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
	if syncsDirectory {
		requireNoError(t, db.syncDirectory(""))
	}
	db.close()
	return f, slices.Max(listFiles(t, f.disk, testDirectory, tableSuffix))
}

// Releases 0.1.0 and 0.2.0 store no watermark.
func TestTruncatedManifestIsDamageWithoutAWatermark(t *testing.T) {
	f, _ := newUnlistedFlush(t, "later state", true)
	disk := f.cloneDisk(f.content, testWatermarkPath)
	f.expectDamage("first start", disk)
	f.expectDamage("second start", disk)
}

func TestInterruptedFlushOpensWithoutAWatermark(t *testing.T) {
	f, statePath := newUnlistedFlush(t, "later state", true)
	disk := f.cloneDisk(f.content, testWatermarkPath)
	requireNoError(t, disk.Link(statePath, testDirectory+"/"+stagedTablePrefix+"1"+tableSuffix))
	requireNoError(t, durable.WriteFile(disk, testDirectory+"/"+stagedTablePrefix+"2"+tableSuffix, nil))
	openTestDB(t, disk).expectRows(allKeys, f.rows)
}

// The output of an interrupted compaction is unlisted too, but has no later state.
func TestUnlistedTablesOfACompactionOpenWithoutAWatermark(t *testing.T) {
	f, _ := newUnlistedFlush(t, "state", true)
	disk := f.cloneDisk(f.content, testWatermarkPath)
	requireNoError(t, durable.WriteFile(disk, testDirectory+"/000007"+tableSuffix, make([]byte, 4096)))
	openTestDB(t, disk).expectRows(allKeys, f.rows)
}

// The power loss restores the staged tables, so the files equal those of an interrupted flush.
func TestManifestWithoutItsLastRecordIsDamageAfterAPowerLoss(t *testing.T) {
	f, _ := newUnlistedFlush(t, "later state", false)
	db, err := tryOpenTestDB(t, f.cloneDisk(f.content, testWatermarkPath), newTestSizes())
	if err == nil {
		db.expectRows(allKeys, f.rows)
	} else if !IsDamage(err) {
		t.Fatal(err)
	}
	laminatest.LogExpectedFailure(t, err == nil, "Open returned no error and lacks the rows of a completed flush, expected damage")
}

// An open of 0.2.0 deletes the staged table first. If it is killed then, the files equal those of a truncated manifest.
func TestInterruptedFlushOpensAfterAnInterruptedOpen(t *testing.T) {
	f, statePath := newUnlistedFlush(t, "later state", true)
	disk := f.cloneDisk(f.content, testWatermarkPath)
	db, err := tryOpenTestDB(t, disk, newTestSizes())
	if err != nil {
		if !IsDamage(err) || !strings.Contains(err.Error(), disk.PathBase(statePath)) {
			t.Fatalf("error %v, expected none, or damage that names %s", err, statePath)
		}
		requireNoError(t, disk.Remove(statePath))
		db = openTestDB(t, disk)
	}
	db.expectRows(allKeys, f.rows)
	laminatest.LogExpectedFailure(t, err != nil, "Open reported damage until the unlisted table was deleted, expected no error")
}
