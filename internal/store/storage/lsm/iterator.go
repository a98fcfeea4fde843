package lsm

import (
	"bytes"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/sstable"
	"github.com/beacon-ledger/lamina/internal/store/storage/writebuffer"
)

// source visits the entries of one layer or run.
type source struct {
	// entry is nil after the last.
	entry *sstable.Entry
	// age is the index in Iterator.sources.
	age       int
	bounds    kv.Range
	isReverse bool

	layer       *Layer // nil for a run
	layerCursor writebuffer.Cursor

	extents extentList
	// unvisited holds the extents in bounds that tableCursor has not reached.
	unvisited   extentList
	tableCursor sstable.Cursor
}

func (s *source) seekRange(bounds kv.Range, isReverse bool) error {
	if s.bounds, s.isReverse, s.entry = bounds, isReverse, nil; s.layer != nil {
		s.layerCursor = s.layer.NewCursor(bounds, isReverse)
		s.readLayerCursor()
		return nil
	}
	s.unvisited = s.extents.getOverlapping(bounds)
	return s.seekNextExtent()
}

func (s *source) advance() (err error) {
	if s.layer != nil {
		s.layerCursor.Advance()
		s.readLayerCursor()
		return nil
	}
	if s.entry, err = s.tableCursor.Advance(); s.entry != nil || err != nil {
		return err
	}
	return s.seekNextExtent()
}

func (s *source) readLayerCursor() {
	if s.entry = nil; s.layerCursor.IsValid {
		s.entry = (*sstable.Entry)(&s.layerCursor.Write)
	}
}

func (s *source) seekNextExtent() (err error) {
	for s.entry == nil && err == nil && len(s.unvisited) > 0 {
		var next *extent
		if last := len(s.unvisited) - 1; s.isReverse {
			next, s.unvisited = &s.unvisited[last], s.unvisited[:last]
		} else {
			next, s.unvisited = &s.unvisited[0], s.unvisited[1:]
		}
		s.entry, err = s.tableCursor.SeekRange(next.table.Table, next.Intersect(s.bounds), s.isReverse)
	}
	return err
}

// Iterator merges the layers and runs of a Snapshot. It keeps its buffers between
// scans. The zero Iterator is ready for SetSnapshot.
type Iterator struct {
	// Row is valid until the next call of a method.
	kv.Row
	// VisitedCount counts the rows, old values and tombstones met since SetSnapshot.
	VisitedCount int

	layers []Layer
	// sources holds the layers and then the runs, from the newest.
	sources []source
	// queue holds the sources that have an entry, in scan order and then by age.
	queue     []*source
	isReverse bool
	// isConsumed means that the entry of queue[0] has been returned.
	isConsumed bool
	err        error
}

// SetSnapshot selects the rows of the following scans.
func (it *Iterator) SetSnapshot(s *Snapshot) { it.setSources(s.Layers[:], s.Runs.runs, false) }

// ReleaseSnapshot drops the references to write buffers, which are large.
func (it *Iterator) ReleaseSnapshot() {
	for i := range it.layers {
		it.sources[i].layer, it.sources[i].layerCursor = nil, writebuffer.Cursor{}
	}
	it.Row, it.layers = kv.Row{}, nil
}

func (it *Iterator) setSources(layers []Layer, runs []run, isSequential bool) {
	count := len(layers) + len(runs)
	it.layers, it.VisitedCount, it.sources = layers, 0, slices.Grow(it.sources[:0], count)[:count]
	for age := range it.sources {
		s := &it.sources[age]
		if s.age, s.tableCursor.IsSequential = age, isSequential; age < len(layers) {
			s.layer, s.extents = &layers[age], nil
		} else {
			s.layer, s.extents = nil, runs[count-1-age].Extents
		}
	}
}

// GetError returns the error that ended the current scan.
func (it *Iterator) GetError() error { return it.err }

// StartScan positions the iterator before the first row of bounds.
func (it *Iterator) StartScan(bounds kv.Range, isReverse bool) {
	it.queue, it.isReverse, it.isConsumed, it.err = it.queue[:0], isReverse, false, nil
	for i := 0; i < len(it.sources) && it.err == nil; i++ {
		s := &it.sources[i]
		it.queue = slices.Insert(it.queue, 0, s)
		it.requeueSource(0, s.seekRange(bounds, isReverse))
	}
}

// ReadRow sets it.Row to the next row, or returns false.
func (it *Iterator) ReadRow() bool {
	for entry := it.readEntry(); entry != nil; entry = it.readEntry() {
		if !entry.IsClear {
			it.Key, it.Value = entry.Key, entry.Value
			return true
		}
	}
	return false
}

// readEntry returns the newest entry of the next key, or nil at the end or after an error.
func (it *Iterator) readEntry() *sstable.Entry {
	if it.isConsumed {
		for len(it.queue) > 1 && bytes.Equal(it.queue[1].entry.Key, it.queue[0].entry.Key) {
			it.VisitedCount++
			it.requeueSource(1, it.queue[1].advance())
		}
		it.requeueSource(0, it.queue[0].advance())
	}
	for it.isConsumed = false; len(it.queue) > 0 && it.err == nil; {
		if !it.skipClearedSpan() {
			it.VisitedCount++
			it.isConsumed = true
			return it.queue[0].entry
		}
	}
	return nil
}

// findCopyableBlock returns the cursor of the last entry read, if the rest of its
// block is exactly what readEntry would return next.
func (it *Iterator) findCopyableBlock() *sstable.Cursor {
	if len(it.layers) > 0 {
		return nil
	}
	cursor := &it.queue[0].tableCursor
	if lastKey := cursor.GetCopyableEnd(); lastKey == nil || (len(it.queue) > 1 && bytes.Compare(it.queue[1].entry.Key, lastKey) <= 0) {
		return nil
	}
	return cursor
}

// skipClearedSpan moves the first source past a newer range clear of its key, if there is one.
func (it *Iterator) skipClearedSpan() (hasSkipped bool) {
	s := it.queue[0]
	for i := range min(s.age, len(it.layers)) {
		cleared := it.layers[i].Cleared
		if index, isFound := cleared.FindKey(s.entry.Key); isFound {
			remaining := kv.Range{Begin: cleared[index].End, End: s.bounds.End}
			if it.isReverse {
				remaining = kv.Range{Begin: s.bounds.Begin, End: cleared[index].Begin}
			}
			it.requeueSource(0, s.seekRange(remaining, it.isReverse))
			return true
		}
	}
	return false
}

// requeueSource restores the order of queue after the source at index has moved with result err.
func (it *Iterator) requeueSource(index int, err error) {
	s := it.queue[index]
	if err != nil {
		it.err = err
	}
	if s.entry == nil {
		it.queue = slices.Delete(it.queue, index, index+1)
		return
	}
	for ; index+1 < len(it.queue); index++ {
		next := it.queue[index+1]
		order := bytes.Compare(s.entry.Key, next.entry.Key)
		if it.isReverse {
			order = -order
		}
		if order < 0 || (order == 0 && s.age < next.age) {
			break
		}
		it.queue[index] = next
	}
	it.queue[index] = s
}
