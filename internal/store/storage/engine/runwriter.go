package engine

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// getSequence returns the name of the append sequence of key, or nil if it is in none.
func getSequence(key []byte) []byte {
	if len(key) < kv.AppendPrefixSize || key[0] != kv.AppendClass {
		return nil
	}
	return key[:kv.AppendPrefixSize]
}

// overlapsSequences reports whether span may hold a key of an append sequence.
func overlapsSequences(span kv.Range) bool {
	return len(span.End) > 0 && span.End[0] >= kv.AppendClass && (len(span.Begin) == 0 || span.Begin[0] <= kv.AppendClass)
}

// runSink receives the output of a runWriter.
type runSink interface {
	// addTreeRow takes a row of a run that is too short for a file.
	addTreeRow(key, value []byte) error
	createRun() (objstorage.Writable, error)
	// finishRun describes the file of the last createRun, which is finished.
	finishRun(keys kv.Range, size int64)
}

// runWriter divides rows of append sequences into runs, which are consecutive rows of one sequence.
type runWriter struct {
	db   *DB
	sink runSink
	// firstKey is nil between runs.
	firstKey, lastKey []byte
	// pending holds a run until it has Sizes.MinRunBytes, after which writer is set.
	pending      []kv.Row
	pendingBytes int
	writer       *sstable.Writer
}

// addRow takes rows in key order, and retains neither slice.
func (w *runWriter) addRow(key, value []byte) error {
	if w.firstKey != nil && (!bytes.Equal(getSequence(key), getSequence(w.firstKey)) || w.isFileFull()) {
		if err := w.endRun(); err != nil {
			return err
		}
	}
	if w.firstKey == nil {
		w.firstKey = bytes.Clone(key)
	}
	w.lastKey = append(w.lastKey[:0], key...)
	if w.writer != nil {
		return w.writer.Set(key, value)
	}
	w.pending = append(w.pending, kv.Row{Key: bytes.Clone(key), Value: bytes.Clone(value)})
	w.pendingBytes += len(key) + len(value)
	if w.pendingBytes < w.db.config.Sizes.MinRunBytes {
		return nil
	}
	file, err := w.sink.createRun()
	if err != nil {
		return err
	}
	w.writer = sstable.NewWriter(file, w.db.runOptions)
	return w.drainPending(w.writer.Set)
}

func (w *runWriter) isFileFull() bool {
	return w.writer != nil && w.writer.Raw().EstimatedSize() >= uint64(w.db.config.Sizes.MaxFileBytes)
}

func (w *runWriter) drainPending(addRow func(key, value []byte) error) error {
	rows := w.pending
	w.pending, w.pendingBytes = rows[:0], 0
	for _, row := range rows {
		if err := addRow(row.Key, row.Value); err != nil {
			return err
		}
	}
	return nil
}

// endRun passes the run in progress, if any, to the sink. It also releases the file after an error.
func (w *runWriter) endRun() error {
	if w.firstKey == nil {
		return nil
	}
	writer, keys := w.writer, kv.Range{Begin: w.firstKey, End: kv.KeyAfter(w.lastKey)}
	w.writer, w.firstKey = nil, nil
	if writer == nil {
		return w.drainPending(w.sink.addTreeRow)
	}
	if err := writer.Close(); err != nil {
		return err
	}
	metadata, err := writer.Metadata()
	if err == nil {
		w.sink.finishRun(keys, int64(metadata.Size))
	}
	return err
}
