package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
)

// ownKeys holds the keys of the engine.
var ownKeys = kv.Range{Begin: kv.MaxKey, End: []byte{0xFF}}

// IsDamage reports whether err proves that files are corrupt, truncated or missing.
// A failed system call proves nothing, even if Pebble reports its result as corruption.
func IsDamage(err error) bool {
	if code, isSystemError := errors.AsType[syscall.Errno](err); isSystemError && code != syscall.ENOENT {
		return false
	}
	lacksFormatMarker := errors.Is(err, pebble.ErrDBNotPristine)
	return pebble.IsCorruptionError(err) || isMissingFile(err) || lacksFormatMarker || strings.Contains(err.Error(), "object size mismatch")
}

// isUnreadable reports whether err is a fault of one file, unlike a lack of descriptors. A bad sector is EIO.
func isUnreadable(err error) bool {
	return err != nil && (IsDamage(err) || errors.Is(err, syscall.EIO))
}

// File is the part of a table or run file that holds live keys. Several may share a Path.
type File struct {
	Path string
	Span kv.Range
	// Bytes estimates the size of that part.
	Bytes int64
	isRun bool
}

// ListFiles returns the current files.
func (db *DB) ListFiles() []File {
	var files []File
	for _, table := range slices.Concat(db.listTables()...) {
		files = append(files, File{db.fs.PathJoin(db.config.Directory, table.BackingSSTNum.String()+tableSuffix), getTableSpan(&table), int64(table.Size), false})
	}
	snapshot := db.AcquireSnapshot()
	defer snapshot.Release()
	for e := range snapshot.extents.iterateOverlapping(kv.Range{End: kv.MaxKey}) {
		files = append(files, File{db.getRunPath(e.fileNumber), e.Range, e.size, true})
	}
	return files
}

func getTableSpan(table *pebble.SSTableInfo) kv.Range {
	span := kv.Range{Begin: table.Smallest.UserKey, End: table.Largest.UserKey}
	if !table.Largest.IsExclusiveSentinel() {
		span.End = kv.KeyAfter(span.End)
	}
	return span
}

// VerifyFile reads all blocks of a file, without the block cache. It also fails for
// blocks and files that are obsolete, which LocateDamage ignores.
func (db *DB) VerifyFile(path string) error {
	reader, err := db.openTable(path)
	if err != nil {
		return err
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// LocateDamage returns the live keys of a file that are unreadable now. A table of level 0 has
// keys of many ranges, but a block only those of one or two. The result includes a readable key
// at each end, so that its excise reads no damaged block. It may reach beyond kv.MaxKey.
func (db *DB) LocateDamage(path string) (spanset.Set, error) {
	var damaged spanset.Set
	for _, file := range db.ListFiles() {
		if file.Path != path {
			continue
		}
		span, err := db.findUnreadableKeys(file)
		if err != nil && !isUnreadable(err) {
			return nil, err
		}
		damaged = damaged.AddRanges([]kv.Range{span})
	}
	if len(damaged.GetOverlapping(ownKeys)) > 0 { // a flush writes all of them again
		damaged = damaged.AddRanges([]kv.Range{ownKeys})
	}
	return damaged, nil
}

// findUnreadableKeys returns them with the error of their read.
func (db *DB) findUnreadableKeys(file File) (kv.Range, error) {
	if err := db.readMetadata(file); err != nil {
		return file.Span, err
	}
	// A scan can read one block beyond file.Span, so one direction may fail alone.
	lowerKey, forwardError := db.scanFile(file, false)
	upperKey, reverseError := db.scanFile(file, true)
	err := cmp.Or(forwardError, reverseError)
	if !isUnreadable(err) {
		return kv.Range{}, err
	}
	span := file.Span
	if lowerKey != nil && upperKey != nil && bytes.Compare(lowerKey, upperKey) > 0 {
		return span, err // the errors come and go
	}
	if lowerKey != nil {
		span.Begin = lowerKey
	}
	if upperKey != nil {
		span.End = kv.KeyAfter(upperKey)
	}
	return span, err
}

// readMetadata reads the blocks that a scan does not: the properties, the range clears and the filter.
func (db *DB) readMetadata(file File) error {
	reader, err := db.openFile(file)
	if err != nil {
		return err
	}
	defer reader.Close()
	if _, err := reader.ReadPropertiesBlock(context.Background(), nil); err != nil {
		return err
	}
	clears, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil {
		return err
	}
	if clears != nil {
		clears.Close()
	}
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	iterator.SeekPrefixGE(ownKeys.End, ownKeys.End, 0)
	return errors.Join(iterator.Error(), iterator.Close())
}

func (db *DB) openFile(file File) (*sstable.Reader, error) {
	if file.isRun {
		return db.openRun(file.Path, file.Span)
	}
	return db.openTable(file.Path)
}

// scanFile returns the last key that it could read before an error, or nil.
func (db *DB) scanFile(file File, isReverse bool) (lastKey []byte, err error) {
	cursor, err := db.openTableCursor(file.Path, file.Span, isReverse)
	if err != nil {
		return nil, err
	}
	for cursor.readRow() {
		lastKey = append(lastKey[:0], cursor.Key...)
	}
	if err := cursor.close(); err != nil {
		return lastKey, err
	}
	return nil, nil
}
