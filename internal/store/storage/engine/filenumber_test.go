package engine

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/platform/durable"
)

func TestErasedDatabaseReusesNoFileName(t *testing.T) {
	var earlierPaths []string
	for range 2 {
		db := openTestDB(t, vfs.NewMem())
		db.appendToSequences(2)
		paths := listFiles(t, db.config.FS, testDirectory+"/"+historyDirectory, "")
		for _, file := range db.ListFiles() {
			paths = append(paths, file.Path)
		}
		for _, path := range paths {
			if slices.Contains(earlierPaths, path) {
				t.Errorf("both databases have the file %s", path)
			}
		}
		earlierPaths = paths
	}
}

func TestRunFileWithOtherKeysIsDamage(t *testing.T) {
	for _, sourceIndex := range []int{0, 3, 4} { // earlier keys, another sequence, later keys
		db := openTestDB(t, vfs.NewMem())
		expected, paths := db.appendToSequences(3), db.listRuns()
		content, err := durable.ReadFile(db.config.FS, paths[sourceIndex])
		requireNoError(t, errors.Join(err, durable.WriteFile(db.config.FS, paths[2], content)))
		if rows, err := db.scanLatest(allKeys); err == nil || !IsDamage(err) {
			t.Fatalf("the scan returned %d of %d rows and error %v, expected damage", len(rows), len(expected), err)
		}
		_, isReported := db.failedPaths.Load(paths[2])
		if damaged := db.locateDamage(paths[2]); !isReported || len(damaged) != 1 || len(expected.scan(damaged[0], false)) != rowsPerFlush {
			t.Errorf("reported: %t, damaged keys %q; expected a report and the keys of one file", isReported, damaged)
		}
	}
}
