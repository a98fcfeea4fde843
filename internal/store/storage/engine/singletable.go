package engine

import (
	"errors"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// SetSingleTableFlushes makes later flushes write one table, which is costly to compact but succeeds beside damage.
//
// Pebble reads an existing table only if it encloses an ingested one, and fails the ingestion
// at an unreadable block. No table encloses one that ends with stateKey, the highest key.
func (db *DB) SetSingleTableFlushes(isEnabled bool) { db.flushesSingleTable.Store(isEnabled) }

func (db *DB) flushSingleTable(base *Snapshot, source Layer, state []byte) error {
	keys := kv.Range{Begin: getLowerBound(nil), End: kv.MaxKey}
	w := &layerWriter{db: db, source: source, base: base, keys: keys, tables: newTableWriter(db, keys, source.cleared, new([][]byte))}
	w.runs, w.tables.hasUnlimitedSize = runWriter{db: db, sink: w}, true
	if err := w.tables.ensureFile(); err != nil {
		return err
	}
	err := errors.Join(w.writeRows(keys), w.runs.endRun())
	if err == nil {
		err = db.addFlushRecord(source, append(w.runFiles, flushedFile{w.tables.paths[0], keys}))
	}
	if err == nil {
		err = db.addOwnKeys(w.tables.file, state)
	}
	if err := errors.Join(err, w.tables.endFile(keys.End)); err != nil {
		return err
	}
	clear(db.extents.editedEnds) // the table has them
	return db.ingestTables(w.tables.paths, w.hasRuns, nil, source.excised)
}
