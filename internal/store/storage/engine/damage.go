package engine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/wait"
)

// damageSearchInterval limits the scans of corrupt files, which every failed read requests.
const damageSearchInterval = 250 * time.Millisecond

// DamageError is corruption of a file that affects only the keys in Span. Span
// reaches beyond kv.MaxKey if it has the engine's own keys, without which no row is usable.
type DamageError struct {
	Path string
	Span kv.Range
}

// Error shows only a prefix of each key, which is too short to hold item data.
func (e *DamageError) Error() string {
	return fmt.Sprintf("file %s is corrupt or missing between key prefixes %.6x and %.6x", e.Path, e.Span.Begin, e.Span.End)
}

// Unwrap makes IsDamage true.
func (e *DamageError) Unwrap() error { return pebble.ErrCorruption }

// IsConfined reports whether dropping Span leaves an intact database.
func (e *DamageError) IsConfined() bool { return bytes.Compare(e.Span.End, kv.MaxKey) <= 0 }

// IsDamage reports whether err proves that files are corrupt, truncated or missing.
// A failed system call proves nothing, even if Pebble reports its result as corruption.
func IsDamage(err error) bool {
	if code, isSystemError := errors.AsType[syscall.Errno](err); isSystemError && code != syscall.ENOENT {
		return false
	}
	return pebble.IsCorruptionError(err) || isMissingFile(err) || strings.Contains(err.Error(), "object size mismatch")
}

// queueCorruption may drop info, because reads and compactions meet the corruption again.
func (db *DB) queueCorruption(info pebble.DataCorruptionInfo) {
	if !IsDamage(info.Details) {
		db.config.OnFailure(info.Details)
		return
	}
	select {
	case db.corruptions <- info:
	default:
	}
}

// reportCorruptions runs until Close.
func (db *DB) reportCorruptions() {
	for {
		select {
		case info := <-db.corruptions:
			bounds := kv.Range{Begin: info.Bounds.Start, End: info.Bounds.End.Key}
			if info.Bounds.End.IsUpperBoundFor(bytes.Compare, bounds.End) {
				bounds.End = kv.KeyAfter(bounds.End)
			}
			switch damage := db.locateDamage(info.Path, bounds); {
			case damage == nil:
			case damage.IsConfined():
				db.config.OnDamage(damage)
			default:
				db.config.OnFailure(damage)
			}
			wait.Sleep(db.background, damageSearchInterval)
		case <-db.background.Done():
			return
		}
	}
}

// locateDamage narrows the bounds of a corrupt table to the keys around its unreadable
// blocks. A table of level 0 has keys of many ranges, and a block those of one or two.
// The span includes a readable key at each end, so that its excise reads no other block.
// The result is nil if those keys of the table are obsolete.
func (db *DB) locateDamage(path string, bounds kv.Range) *DamageError {
	damage := &DamageError{Path: path, Span: bounds}
	if key := db.findLastReadableKey(path, bounds, false); key != nil {
		damage.Span.Begin = key
	}
	if key := db.findLastReadableKey(path, bounds, true); key != nil {
		damage.Span.End = kv.KeyAfter(key)
	}
	if damage.Span.IsEmpty() { // the two scans have met different errors
		damage.Span = bounds
	}
	files, err := db.ListFiles()
	isAffected := func(file File) bool { return file.Path == path && !file.Span.Intersect(damage.Span).IsEmpty() }
	if err == nil && !slices.ContainsFunc(files, isAffected) {
		return nil
	}
	return damage
}

// findLastReadableKey returns the key at which corruption ends a scan of a table, or nil.
func (db *DB) findLastReadableKey(path string, bounds kv.Range, isReverse bool) (key []byte) {
	cursor, err := db.openTableCursor(path, bounds, isReverse)
	if err != nil {
		return nil
	}
	for cursor.readRow() {
		key = append(key[:0], cursor.Key...)
	}
	if err := cursor.close(); err == nil || !IsDamage(err) {
		return nil
	}
	return key
}

// File is the part of a table or run file that holds live keys. Several may share a Path.
type File struct {
	Path string
	Span kv.Range
	// Bytes estimates the size of that part.
	Bytes int64
}

// ListFiles returns the current files, for VerifyFile.
func (db *DB) ListFiles() ([]File, error) {
	levels, err := db.tree.SSTables()
	var files []File
	for _, table := range slices.Concat(levels...) {
		span := kv.Range{Begin: table.Smallest.UserKey, End: table.Largest.UserKey}
		if !table.Largest.IsExclusiveSentinel() {
			span.End = kv.KeyAfter(span.End)
		}
		files = append(files, File{db.fs.PathJoin(db.config.Directory, table.BackingSSTNum.String()+tableSuffix), span, int64(table.Size)})
	}
	snapshot := db.AcquireSnapshot()
	defer snapshot.Release()
	for e := range snapshot.extents.iterateOverlapping(kv.Range{End: kv.MaxKey}) {
		files = append(files, File{db.getRunPath(e.fileNumber), e.Range, e.size})
	}
	return files, err
}

// VerifyFile reads the blocks of file, without the block cache, and returns a *DamageError
// if a checksum is wrong. It returns nil if the file has become obsolete since ListFiles.
func (db *DB) VerifyFile(file File) error {
	reader, err := db.openTable(file.Path)
	if err == nil {
		err = errors.Join(reader.ValidateBlockChecksums(), reader.Close())
	}
	if err == nil || !IsDamage(err) {
		return err
	}
	// The whole file is searched, since it keeps a corrupt block whose keys were dropped.
	if damage := db.locateDamage(file.Path, kv.Range{Begin: getLowerBound(nil), End: []byte{0xFF}}); damage != nil {
		damage.Span = damage.Span.Intersect(file.Span)
		if !damage.Span.IsEmpty() {
			return damage
		}
	}
	return nil
}
