package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/writebuffer"
)

const (
	// flushFilePrefix marks the table files that Pebble has not ingested yet.
	flushFilePrefix = "flush-"
	// The size of a table file is estimated after each bytesPerSizeCheck of rows.
	bytesPerSizeCheck = 16 << 10
)

// layerWriter writes a layer to table files with disjoint key ranges.
type layerWriter struct {
	source  layer
	state   appliedState
	filters filterList
	cursor  writebuffer.Cursor
	// nextKey is the lower bound of the next file.
	nextKey []byte
	// boundaries holds the keys from nextKey on at which the last flush has asked to end files.
	boundaries, nextBoundaries [][]byte
}

// ingestLayer makes source and state durable. After an error, a restart finds both or neither.
func (e *engine) ingestLayer(source layer, state appliedState) error {
	// Pebble can take an empty start key for nil, and then drops the range tombstone.
	w := layerWriter{
		source: source, state: state, filters: e.filters.maintained, boundaries: e.fileBoundaries,
		cursor: source.NewCursor(kv.Range{End: kv.MaxKey}, false), nextKey: kv.KeyAfter(nil),
	}
	fs, options := e.options.FS, e.options.MakeWriterOptions(0, e.TableFormat())
	var paths []string
	for len(paths) == 0 || w.cursor.IsValid {
		path := fs.PathJoin(e.directory, fmt.Sprintf("%s%d.sst", flushFilePrefix, len(paths)))
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: e.options.BytesPerSync})
		writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
		if err := errors.Join(w.fillTable(writer, e.options.TargetFileSizes[0]), writer.Close()); err != nil {
			return err
		}
		paths = append(paths, path)
	}
	if len(paths) > 1 {
		e.fileBoundaries = w.nextBoundaries
	}
	return e.Ingest(context.Background(), paths)
}

// writeRows writes between a quarter of targetBytes and twice that, and ends at a
// boundary of the last flush if it can. Pebble compacts a file only with all older
// ones that overlap it, so unaligned files make it rewrite the base level more often.
func (w *layerWriter) writeRows(writer *sstable.Writer, targetBytes uint64) error {
	var middleKey []byte
	var size uint64
	for uncheckedBytes := 0; w.cursor.IsValid; w.cursor.Advance() {
		key := w.cursor.Key
		if uncheckedBytes >= bytesPerSizeCheck {
			if uncheckedBytes, size = 0, writer.Raw().EstimatedSize(); size >= targetBytes && middleKey == nil {
				middleKey = bytes.Clone(key)
			}
		}
		for ; len(w.boundaries) > 0 && bytes.Compare(w.boundaries[0], key) <= 0; w.boundaries = w.boundaries[1:] {
			if 4*size >= targetBytes {
				w.nextBoundaries = append(w.nextBoundaries, w.boundaries[0])
				return nil
			}
		}
		if size >= 2*targetBytes {
			w.nextBoundaries = append(w.nextBoundaries, middleKey, bytes.Clone(key))
			return nil
		}
		uncheckedBytes += len(key) + len(w.cursor.Value)
		if err := w.writeRow(writer, w.cursor.Write); err != nil {
			return err
		}
	}
	return nil
}

func (w *layerWriter) writeRow(writer *sstable.Writer, row writebuffer.Write) error {
	if !row.IsClear {
		if filter := w.filters.findFilter(row.Key); filter != nil {
			filter.addKey(row.Key)
		}
		return writer.Set(row.Key, row.Value)
	}
	if w.source.cleared.ContainsKey(row.Key) {
		return nil
	}
	return writer.Delete(row.Key)
}

// fillTable writes the next rows, and the range clears up to the row after them.
// The entries of an ingestion have one sequence number, so those clears hide only older rows.
func (w *layerWriter) fillTable(writer *sstable.Writer, targetBytes int64) error {
	cursor, err := &w.cursor, w.writeRows(writer, uint64(targetBytes))
	bounds := kv.Range{Begin: w.nextKey, End: cursor.Key}
	if !cursor.IsValid {
		bounds.End, err = kv.MaxKey, errors.Join(err, writeState(writer, w.state))
	}
	for _, span := range w.source.cleared.GetOverlapping(bounds) {
		span = span.Intersect(bounds)
		err = errors.Join(err, writer.DeleteRange(span.Begin, span.End))
	}
	w.nextKey = bounds.End
	return err
}

// removeFlushFiles deletes the files of an interrupted flush.
func removeFlushFiles(fs vfs.FS, directory string) error {
	names, err := fs.List(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if strings.HasPrefix(name, flushFilePrefix) {
			err = errors.Join(err, fs.Remove(fs.PathJoin(directory, name)))
		}
	}
	return err
}
