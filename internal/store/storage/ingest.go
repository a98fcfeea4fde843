package storage

import (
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
}

// ingestLayer makes source and state durable. After an error, a restart finds both or neither.
func (e *engine) ingestLayer(source layer, state appliedState) error {
	// Pebble can take an empty start key for nil, and then drops the range tombstone.
	w := layerWriter{source, state, e.filters.maintained, source.NewCursor(kv.Range{End: kv.MaxKey}, false), kv.KeyAfter(nil)}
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
	if err := e.Ingest(context.Background(), paths); err != nil || !e.disk.isAbandoned() {
		return err
	}
	return errAbandoned // Pebble continues after engineLogger.Fatalf as if it had succeeded
}

// fillTable writes about maxBytes of rows, and the range clears up to the next row.
// The entries of an ingestion have one sequence number, so those clears hide only older rows.
func (w *layerWriter) fillTable(writer *sstable.Writer, maxBytes int64) (err error) {
	cursor := &w.cursor
	for uncheckedBytes := 0; cursor.IsValid && err == nil; cursor.Advance() {
		if uncheckedBytes >= bytesPerSizeCheck {
			if uncheckedBytes = 0; writer.Raw().EstimatedSize() >= uint64(maxBytes) {
				break
			}
		}
		if uncheckedBytes += len(cursor.Key) + len(cursor.Value); !cursor.IsClear {
			err = writer.Set(cursor.Key, cursor.Value)
			if filter := w.filters.findFilter(cursor.Key); filter != nil {
				filter.addKey(cursor.Key)
			}
		} else if !w.source.cleared.ContainsKey(cursor.Key) {
			err = writer.Delete(cursor.Key)
		}
	}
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
