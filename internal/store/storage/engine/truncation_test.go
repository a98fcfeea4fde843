package engine

import (
	"log/slog"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTableThatIsTruncatedWhileOpenIsDamage(t *testing.T) {
	db := &testDB{t: t}
	var err error
	db.DB, err = Open(t.Context(), Config{
		FS: vfs.Default, Directory: t.TempDir(), Sizes: NewSizes(1<<20, 0), Logger: slog.New(slog.DiscardHandler),
		OnFailure: func(err error) { t.Error(err) }, OnReadFailure: func(path string) { db.failedPaths.Store(path, true) },
	})
	requireNoError(t, err)
	defer db.close()
	sets := newSets('i', 0, 0, 2000)
	db.flushMutations(sets...)
	file := db.ListFiles()[0]
	db.hasKey(sets[0].Key) // opens the table
	requireNoError(t, os.Truncate(file.Path, file.Bytes/2))
	_, err = db.scanLatest(allKeys)
	if _, isReported := db.failedPaths.Load(file.Path); err == nil || !isReported {
		t.Fatalf("the scan returned error %v and reported the file: %t; expected both", err, isReported)
	}
	for _, span := range db.locateDamage(file.Path) {
		requireNoError(t, db.exciseSpan(span, sets...))
	}
	db.expectRows(allKeys, model{}.apply(sets...))
}
