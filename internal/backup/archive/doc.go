// Package archive writes and reads the files of a backup. It knows keys and
// versions, but neither tables nor the running store.
//
// A chain is one run of the backup: snapshots, and a log from the first one on. A
// snapshot is copied page by page, each page at its own version. The log holds the
// resulting value of each write, never an operation on an earlier value, so
// replaying it from the snapshot's start over any mix of those pages gives the exact
// state at any later version. A View does that as a merge of sorted files.
//
//	checkpoints/CHAIN[.DEPTH-PERIOD]                 document: Checkpoint, rewritten as the log grows
//	clocks/CHAIN/record                              document: the Chain with the seconds that it excludes
//	restores/OWNER/TIME-VERSION-VERSION-CHAIN        empty: a RestoreRecord
//	snapshots/CHAIN/TIME-BEGIN-VERSION               document: the files of one complete Snapshot
//	ranges/CHAIN/BEGIN/RANDOM                        data: consecutive rows of that snapshot
//	logs/CHAIN/PERIOD/UNTIL-AFTER-SECOND-END-LEVEL   data: a LogFile
//
// Only those first two ever change, and no restore needs them: the other names say what
// can be restored. A log file's content follows from its name, and a reader links the
// files by their versions, so two writers of one chain can waste work but cannot corrupt it.
//
//	document = "lamina-backup" SP version SP XXH3 of the rest, in hexadecimal, LF JSON
//	data     = block* index footer
//	block    = Zstandard(entry*)
//	entry    = kind (1), [uvarint(second), if kind has the bit 0x80], bytes(key), bytes(value)
//	index    = bytes(file name), uvarint(block count), (uvarint(size), XXH3 (8), bytes(last key))*,
//	           (bytes(begin key), bytes(end key), uvarint(second))* of the range clears
//	footer   = index size (4), XXH3 of the index (8), version (1), "lamina-backup"
//
// bytes(x) is uvarint(length) and x. Fixed-width integers are big-endian. A second that is
// absent or 0 is the file's own. Version 1 stores no second, and its names end with BEGIN
// and SECOND. It is still read.
//
// A checkpoint's name changes every 34 minutes, because a bucket may limit the
// versions of a name. Readers find the current name through two files that
// rarely change.
//
// Up to release 0.3.0 the time followed the clocks backward. A second is
// restorable only if the clock has passed it once, which ExcludeAmbiguousTimes
// decides for those chains.
package archive

import (
	"errors"
	"fmt"

	"github.com/beacon-ledger/lamina/internal/blob"
)

// formatVersion is that of the data files, and of all names.
const formatVersion = 2

const magic = "lamina-backup"

// ErrDamaged means that a file of a backup is missing, truncated, corrupt or of an
// unknown format. Unlike a failure to reach the location, a retry does not help.
var ErrDamaged = errors.New("the backup is damaged")

// DamageError is the ErrDamaged of one file.
type DamageError struct {
	FileName string
	// Cause names the file and its location.
	Cause error
}

func (e *DamageError) Error() string { return ErrDamaged.Error() + ": " + e.Cause.Error() }

func (e *DamageError) Unwrap() []error { return []error{ErrDamaged, e.Cause} }

func newDamageError(location blob.Location, name, format string, arguments ...any) error {
	return &DamageError{name, fmt.Errorf("%s in %s: %s", name, location, fmt.Sprintf(format, arguments...))}
}

// markMissingAsDamage is for the errors of a file that must exist.
func markMissingAsDamage(name string, err error) error {
	if errors.Is(err, blob.ErrNotFound) {
		return &DamageError{name, err}
	}
	return err
}

func checkFormatVersion(location blob.Location, name string, version, maxVersion int) error {
	if version < 1 || version > maxVersion {
		return newDamageError(location, name, "format version %d is not a supported version, 1 to %d; it may be from a newer release", version, maxVersion)
	}
	return nil
}
