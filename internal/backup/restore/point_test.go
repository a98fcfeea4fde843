package restore_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/restore"
	"github.com/beacon-ledger/lamina/internal/blob"
)

func TestWindowOmitsAPartlyDeletedSnapshot(t *testing.T) {
	ctx, location := t.Context(), blob.NewDirectory(vfs.NewMem(), "/backup")
	chain := archive.Chain{ID: "chain", FirstTime: 10, LatestTime: 30}
	if err := archive.WriteCheckpoint(ctx, location, chain); err != nil {
		t.Fatal(err)
	}
	var fileNames []string
	for _, snapshot := range []archive.Snapshot{{Time: 10, Begin: 1}, {Time: 20, Begin: 2}} {
		writer := archive.NewWriter(location, archive.GetRangePrefix(chain.ID, snapshot.Begin))
		writer.AddRow([]byte("key"), []byte("value"))
		files, err := writer.Flush(ctx)
		if err := errors.Join(err, archive.WriteSnapshot(ctx, location, chain.ID, snapshot, files)); err != nil {
			t.Fatal(err)
		}
		fileNames = append(fileNames, files[0].Name)
	}
	checkEarliestTime := func(expected archive.Second) {
		t.Helper()
		if windows, err := restore.ListWindows(ctx, location); err != nil || len(windows) != 1 || windows[0].EarliestTime != expected {
			t.Errorf("ListWindows returned %v, %v; expected one window from %v", windows, err, expected)
		}
	}
	checkEarliestTime(10)
	// The newest snapshot never expires, so it stays listed, and restoring it reports the damage.
	for _, name := range fileNames {
		if err := location.Delete(ctx, name); err != nil {
			t.Fatal(err)
		}
		checkEarliestTime(20)
	}
}
