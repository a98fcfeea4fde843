package engine

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const rowsPerFlush = 100

// appendToSequences flushes flushCount times rowsPerFlush rows to each of two sequences.
func (db *testDB) appendToSequences(flushCount int) model {
	expected := model{}
	for i := range flushCount {
		begin, end := i*rowsPerFlush, (i+1)*rowsPerFlush
		mutations := slices.Concat(newSets(kv.AppendClass, 1, begin, end), newSets(kv.AppendClass, 2, begin, end))
		db.flushMutations(mutations...)
		expected.apply(mutations...)
	}
	return expected
}

func TestAppendedRowsAreWrittenOnceAndDeletedByTheirTrim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := openTestDB(t, vfs.NewMem())
		expected := db.appendToSequences(40)
		synctest.Wait()
		if stats := db.RefreshStats(); len(db.listRuns()) != 80 || stats.CompactedBytes > stats.RunBytes/10 {
			t.Fatalf("%d run files and %+v, expected 80 and almost no compaction", len(db.listRuns()), stats)
		}
		beforeTrim := db.AcquireSnapshot()
		marker := getKey(kv.AppendClass, 1, 30*rowsPerFlush+5)
		trim := slices.Concat(
			[]kv.Mutation{kv.ClearRange(kv.Range{Begin: getKey(kv.AppendClass, 1, 0), End: marker}), kv.Set(marker, nil)},
			newSets(kv.AppendClass, 1, 40*rowsPerFlush, 41*rowsPerFlush))
		db.flushMutations(trim...)
		synctest.Wait()
		if len(db.listRuns()) != 81 {
			t.Errorf("%d run files while a snapshot from before the trim is open, expected 81", len(db.listRuns()))
		}
		beforeTrim.Release()
		synctest.Wait()
		if len(db.listRuns()) != 51 {
			t.Errorf("%d run files after the trim, expected 51", len(db.listRuns()))
		}
		db.expectRows(allKeys, expected.apply(trim...))
	})
}

func TestAppendsContinueRowsThatAreInTheTree(t *testing.T) {
	disk, sizes := vfs.NewMem(), newTestSizes()
	sizes.MinRunBytes = 1 << 30 // as format 3
	db, err := tryOpenTestDB(t, disk, sizes)
	requireNoError(t, err)
	expected := db.appendToSequences(2)
	db.close()
	db = openTestDB(t, disk)
	appended := newSets(kv.AppendClass, 1, 2*rowsPerFlush-10, 3*rowsPerFlush)
	db.flushMutations(appended...)
	db.expectRows(allKeys, expected.apply(appended...))
	if len(db.listRuns()) != 1 {
		t.Errorf("run files %q, expected 1", db.listRuns())
	}
}

func TestSizeAndSplitKeyCoverRunFiles(t *testing.T) {
	db := openTestDB(t, vfs.NewMem())
	db.appendToSequences(5)
	span := kv.PrefixRange(getSequence(getKey(kv.AppendClass, 2, 0)))
	size, err := db.EstimateSize(span)
	requireNoError(t, err)
	key := db.FindSplitKey(span, size)
	if middle := (kv.Range{Begin: getKey(kv.AppendClass, 2, 200), End: getKey(kv.AppendClass, 2, 300)}); size < 50_000 || size > 65_000 || !middle.Contains(key) {
		t.Errorf("size %d and split key %q, expected about 55,000 and row 250", size, key)
	}
}

func TestCopyLandsInRunFilesAndTheBottomLevel(t *testing.T) {
	source, db := openTestDB(t, vfs.NewMem()), openTestDB(t, vfs.NewMem())
	expected, items := source.appendToSequences(5), newSets('i', 0, 0, 1000)
	source.flushMutations(items...)
	db.flushMutations(newSets('i', 0, 500, 1500)...)
	db.flushMutations(newSets('i', 0, 0, 1500)...)
	pageCount := 0
	for remaining := allKeys; !remaining.IsEmpty(); pageCount++ {
		payload, end := source.encodeCopy(remaining, 30_000)
		requireNoError(t, db.ingestCopy(kv.Range{Begin: remaining.Begin, End: end}, payload))
		remaining.Begin = end
	}
	db.expectRows(allKeys, expected.apply(items...))
	if bottom := db.tree.Metrics().Levels[6]; pageCount < 6 || bottom.TablesSize < 100_000 || db.GetStats().RunBytes < 100_000 {
		t.Errorf("%d pages, %d bytes in the bottom level, %+v; expected at least 6 pages and 100 kB in each kind of file", pageCount, bottom.TablesSize, db.GetStats())
	}
}

func TestCorruptOrMissingRunFileCostsOnlyItsKeys(t *testing.T) {
	for name, damageFile := range map[string]func(*testing.T, vfs.FS, string){
		"corrupt": func(t *testing.T, fs vfs.FS, path string) { corruptFile(t, fs, path, 10) },
		"missing": func(t *testing.T, fs vfs.FS, path string) { requireNoError(t, fs.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			db := openTestDB(t, vfs.NewMem())
			expected := db.appendToSequences(5)
			damageFile(t, db.config.FS, db.listRuns()[4])
			damage := db.expectDamage(rowsPerFlush, expected)
			requireNoError(t, db.exciseSpan(damage))
			db.expectRows(allKeys, expected.apply(kv.ClearRange(damage)))
		})
	}
}
