package engine

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
)

var stagedRow = kv.Set([]byte("key"), []byte("staged"))

func encodeStagedRow() []byte { return newIngestion(allKeys, []kv.Mutation{stagedRow}).GetFile() }

func (db *testDB) newStagedLayer() Layer {
	var buffer Buffer
	staged := db.NewStagedRows()
	requireNoError(db.t, staged.AddFile(allKeys, encodeStagedRow(), &localTransfer{}))
	buffer.ExciseSpan(allKeys, staged)
	return buffer.NewLayer(0, nil)
}

func (db *testDB) expectNoStagedFile() {
	db.t.Helper()
	if paths := listFiles(db.t, db.config.FS, testDirectory, stagedTablePrefix); len(paths) > 0 {
		db.t.Errorf("the staged files %q remain", paths)
	}
}

func TestStagedRowsAreReadableUntilTheirFlushRemovesThem(t *testing.T) {
	db := openTestDB(t, vfs.NewMem())
	rows := Rows{Layers: [layerCount]Layer{db.newStagedLayer()}, Base: db.AcquireSnapshot()}
	defer rows.Base.Release()
	expectError := func(expected error) {
		t.Helper()
		if isFound, err := rows.ReadValue(stagedRow.Key, func([]byte) {}); !errors.Is(err, expected) || isFound != (expected == nil) {
			t.Errorf("isFound=%t with error %v, expected error %v", isFound, err, expected)
		}
	}
	expectError(nil)
	db.NewNonblockingReader().Run(func() { expectError(errNeedsBlockingRead) })
	requireNoError(t, db.Flush(rows.Layers[0], []byte("state")))
	expectError(ErrReplaced)
	db.expectRows(allKeys, model{}.apply(stagedRow))
	db.expectNoStagedFile()
}

func TestCorruptStagedFileReplacesNoRow(t *testing.T) {
	fs, oldRow := vfs.NewMem(), kv.Set(stagedRow.Key, []byte("old"))
	db := openTestDB(t, fs)
	db.flushMutations(oldRow)
	layer := db.newStagedLayer()
	file, err := fs.OpenReadWrite(layer.files[0].staged.path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.WriteAt([]byte("corrupt"), 0)
	requireNoError(t, errors.Join(err, file.Close()))
	if err := db.Flush(layer, []byte("state")); err == nil || IsDamage(err) {
		t.Errorf("the flush returned %v, expected an error that is no damage of the directory", err)
	}
	db.close()
	db = openTestDB(t, fs)
	db.expectRows(allKeys, model{}.apply(oldRow))
	db.expectNoStagedFile()
}

func TestCorruptPageIsNotStaged(t *testing.T) {
	db, content := openTestDB(t, vfs.NewMem()), encodeStagedRow()
	content[0] ^= 1
	staged := db.NewStagedRows()
	err := staged.AddFile(allKeys, content, &localTransfer{})
	if !errors.Is(err, ErrInvalidCopy) || len(staged.files) > 0 {
		t.Errorf("error %v and %d files, expected ErrInvalidCopy and none", err, len(staged.files))
	}
	db.expectNoStagedFile()
}

type nearlyFullFS struct{ vfs.FS }

func (nearlyFullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 3 * uint64(len(encodeStagedRow())), TotalBytes: 1 << 30}, nil
}

func TestStagedRowsLeaveSpaceForTheirFlush(t *testing.T) {
	staged := openTestDB(t, nearlyFullFS{vfs.NewMem()}).NewStagedRows()
	for index, expected := range []error{nil, errNoStagingSpace} {
		err := staged.AddFile(kv.PrefixRange([]byte{byte(index)}), encodeStagedRow(), &localTransfer{})
		if !errors.Is(err, expected) {
			t.Errorf("file %d: error %v, expected %v", index, err, expected)
		}
	}
}
