package engine

import "github.com/beacon-ledger/lamina/internal/kv"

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
		c.err = errNeedsUncachedFile
		return false
	}
	bounds, db := c.current.Intersect(c.remaining), c.base.db
	c.remaining = skipSpan(c.remaining, bounds, c.isReverse)
	file, err := db.openTableCursor(db.getRunPath(c.current.fileNumber), bounds, c.isReverse)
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
