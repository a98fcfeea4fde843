package engine

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// runCursor visits the rows of a snapshot's extents. The zero runCursor has none.
type runCursor struct {
	base      *Snapshot
	isReverse bool
	// remaining holds the keys beyond those of file. It is empty at the end of the scan.
	remaining kv.Range
	// file reads the rows of current, unless it is nil.
	file    *tableCursor
	current extent
	// hasRow means that file is at a row that has not been consumed.
	hasRow bool
	err    error
}

// startScan positions the cursor before the first row of bounds.
func (c *runCursor) startScan(base *Snapshot, bounds kv.Range, isReverse bool) {
	c.closeFile()
	*c = runCursor{base: base, isReverse: isReverse}
	if overlapsSequences(bounds) {
		c.remaining = bounds
	}
}

// peekRow returns the next row, which is valid until the call after consumeRow.
func (c *runCursor) peekRow() (row kv.Row, isFound bool) {
	for !c.hasRow {
		if c.err != nil || (c.file == nil && !c.openNextExtent()) {
			return kv.Row{}, false
		}
		c.hasRow = c.file.readRow()
		if !c.hasRow {
			c.closeFile()
		}
	}
	return c.file.Row, true
}

func (c *runCursor) consumeRow() { c.hasRow = false }

// skipSpan moves the cursor beyond span, which holds the row of peekRow.
func (c *runCursor) skipSpan(span kv.Range) {
	c.closeFile()
	c.remaining = skipSpan(c.remaining, span, c.isReverse)
}

func (c *runCursor) openNextExtent() (isOpen bool) {
	if c.remaining.IsEmpty() {
		return false
	}
	var isFound bool
	if c.isReverse {
		c.current, isFound = c.base.extents.findLast(c.remaining)
	} else {
		c.current, isFound = c.base.extents.findFirst(c.remaining)
	}
	if !isFound {
		c.remaining = kv.Range{}
		return false
	}
	if c.base.db.nonblocking.isCaller() {
		c.err = errNeedsBlockingRead
		return false
	}
	bounds, db := c.current.Intersect(c.remaining), c.base.db
	c.remaining = skipSpan(c.remaining, bounds, c.isReverse)
	file, err := db.openExtentCursor(c.current, bounds, c.isReverse)
	c.file = file
	c.recordError(err)
	return err == nil
}

func (c *runCursor) closeFile() {
	if c.file != nil {
		c.recordError(c.file.close())
		c.file, c.hasRow = nil, false
	}
}

func (c *runCursor) recordError(err error) {
	if err == nil {
		return
	}
	c.err = err
	c.base.db.config.OnReadFailure(c.base.db.getRunPath(c.current.fileNumber))
}

func (db *DB) openExtentCursor(e extent, bounds kv.Range, isReverse bool) (*tableCursor, error) {
	reader, err := db.openRun(db.getRunPath(e.fileNumber), e.Range)
	if err != nil {
		return nil, err
	}
	return newTableCursor(reader, bounds, isReverse)
}

// openRun refuses a file whose first and last keys do not enclose extentKeys. It is another
// file, in which the extent would read as empty. An unreadable block proves nothing, so that it costs only its own keys.
func (db *DB) openRun(path string, extentKeys kv.Range) (*sstable.Reader, error) {
	reader, err := db.openTable(path)
	if err != nil {
		return nil, err
	}
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	first := iterator.First()
	startsLater := first != nil && bytes.Compare(first.K.UserKey, extentKeys.Begin) > 0
	last := iterator.Last()
	endsEarlier := last != nil && bytes.Compare(kv.KeyAfter(last.K.UserKey), extentKeys.End) < 0
	_ = iterator.Close() // it repeats the error of a read
	if startsLater || endsEarlier {
		return nil, errors.Join(fmt.Errorf("%w: %s holds other keys than its extent", pebble.ErrCorruption, path), reader.Close())
	}
	return reader, nil
}
