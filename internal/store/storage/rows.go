package storage

import (
	"bytes"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/storage/writebuffer"
)

const layerCount = 2

// rowSet is an immutable state of the rows.
type rowSet struct {
	// layers holds the buffer that receives writes, then the one that is being
	// flushed. Each overrides those after it, and base.
	layers [layerCount]layer
	base   *baseSnapshot
}

// layer is a write buffer at one time. The zero layer is empty.
type layer struct {
	writebuffer.View
	// cleared hides the rows of older layers, but not those of this one.
	cleared spanset.Set
}

// baseSnapshot is the state of Pebble between two flushes.
type baseSnapshot struct {
	*pebble.Snapshot
	referenceCount atomic.Int32
	filters        filterList
}

func newBaseSnapshot(database *engine) *baseSnapshot {
	base := &baseSnapshot{Snapshot: database.NewSnapshot()}
	base.referenceCount.Store(1)
	return base
}

func (b *baseSnapshot) releaseReference() {
	if b.referenceCount.Add(-1) == 0 {
		_ = b.Close() // always nil
	}
}

// findBufferedWrite returns the state of key, or false if only base has it.
func (r *rowSet) findBufferedWrite(key []byte) (writebuffer.Write, bool) {
	for i := range r.layers {
		if write, isFound := r.layers[i].FindWrite(key); isFound {
			return write, true
		}
		if r.layers[i].cleared.ContainsKey(key) {
			return writebuffer.Write{IsClear: true}, true
		}
	}
	return writebuffer.Write{}, false
}

// findClearedSpan returns a cleared span of layers that contains key.
func findClearedSpan(layers []layer, key []byte) (kv.Range, bool) {
	for i := range layers {
		if index, isFound := layers[i].cleared.FindKey(key); isFound {
			return layers[i].cleared[index], true
		}
	}
	return kv.Range{}, false
}

// rowIterator merges the layers and the base of a rowSet.
type rowIterator struct {
	// Row is valid until the next call of a method.
	kv.Row
	rows      *rowSet
	bounds    kv.Range
	isReverse bool
	cursors   [layerCount]writebuffer.Cursor
	// bufferedCount counts the buffered writes visited.
	bufferedCount int

	// base advances only as far as the next buffered key, so that a scan pays for
	// no tombstone beyond its last row.
	base *pebble.Iterator
	// baseState is IterValid at a row that has not been consumed, and IterAtLimit
	// if base must move first: to seekKey if needsSeek is set.
	baseState pebble.IterValidityState
	needsSeek bool
	seekKey   []byte
	limit     []byte
}

// open prepares the iterator for rows. After it succeeds, the caller must call close.
func (it *rowIterator) open(rows *rowSet) (err error) {
	it.rows = rows
	it.base, err = rows.base.NewIter(nil)
	return err
}

func (it *rowIterator) close() {
	_ = it.base.Close() // getError has reported any failure
	*it = rowIterator{limit: it.limit}
}

// getError returns the error that ended the current scan.
func (it *rowIterator) getError() error { return it.base.Error() }

// countVisitedEntries returns the rows, old values and tombstones met since open.
func (it *rowIterator) countVisitedEntries() int {
	return it.bufferedCount + int(it.base.Stats().InternalStats.PointCount)
}

// startScan positions the iterator before the first row of bounds, which must not be empty.
func (it *rowIterator) startScan(bounds kv.Range, isReverse bool) {
	it.bounds, it.isReverse = bounds, isReverse
	setBounds(it.base, bounds)
	it.requestSeek(bounds.Begin, bounds.End)
	for i := range it.cursors {
		it.cursors[i] = it.rows.layers[i].NewCursor(bounds, isReverse)
	}
}

func (it *rowIterator) requestSeek(forwardKey, reverseKey []byte) {
	if it.baseState, it.needsSeek, it.seekKey = pebble.IterAtLimit, true, forwardKey; it.isReverse {
		it.seekKey = reverseKey
	}
}

// compareKeys compares in scan order.
func (it *rowIterator) compareKeys(a, b []byte) int {
	if it.isReverse {
		a, b = b, a
	}
	return bytes.Compare(a, b)
}

// readRow sets it.Row to the next row, or returns false.
func (it *rowIterator) readRow() bool {
	for {
		index := it.findNextLayer()
		var buffered writebuffer.Write
		if index >= 0 {
			buffered = it.cursors[index].Write
		}
		if it.positionBase(buffered.Key) {
			if index < 0 || it.compareKeys(it.base.Key(), buffered.Key) < 0 {
				value, err := it.base.ValueAndErr()
				it.Row, it.baseState = kv.Row{Key: it.base.Key(), Value: value}, pebble.IterAtLimit
				return err == nil
			}
			if bytes.Equal(it.base.Key(), buffered.Key) {
				it.baseState = pebble.IterAtLimit
			}
		}
		if index < 0 || it.getError() != nil {
			return false
		}
		it.skipBufferedKey(buffered.Key)
		if _, isHidden := findClearedSpan(it.rows.layers[:index], buffered.Key); !isHidden && !buffered.IsClear {
			it.Row = kv.Row{Key: buffered.Key, Value: buffered.Value}
			return true
		}
	}
}

// findNextLayer returns the newest layer that has the next buffered key, or -1.
func (it *rowIterator) findNextLayer() int {
	next := -1
	for i := range it.cursors {
		if it.cursors[i].IsValid && (next < 0 || it.compareKeys(it.cursors[i].Key, it.cursors[next].Key) < 0) {
			next = i
		}
	}
	return next
}

func (it *rowIterator) skipBufferedKey(key []byte) {
	for i := range it.cursors {
		if cursor := &it.cursors[i]; cursor.IsValid && bytes.Equal(cursor.Key, key) {
			it.bufferedCount++
			cursor.Advance()
		}
	}
}

// positionBase moves base to its next row outside the cleared spans. It may return
// false if that row is after lastKey, unless lastKey is nil.
func (it *rowIterator) positionBase(lastKey []byte) bool {
	for it.baseState == pebble.IterAtLimit {
		if it.baseState = it.moveBase(lastKey); it.baseState != pebble.IterValid {
			break
		}
		if span, isHidden := findClearedSpan(it.rows.layers[:], it.base.Key()); isHidden {
			it.requestSeek(span.End, span.Begin)
		}
	}
	return it.baseState == pebble.IterValid
}

func (it *rowIterator) moveBase(limit []byte) pebble.IterValidityState {
	if limit != nil && !it.isReverse { // a forward limit is exclusive
		it.limit = append(append(it.limit[:0], limit...), 0)
		limit = it.limit
	}
	needsSeek := it.needsSeek
	switch it.needsSeek = false; {
	case !needsSeek && it.isReverse:
		return it.base.PrevWithLimit(limit)
	case !needsSeek:
		return it.base.NextWithLimit(limit)
	case len(it.seekKey) == 0: // see setBounds
		if !it.isReverse && it.base.First() {
			return pebble.IterValid
		}
		return pebble.IterExhausted
	case it.isReverse:
		return it.base.SeekLTWithLimit(it.seekKey, limit)
	default:
		return it.base.SeekGEWithLimit(it.seekKey, limit)
	}
}
