// Package archive writes and reads the files of a backup. It knows keys and
// versions, but neither tables nor the running store.
//
// A chain is an unbroken history: snapshots, and a log from the first one on. A
// snapshot is copied page by page, each page at its own version. The log holds the
// resulting value of each write, never an operation on an earlier value, so
// replaying it from the snapshot's start over any mix of those pages gives the exact
// state at any later version. A View does that as a merge of sorted files.
//
//	checkpoints/CHAIN                      document: Chain, rewritten as the log grows
//	snapshots/CHAIN/TIME-BEGIN             document: the files of one complete snapshot
//	ranges/CHAIN/BEGIN/RANDOM              data: consecutive rows of that snapshot
//	logs/CHAIN/PERIOD/UNTIL-AFTER-SECOND   data: the changes of the versions (AFTER, UNTIL]
//
// Only checkpoints are ever rewritten. A log file's content follows from its name,
// and a reader links the files by their versions, so two writers of one chain can
// waste work but cannot corrupt it.
//
//	document = "lamina-backup" SP version SP XXH3 of the rest, in hexadecimal, LF JSON
//	data     = block* index footer
//	block    = Zstandard(entry*)
//	entry    = kind (1), bytes(key), bytes(value)
//	index    = bytes(file name), uvarint(block count), (uvarint(size), XXH3 (8), bytes(last key))*,
//	           (bytes(begin key), bytes(end key))* of the range clears
//	footer   = index size (4), XXH3 of the index (8), version (1), "lamina-backup"
//
// bytes(x) is uvarint(length) and x. Fixed-width integers are big-endian.
package archive

import (
	"errors"
	"fmt"

	"github.com/beacon-ledger/lamina/internal/blob"
)

// formatVersion is that of documents, data files and their names.
const formatVersion = 1

const magic = "lamina-backup"

// ErrDamaged means that a file of a backup is missing, truncated, corrupt or of an
// unknown format. Unlike a failure to reach the location, a retry does not help.
var ErrDamaged = errors.New("the backup is damaged")

func newDamageError(location blob.Location, name, format string, arguments ...any) error {
	return fmt.Errorf("%w: %s in %s: %s", ErrDamaged, name, location, fmt.Sprintf(format, arguments...))
}

// markMissingAsDamage is for the errors of a file that must exist.
func markMissingAsDamage(err error) error {
	if errors.Is(err, blob.ErrNotFound) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

func checkFormatVersion(location blob.Location, name string, version int) error {
	if version != formatVersion {
		return newDamageError(location, name, "format version %d is not the supported version %d; it may be from a newer release", version, formatVersion)
	}
	return nil
}
