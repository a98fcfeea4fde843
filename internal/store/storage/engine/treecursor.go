package engine

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// treeCursor visits the rows of a snapshot's LSM tree. It reads them through a tableView,
// and through Pebble if there is none, or from the first table that is not resident.
type treeCursor struct {
	// Row is valid from a successful peekRow until the call after consumeRow.
	kv.Row
	base      *Snapshot
	isReverse bool
	// remaining holds the keys of the scan from the last seek on.
	remaining kv.Range
	// hasRow means that Row has not been consumed.
	hasRow, isEnded bool
	err             error

	view     *tableView
	resident viewCursor

	usesPebble bool
	// iterator is nil until a scan uses Pebble. If needsSeek is set, it must first move to the start of remaining.
	iterator  *pebble.Iterator
	needsSeek bool
	limit     []byte
}

// openCursor must be followed by closeCursor.
func (c *treeCursor) openCursor(rows *Rows) {
	c.base, c.view = rows.Base, rows.acquireView()
}

func (c *treeCursor) closeCursor() {
	c.resident.releaseSources()
	if c.view != nil {
		c.base.db.resident.releaseView(c.view)
	}
	if c.iterator != nil {
		_ = c.iterator.Close() // c.err has reported any failure
	}
	buffers := viewCursor{Row: c.resident.Row, sources: c.resident.sources, queue: c.resident.queue}
	*c = treeCursor{limit: c.limit, resident: buffers}
}

func (c *treeCursor) countVisitedEntries() int {
	if c.iterator == nil {
		return c.resident.visitedCount
	}
	return c.resident.visitedCount + int(c.iterator.Stats().InternalStats.PointCount)
}

// startScan positions the cursor before the first row of bounds.
func (c *treeCursor) startScan(bounds kv.Range, isReverse bool) {
	c.isReverse, c.usesPebble, c.err = isReverse, c.view == nil || c.view.stale.overlapsKeys(bounds), nil
	c.seekRange(bounds)
}

// skipSpan moves the cursor beyond span, which holds Row.
func (c *treeCursor) skipSpan(span kv.Range) { c.seekRange(skipSpan(c.remaining, span, c.isReverse)) }

func (c *treeCursor) seekRange(remaining kv.Range) {
	c.remaining, c.hasRow, c.isEnded = remaining, false, remaining.IsEmpty()
	switch {
	case c.isEnded:
		return
	case c.usesPebble:
		c.err = c.prepareIterator()
	default:
		c.resident.startScan(c.view, c.base.maxSequence, remaining, c.isReverse)
	}
	if c.err == nil {
		c.err = c.base.checkNotReplaced(remaining)
	}
}

func (c *treeCursor) prepareIterator() (err error) {
	if c.base.db.nonblocking.isCaller() {
		return errNeedsBlockingRead
	}
	if c.iterator == nil {
		c.iterator, err = c.base.tree.NewIter(nil)
		if err != nil {
			return err
		}
	}
	c.remaining.Begin = getLowerBound(c.remaining.Begin)
	c.iterator.SetBounds(c.remaining.Begin, c.remaining.End)
	c.needsSeek, c.isEnded = true, c.remaining.IsEmpty()
	return nil
}

// peekRow sets Row to the next row. It may return false if that row is after lastKey, unless
// lastKey is nil, so that a scan pays for no tombstone beyond its last row.
func (c *treeCursor) peekRow(lastKey []byte) bool {
	if c.hasRow || c.isEnded || c.err != nil {
		return c.hasRow
	}
	if c.usesPebble {
		return c.readPebbleRow(lastKey)
	}
	c.hasRow = c.resident.readRow(lastKey)
	c.Row, c.err = c.resident.Row, c.resident.err
	if !errors.Is(c.err, errNotResident) {
		return c.hasRow
	}
	remaining := c.remaining
	if len(c.Key) > 0 {
		remaining = kv.RangeRead{Range: remaining, Reverse: c.isReverse}.ResumeAfter(bytes.Clone(c.Key)).Range
	}
	c.usesPebble, c.err = true, nil
	c.seekRange(remaining)
	return c.peekRow(lastKey)
}

func (c *treeCursor) consumeRow() { c.hasRow = false }

func (c *treeCursor) readPebbleRow(lastKey []byte) bool {
	state := c.moveIterator(lastKey)
	if state == pebble.IterValid {
		c.Key = c.iterator.Key()
		c.Value, c.err = c.iterator.ValueAndErr()
	} else {
		c.err = c.iterator.Error()
	}
	c.hasRow, c.isEnded = state == pebble.IterValid && c.err == nil, state == pebble.IterExhausted
	return c.hasRow
}

func (c *treeCursor) moveIterator(limit []byte) pebble.IterValidityState {
	if limit != nil && !c.isReverse { // a forward limit is exclusive
		c.limit = append(append(c.limit[:0], limit...), 0)
		limit = c.limit
	}
	needsSeek := c.needsSeek
	c.needsSeek = false
	switch {
	case needsSeek && c.isReverse:
		return c.iterator.SeekLTWithLimit(c.remaining.End, limit)
	case needsSeek:
		return c.iterator.SeekGEWithLimit(c.remaining.Begin, limit)
	case c.isReverse:
		return c.iterator.PrevWithLimit(limit)
	default:
		return c.iterator.NextWithLimit(limit)
	}
}
