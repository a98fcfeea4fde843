package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/writebuffer"
)

// flushParts divides the keys so that a flush takes about as long for each. The append sequences are all in the first.
var flushParts = [2]kv.Range{{End: []byte{kv.AppendClass + 1}}, {Begin: []byte{kv.AppendClass + 1}, End: kv.MaxKey}}

// Flush makes source and state durable. After an error a restart finds both or
// neither, and every later change fails.
//
// A flush takes one core, so that it delays little else. Once the context of Open has
// ended it takes two, because a node that stops is unavailable until its last flush ends.
func (db *DB) Flush(source Layer, state []byte) error {
	return db.runChange(func() error {
		base := db.AcquireSnapshot()
		defer base.Release()
		for _, span := range source.Cleared {
			db.extents.clearSpan(span)
		}
		first, second := newLayerWriter(base, source, 0), newLayerWriter(base, source, 1)
		var firstErr error
		firstDone := make(chan struct{})
		go func() {
			defer close(firstDone)
			firstErr = first.writePart()
		}()
		select {
		case <-firstDone:
		case <-db.disk.ctx.Done():
		}
		secondErr := second.writePart()
		<-firstDone
		if err := errors.Join(firstErr, secondErr); err != nil {
			return err
		}
		return db.ingestTables(slices.Concat(first.tables.paths, second.tables.paths), first.hasRuns, state, kv.Range{})
	})
}

// runChange runs change while no other is in progress, and installs its result as a snapshot.
func (db *DB) runChange(change func() error) error {
	db.changeLock <- struct{}{}
	defer func() { <-db.changeLock }()
	if db.changeError == nil {
		db.changeError = cmp.Or(change(), db.disk.getAbandonCause())
	}
	if db.changeError != nil {
		return db.changeError
	}
	db.installSnapshot(db.extents.finishEdits())
	db.updateFilters()
	db.RefreshStats()
	return nil
}

// ingestTables is the commit point of a change. In one step it removes the rows of excised,
// and adds the tables at paths, the edits of the extents, and state unless that is nil.
func (db *DB) ingestTables(paths []string, hasRuns bool, state []byte, excised kv.Range) error {
	if hasRuns {
		if err := db.syncRunDirectory(); err != nil {
			return err
		}
	}
	if state != nil || len(db.extents.editedEnds) > 0 {
		path := db.newStagedPath()
		if err := db.writeOwnKeys(path, state); err != nil {
			return err
		}
		paths = append(paths, path)
	}
	if excised.IsEmpty() {
		return db.tree.Ingest(context.Background(), paths)
	}
	db.snapshots.markReplaced(excised)
	span := pebble.KeyRange{Start: getLowerBound(excised.Begin), End: excised.End}
	if len(paths) == 0 {
		return db.tree.Excise(context.Background(), span)
	}
	_, err := db.tree.IngestAndExcise(context.Background(), paths, nil, nil, span)
	return err
}

// getLowerBound replaces the empty key, which no row has, and which Pebble takes for nil.
func getLowerBound(key []byte) []byte {
	if len(key) == 0 {
		return kv.KeyAfter(nil)
	}
	return key
}

// writeOwnKeys gives the engine's keys their own table, so that they widen no table of rows.
func (db *DB) writeOwnKeys(path string, state []byte) error {
	file, err := db.createFile(path)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(file, db.tableOptions)
	if state == nil {
		return errors.Join(db.extents.writeEdits(writer), writer.Close())
	}
	return errors.Join(
		writer.Set([]byte(formatKey), []byte(strconv.Itoa(FormatVersion))),
		db.extents.writeEdits(writer),
		writer.Set([]byte(stateKey), state),
		writer.Close(),
	)
}

// layerWriter divides the writes of a layer to keys between tables and run files.
type layerWriter struct {
	db     *DB
	source Layer
	keys   kv.Range
	// base is the state before the flush.
	base   *Snapshot
	tables *tableWriter
	runs   runWriter
	// sequence is that of the last row that had one. Its keys from tail on are in neither Pebble nor an extent.
	sequence, tail []byte
	runNumber      uint64
	hasRuns        bool
}

func newLayerWriter(base *Snapshot, source Layer, partIndex int) *layerWriter {
	db := base.db
	w := &layerWriter{db: db, source: source, base: base, keys: flushParts[partIndex]}
	w.tables = newTableWriter(db, w.keys, source.Cleared, &db.fileBoundaries[partIndex])
	w.runs = runWriter{db: db, sink: w}
	return w
}

func (w *layerWriter) writePart() error {
	return errors.Join(w.writeRows(), w.runs.endRun(), w.tables.finish())
}

func (w *layerWriter) writeRows() error {
	for cursor := w.source.NewCursor(w.keys, false); cursor.IsValid; cursor.Advance() {
		if err := w.writeRow(cursor.Write); err != nil {
			return err
		}
	}
	return nil
}

func (w *layerWriter) writeRow(row writebuffer.Write) error {
	sequence := getSequence(row.Key)
	if sequence != nil && !bytes.Equal(sequence, w.sequence) {
		w.sequence, w.tail = sequence, w.base.findTail(kv.PrefixRange(sequence))
	}
	isAppended := sequence != nil && bytes.Compare(row.Key, w.tail) >= 0
	switch {
	case row.IsClear && (isAppended || w.source.Cleared.ContainsKey(row.Key)):
		return nil
	case isAppended:
		return w.runs.addRow(row.Key, row.Value)
	}
	if err := w.runs.endRun(); err != nil {
		return err
	}
	if !row.IsClear {
		return w.addTreeRow(row.Key, row.Value)
	}
	if sequence != nil {
		w.db.extents.clearSpan(kv.Range{Begin: row.Key, End: kv.KeyAfter(row.Key)})
	}
	return w.tables.addWrite(row)
}

func (w *layerWriter) addTreeRow(key, value []byte) error {
	if filter := w.db.filters.maintained.findFilter(key); filter != nil {
		filter.addKey(key)
	}
	return w.tables.addWrite(writebuffer.Write{Key: key, Value: value})
}

func (w *layerWriter) createRun() (objstorage.Writable, error) {
	w.runNumber, w.hasRuns = w.db.lastFileNumber.Add(1), true
	return w.db.createFile(w.db.getRunPath(w.runNumber))
}

func (w *layerWriter) finishRun(keys kv.Range, size int64) {
	w.db.extents.addExtent(extent{keys, w.runNumber, size})
	w.db.flushedRunBytes.Add(size)
}

// findTail returns a key of sequence from which on s has no row or extent in it. If
// Pebble is unreadable there, that is sequence.End, so no row counts as appended.
func (s *Snapshot) findTail(sequence kv.Range) []byte {
	unused := sequence
	if last, isFound := s.extents.findLast(sequence); isFound {
		unused.Begin = last.End
	}
	iterator, err := s.tree.NewIter(&pebble.IterOptions{LowerBound: unused.Begin, UpperBound: unused.End})
	if err != nil {
		return sequence.End
	}
	if iterator.Last() {
		unused.Begin = kv.KeyAfter(iterator.Key())
	}
	if iterator.Close() != nil {
		return sequence.End
	}
	return unused.Begin
}
