package engine

import (
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
)

// File numbers start at random values, so that no name recurs after an erasure or a crash.
// An older file that returns, as from a partial restore, then replaces no current one.

// generateFirstRunNumber returns a number of 18 digits, so that names sort by number.
func generateFirstRunNumber() uint64 { return 1e17 + rand.Uint64N(8e17) }

// generateFlushNumber returns a number above previous. The numbers last for 2^32 flushes.
func generateFlushNumber(previous uint64) uint64 { return previous + 1 + uint64(rand.Uint32()) }

// randomizeTableNumbers gives a new database a temporary file, which Pebble deletes and above whose number it continues.
func (db *DB) randomizeTableNumbers() error {
	description, err := pebble.Peek(db.config.Directory, db.config.FS)
	if err != nil || description.Exists {
		return err
	}
	return db.ensureFileExists(fmt.Sprintf("temporary.%d.dbtmp", 3e8+rand.Uint64N(6e8)))
}
