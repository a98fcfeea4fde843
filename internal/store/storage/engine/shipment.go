package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// This file selects the files that a copy ships unchanged. See journal/shipped-tables.md.

const (
	// A page ships files of up to shippedBytesFactor times its byte limit together, or one of any size.
	shippedBytesFactor = 4
	// A file costs the receiver a sync and a round trip, so their mean
	// size must be at least 1 / minShippedDivisor of the byte limit.
	minShippedDivisor = 32
)

// ErrShipmentChanged means that the files of a page are no longer its rows, as after a compaction.
var ErrShipmentChanged = errors.New("the shipped files have been replaced")

// ShippedFile is a table or run file of a source, which the receiver stores unchanged.
type ShippedFile struct {
	Number uint64
	IsRun  bool `json:",omitempty"`
	Size   int64
	// Keys holds all keys of a table, or the extent of a run file. KeyBytes is the part of Size that they take.
	Keys     kv.Range
	KeyBytes int64
}

// EncodeShipment is EncodeCopy for a page that may also name files, which the receiver then fetches.
func (r *Rows) EncodeShipment(span kv.Range, byteLimit int) (payload, end []byte, err error) {
	treeSpan := span
	if first, isFound := r.Base.extents.findFirst(span); isFound {
		treeSpan = span.Intersect(kv.Range{End: first.Begin})
	}
	payload, end = r.encodeTablePage(treeSpan, byteLimit)
	if payload != nil {
		return payload, end, nil
	}
	var runs []ShippedFile
	if end == nil {
		runs, end = r.selectRuns(span, byteLimit)
	}
	return r.encodeRows(kv.Range{Begin: span.Begin, End: end}, byteLimit, runs)
}

// encodeTablePage returns a page that ships the first tables of span. Otherwise it returns a nil payload,
// and the end of the rows after which a table may qualify, or nil if none does.
// It returns no error, because a page of rows reports damage and ends before it.
func (r *Rows) encodeTablePage(span kv.Range, byteLimit int) (payload, end []byte) {
	view := r.acquireView()
	if view == nil {
		return nil, nil
	}
	defer r.Base.db.resident.releaseView(view)
	upperRuns, tables := view.splitOldestRun(span)
	isCandidate := func(table viewTable) bool {
		return r.canShipTable(&table) && bytes.Equal(table.keys.Intersect(span).Begin, table.keys.Begin) &&
			bytes.Compare(table.keys.End, span.End) <= 0
	}
	firstIndex := slices.IndexFunc(tables, func(table viewTable) bool {
		return isCandidate(table) && table.wholeSize >= int64(byteLimit/minShippedDivisor)
	})
	if firstIndex < 0 {
		return nil, nil
	} else if firstIndex > 0 {
		return nil, tables[firstIndex].keys.Begin
	}
	var files []ShippedFile
	for _, table := range tables {
		file := ShippedFile{table.file.number, false, table.wholeSize, table.keys, table.wholeSize}
		fits := hasRoomForFile(files, file, byteLimit) && isWorthShipping(append(files, file), byteLimit)
		if !fits || !isCandidate(table) || !r.Base.db.isIngestible(&table, file) {
			break
		}
		files = append(files, file)
	}
	if len(files) == 0 {
		return nil, tables[0].keys.End
	}
	page := kv.Range{Begin: span.Begin, End: files[len(files)-1].Keys.End}
	if len(files) == len(tables) {
		page.End = span.End // that saves a page
	}
	// A larger overlay would gain little, and make the page long.
	totalBytes, err := r.Base.db.EstimateSize(page)
	if err != nil || totalBytes > 2*sumSizes(files)+int64(byteLimit) {
		return nil, files[0].Keys.End
	}
	result, err := r.buildOverlay(view, upperRuns, page, byteLimit)
	if err != nil {
		return nil, files[0].Keys.End
	}
	result.Shipped = files
	return result.encode(), page.End
}

// EncodeOverlay continues the overlay of a page, whose remaining keys are span and
// whose tables in them have tableNumbers. r may be of a later version than that page.
func (r *Rows) EncodeOverlay(span kv.Range, tableNumbers []uint64, byteLimit int) (payload []byte, err error) {
	view := r.acquireView()
	if view == nil {
		return nil, ErrShipmentChanged
	}
	defer r.Base.db.resident.releaseView(view)
	upperRuns, tables := view.runs, []viewTable(nil)
	if len(tableNumbers) > 0 {
		upperRuns, tables = view.splitOldestRun(span)
	}
	isShipped := func(table viewTable, number uint64) bool {
		return table.file.number == number && r.canShipTable(&table)
	}
	if _, hasExtent := r.Base.extents.findFirst(span); hasExtent || !slices.EqualFunc(tables, tableNumbers, isShipped) {
		return nil, ErrShipmentChanged
	}
	result, err := r.buildOverlay(view, upperRuns, span, byteLimit)
	if err != nil {
		return nil, fmt.Errorf("%w: %s", ErrShipmentChanged, err.Error())
	}
	return result.encode(), nil
}

// splitOldestRun returns the tables in span of the oldest run that has any, and the newer runs.
func (v *tableView) splitOldestRun(span kv.Range) (upperRuns []sortedRun, tables []viewTable) {
	for i := len(v.runs) - 1; i >= 0; i-- {
		if run := &v.runs[i]; run.findFirstTable(span, false) != nil {
			end := run.searchTable(span.End)
			if end < len(run.tables) && bytes.Compare(run.tables[end].keys.Begin, span.End) < 0 {
				end++
			}
			return v.runs[:i], run.tables[run.searchTable(span.Begin):end]
		}
	}
	return nil, nil
}

// canShipTable reports whether table is a whole file, all of whose entries r includes.
func (r *Rows) canShipTable(table *viewTable) bool {
	return table.wholeSize > 0 && table.maxSequence <= r.Base.maxSequence
}

// isIngestible reports whether a candidate keeps its meaning when
// an ingestion gives all its entries one sequence number.
func (db *DB) isIngestible(table *viewTable, file ShippedFile) bool {
	path := table.file.getPath()
	if db.checkShippedTable(path, file) != nil {
		return false
	}
	if table.minSequence == table.maxSequence {
		return true
	}
	// A snapshot may have kept an old value.
	cursor, err := db.openTableCursor(path, table.keys, false)
	if err != nil {
		return false
	}
	var lastKey []byte
	isUnique := true
	for isUnique && cursor.readRow() {
		isUnique = !bytes.Equal(cursor.Key, lastKey)
		lastKey = append(lastKey[:0], cursor.Key...)
	}
	return cursor.close() == nil && isUnique
}

func hasRoomForFile(files []ShippedFile, next ShippedFile, byteLimit int) bool {
	return len(files) == 0 || sumSizes(files)+next.Size <= int64(shippedBytesFactor*byteLimit)
}

func isWorthShipping(files []ShippedFile, byteLimit int) bool {
	return sumSizes(files) >= int64(len(files)*(byteLimit/minShippedDivisor))
}

func sumSizes(files []ShippedFile) (size int64) {
	for _, file := range files {
		size += file.Size
	}
	return size
}

// checkShippedTable fails unless the table at path has exactly the bounds of file and only point
// entries. The first and last must have the stored sequence number 0, or Pebble refuses to ingest it.
func (db *DB) checkShippedTable(path string, file ShippedFile) error {
	reader, err := db.openTable(path)
	if err != nil {
		return err
	}
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	first := iterator.First()
	isValid := first != nil && first.SeqNum() == 0 && bytes.Equal(first.K.UserKey, file.Keys.Begin)
	last := iterator.Last()
	isValid = isValid && last != nil && last.SeqNum() == 0 && bytes.Equal(kv.KeyAfter(last.K.UserKey), file.Keys.End)
	if !isValid || reader.Attributes.Intersects(sstable.AttributeRangeDels|sstable.AttributeValueBlocks) {
		err = fmt.Errorf("table %d has other keys than expected, sequence numbers or range clears", file.Number)
	}
	return errors.Join(err, iterator.Close())
}

// selectRuns returns the first extents of span, all of one sequence, if they are worth shipping.
// end is that of the page.
func (r *Rows) selectRuns(span kv.Range, byteLimit int) (files []ShippedFile, end []byte) {
	db := r.Base.db
	for e := range r.Base.extents.iterateOverlapping(span) {
		e = e.clipTo(span)
		if len(files) > 0 && !bytes.Equal(getSequence(e.Begin), getSequence(files[0].Keys.Begin)) {
			break
		}
		info, err := db.fs.Stat(db.getRunPath(e.fileNumber))
		if err != nil || 2*e.size < info.Size() || r.hasBufferedClear(e.Range) {
			if len(files) == 0 && (err != nil || info.Size() >= int64(byteLimit/minShippedDivisor)) {
				return nil, e.End
			}
			break
		}
		file := ShippedFile{e.fileNumber, true, info.Size(), e.Range, e.size}
		if !hasRoomForFile(files, file, byteLimit) {
			break
		}
		files = append(files, file)
	}
	if len(files) == 0 || !isWorthShipping(files, byteLimit) {
		return nil, span.End
	}
	return files, files[len(files)-1].Keys.End
}

// hasBufferedClear reports whether a layer removes a row of span.
func (r *Rows) hasBufferedClear(span kv.Range) bool {
	for i := range r.Layers {
		if len(r.Layers[i].cleared.GetOverlapping(span)) > 0 {
			return true
		}
		for cursor := r.Layers[i].writes.NewCursor(span, false); cursor.IsValid; cursor.Advance() {
			if cursor.IsClear {
				return true
			}
		}
	}
	return false
}

// ReadShippedFile returns up to byteLimit bytes of file from offset, which must be below its size.
// It verifies no checksum. A file is never changed, and its number is not used again.
func (db *DB) ReadShippedFile(file ShippedFile, offset int64, byteLimit int) ([]byte, error) {
	path := db.getTablePath(file.Number)
	if file.IsRun {
		path = db.getRunPath(file.Number)
	}
	if offset < 0 || offset >= file.Size {
		return nil, fmt.Errorf("offset %d is outside a file of %d bytes", offset, file.Size)
	}
	handle, err := db.fs.Open(path)
	if err != nil {
		return nil, fmt.Errorf("%w: %s", ErrShipmentChanged, err.Error())
	}
	defer handle.Close()
	part := make([]byte, min(int64(byteLimit), file.Size-offset))
	_ = handle.Prefetch(offset, 2*int64(byteLimit)) // the reads report any error
	if _, err := io.ReadFull(io.NewSectionReader(handle, offset, int64(len(part))), part); err != nil {
		db.config.OnReadFailure(path)
		return nil, fmt.Errorf("%w: %s", ErrShipmentChanged, err.Error())
	}
	return part, nil
}
