package engine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// ErrInvalidCopy means that a page has a wrong checksum or wrong keys. It is no damage of the receiver.
var ErrInvalidCopy = errors.New("the copy is invalid")

// Transfer fetches the rest of a page from its source, and paces the receiver.
type Transfer interface {
	// FetchOverlay returns the result of Rows.EncodeOverlay.
	FetchOverlay(span kv.Range, tableNumbers []uint64) ([]byte, error)
	// FetchFilePart returns the result of DB.ReadShippedFile.
	FetchFilePart(file ShippedFile, offset int64) ([]byte, error)
	// RunWrite calls write, which stores byteCount, unless it returns its own error.
	RunWrite(byteCount int, write func() error) error
	// RunIngestion calls ingest, which may wait for a flush, unless it returns its own error.
	RunIngestion(ingest func() error) error
}

// receivedPage holds the verified files of a page, which are not part of the database yet.
type receivedPage struct {
	db       *DB
	transfer Transfer
	span     kv.Range
	// upperPaths holds the tables that override those of shippedPaths. Each list is in key order.
	shippedPaths, upperPaths []string
	extents                  []extent
}

// IngestCopy durably replaces the flushed rows of span by those of payload, which EncodeCopy or EncodeShipment has
// returned for exactly that span. It verifies every checksum first. The oldest tables land in the bottom level.
// Snapshots from before it answer ErrReplaced for span. After ErrInvalidCopy or an error of transfer the database is
// unchanged. After any other error it must be closed.
//
// The state of the last Flush is kept, and must already say that the span is unusable. The
// caller's layers are not affected: their writes to span apply on top of the result.
func (db *DB) IngestCopy(span kv.Range, payload []byte, transfer Transfer) error {
	if span.IsEmpty() || bytes.Compare(span.End, kv.MaxKey) > 0 {
		return fmt.Errorf("cannot replace key prefixes %.6x to %.6x", span.Begin, span.End)
	}
	// The files are written before the change starts, so copies overlap each other and a flush.
	p, isStarted := &receivedPage{db: db, transfer: transfer, span: span}, false
	err := p.receiveFiles(payload)
	if err == nil {
		err = transfer.RunIngestion(func() error {
			isStarted = true
			return db.runChange(p.ingestFiles)
		})
	}
	if !isStarted {
		paths := slices.Concat(p.shippedPaths, p.upperPaths)
		for _, e := range p.extents {
			paths = append(paths, db.getRunPath(e.fileNumber))
		}
		db.removeUnusedFiles(paths)
	}
	return err
}

// receiveFiles fetches the overlay first, while the source most likely still has the shipped tables in its tree.
func (p *receivedPage) receiveFiles(payload []byte) error {
	first, err := p.storePayload(payload, p.span)
	shipped, remaining := first.Shipped, kv.Range{Begin: first.TableEnd, End: p.span.End}
	for err == nil && !remaining.IsEmpty() {
		var tableNumbers []uint64
		for _, file := range shipped {
			if !file.Keys.Intersect(remaining).IsEmpty() {
				tableNumbers = append(tableNumbers, file.Number)
			}
		}
		payload, err = p.transfer.FetchOverlay(remaining, tableNumbers)
		if err == nil {
			var next spanCopy
			next, err = p.storePayload(payload, remaining)
			remaining.Begin = next.TableEnd
		}
	}
	for i := 0; i < len(shipped) && err == nil; i++ {
		err = p.receiveShippedFile(shipped[i])
	}
	return err
}

// storePayload writes the files that payload contains. Its result has no reference to payload.
func (p *receivedPage) storePayload(payload []byte, span kv.Range) (spanCopy, error) {
	copied, err := decodeCopy(payload)
	if err != nil {
		return spanCopy{}, newInvalidCopyError(err)
	}
	if !bytes.Equal(copied.Span.Begin, span.Begin) || !bytes.Equal(copied.Span.End, span.End) {
		return spanCopy{}, fmt.Errorf("%w: it is of key prefixes %.6x to %.6x, expected %.6x to %.6x",
			ErrInvalidCopy, copied.Span.Begin, copied.Span.End, span.Begin, span.End)
	}
	if len(copied.Table) > 0 {
		path := p.db.newStagedPath()
		p.upperPaths = append(p.upperPaths, path)
		err = p.db.receiveContent(path, copied.Table, p.transfer)
	}
	for _, run := range copied.Runs {
		if err == nil {
			err = p.db.receiveContent(p.addExtent(run.Keys, int64(len(run.Content))), run.Content, p.transfer)
		}
	}
	return spanCopy{TableEnd: copied.TableEnd, Shipped: copied.Shipped}, err
}

// addExtent returns the path of its new run file.
func (p *receivedPage) addExtent(keys kv.Range, size int64) string {
	fileNumber := p.db.lastFileNumber.Add(1)
	p.extents = append(p.extents, extent{keys, fileNumber, size})
	return p.db.getRunPath(fileNumber)
}

func (p *receivedPage) receiveShippedFile(file ShippedFile) error {
	var path string
	if file.IsRun {
		path = p.addExtent(file.Keys, file.KeyBytes)
	} else {
		path = p.db.newStagedPath()
		p.shippedPaths = append(p.shippedPaths, path)
	}
	fetchPart := func(offset int64) ([]byte, error) { return p.transfer.FetchFilePart(file, offset) }
	if err := p.db.receiveFile(path, file.Size, fetchPart, p.transfer); err != nil {
		return err
	}
	if !file.IsRun {
		return newInvalidCopyError(p.db.checkShippedTable(path, file))
	}
	reader, err := p.db.openRun(path, file.Keys)
	if err != nil {
		return newInvalidCopyError(err)
	}
	return reader.Close()
}

// ingestFiles needs two ingestions for overlapping tables. No snapshot is installed between them.
func (p *receivedPage) ingestFiles() error {
	db, lowerPaths, upperPaths := p.db, p.shippedPaths, p.upperPaths
	if len(lowerPaths) == 0 {
		lowerPaths, upperPaths = upperPaths, nil
	}
	db.extents.clearSpan(p.span)
	for _, e := range p.extents {
		db.extents.addExtent(e)
	}
	defer db.resident.invalidateSpan(p.span)
	if err := db.ingestTables(lowerPaths, len(p.extents) > 0, nil, p.span); err != nil || len(upperPaths) == 0 {
		return err
	}
	return db.runIngestion(func() error { return db.ingestAndExcise(upperPaths, kv.Range{}) })
}

// newInvalidCopyError does not wrap cause, so that IsDamage is false. It returns nil for nil.
func newInvalidCopyError(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrInvalidCopy, cause.Error())
}

// receiveContent is receiveFile for a file in memory. It may modify content.
func (db *DB) receiveContent(path string, content []byte, transfer Transfer) error {
	return db.receiveFile(path, int64(len(content)), func(int64) ([]byte, error) { return content, nil }, transfer)
}

// receiveFile writes and syncs a table of size bytes, and verifies its checksums. The caller removes it after an error.
func (db *DB) receiveFile(
	path string, size int64, fetchPart func(offset int64) ([]byte, error), transfer Transfer,
) error {
	file, err := db.createFile(path)
	if err != nil {
		return err
	}
	isClosed := false
	for offset := int64(0); offset < size && err == nil; {
		var part []byte
		part, err = fetchPart(offset)
		if err == nil && len(part) == 0 {
			err = fmt.Errorf("%w: a file ends at offset %d, expected %d", ErrInvalidCopy, offset, size)
		}
		if err == nil {
			offset += int64(len(part))
			err = transfer.RunWrite(len(part), func() error {
				if err := writeInParts(file, part); err != nil || offset < size {
					return err
				}
				isClosed = true
				return file.Finish()
			})
		}
	}
	if !isClosed {
		file.Abort()
	}
	if err != nil {
		return err
	}
	return newInvalidCopyError(db.verifyChecksums(path))
}

// verifyChecksums is VerifyFile for a file without value blocks.
// It decompresses no data block, which is most of that cost.
func (db *DB) verifyChecksums(path string) error {
	file, err := db.fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, err := db.borrowTableReader(file)
	if err != nil {
		return err
	}
	defer reader.Close()
	layout, err := reader.Layout() // it verifies the footer and the indexes
	if err != nil {
		return err
	}
	var stored []byte
	for _, handle := range listLeafBlocks(layout) {
		size := int(handle.Length) + block.TrailerLen
		stored = slices.Grow(stored[:0], size)[:size]
		if _, err := file.ReadAt(stored, int64(handle.Offset)); err != nil {
			return err
		}
		if err := verifyBlock(stored); err != nil {
			return fmt.Errorf("the block at offset %d: %w", handle.Offset, err)
		}
	}
	return nil
}

func listLeafBlocks(layout *sstable.Layout) []block.Handle {
	handles := []block.Handle{layout.Properties, layout.RangeDel}
	for _, data := range layout.Data {
		handles = append(handles, data.Handle)
	}
	for _, filter := range layout.Filter {
		handles = append(handles, filter.Handle)
	}
	return slices.DeleteFunc(handles, func(handle block.Handle) bool { return handle.Length == 0 })
}
