package engine

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/storage/writebuffer"
)

// An overlay is a table with the newest write of each key above the shipped
// tables, tombstones and range clears included. It needs no resident metadata.

// overlayInput visits the last write of each key in a layer or a sorted run.
type overlayInput struct {
	// Write is valid while isValid is true, until the next call of advance.
	writebuffer.Write
	isValid bool
	// cleared hides the writes of older inputs. It is complete up to Key, and everywhere once isValid is false.
	cleared spanset.Set
	advance func() error
}

// buildOverlay merges the layers and upperRuns, of view, from span.Begin until the table has about byteLimit.
func (r *Rows) buildOverlay(view *tableView, upperRuns []sortedRun, span kv.Range, byteLimit int) (spanCopy, error) {
	if err := r.Base.checkNotReplaced(span); err != nil {
		return spanCopy{}, err
	}
	if view.stale.overlapsKeys(span) {
		return spanCopy{}, errNotResident
	}
	bounds := kv.Range{Begin: getLowerBound(span.Begin), End: span.End}
	var inputs []*overlayInput
	for i := range r.Layers {
		inputs = append(inputs, newLayerInput(&r.Layers[i], bounds))
	}
	for i := range upperRuns {
		input := &runInput{db: r.Base.db, run: &upperRuns[i], sequence: r.Base.maxSequence, remaining: bounds}
		defer func() { _ = input.closeTable() }() // readWrite has returned the error of any read
		input.advance = input.readWrite
		inputs = append(inputs, &input.overlayInput)
	}
	w := newCopyWriter(r.Base.db, span, byteLimit)
	end, err := mergeInputs(inputs, w)
	if end != nil {
		bounds.End = end
	}
	var cleared spanset.Set
	for _, input := range inputs {
		cleared = cleared.AddRanges(input.cleared.Intersect(spanset.Set{bounds}))
	}
	for _, keys := range cleared {
		err = errors.Join(err, w.getTable().DeleteRange(keys.Begin, keys.End))
	}
	w.result.TableEnd = bounds.End
	err = errors.Join(err, w.finishTable())
	return w.result, err
}

// mergeInputs takes the newest input first. It returns the key at which w was full, or nil.
func mergeInputs(inputs []*overlayInput, w *copyWriter) (end []byte, err error) {
	for _, input := range inputs {
		if err := input.advance(); err != nil {
			return nil, err
		}
	}
	var key []byte
	clearsKey := func(input *overlayInput) bool { return input.cleared.ContainsKey(key) }
	for isFull := false; ; {
		index := -1
		for i, input := range inputs {
			if input.isValid && (index < 0 || bytes.Compare(input.Key, inputs[index].Key) < 0) {
				index = i
			}
		}
		if index < 0 {
			return nil, nil
		}
		write := inputs[index].Write
		key = append(key[:0], write.Key...)
		switch {
		case isFull:
			return key, nil
		case slices.ContainsFunc(inputs[:index], clearsKey):
		case write.IsClear:
			err = w.getTable().Delete(key)
		default:
			err = w.addTreeRow(key, write.Value)
		}
		isFull = w.countRow(key, write.Value)
		for _, input := range inputs[index:] {
			if err == nil && input.isValid && bytes.Equal(input.Key, key) {
				err = input.advance()
			}
		}
		if err != nil {
			return nil, err
		}
	}
}

func newLayerInput(layer *Layer, bounds kv.Range) *overlayInput {
	input := &overlayInput{cleared: layer.cleared}
	var cursor layerCursor
	input.advance = func() error {
		if input.isValid {
			cursor.advance()
		} else {
			cursor.startScan(layer, bounds, false)
		}
		input.Write, input.isValid = cursor.Write, cursor.IsValid
		return cursor.getError()
	}
	return input
}

// runInput is the overlayInput of the entries of a sorted run up to sequence.
type runInput struct {
	overlayInput
	db       *DB
	run      *sortedRun
	sequence pebble.SeqNum
	// remaining holds the keys after table.
	remaining kv.Range
	table     *viewTable
	// cursor is nil between tables. metadata has only the range clears of table.
	cursor   *tableCursor
	metadata fileMetadata
	lastKey  []byte
}

func (in *runInput) readWrite() error {
	for in.isValid = false; ; {
		if in.cursor == nil {
			if err := in.openNextTable(); err != nil || in.cursor == nil {
				return err
			}
		}
		if !in.cursor.readRow() {
			if err := in.closeTable(); err != nil {
				return err
			}
			continue
		}
		sequence := in.table.getSequence(in.cursor.sequence)
		if sequence > in.sequence || bytes.Equal(in.cursor.Key, in.lastKey) {
			continue
		}
		in.lastKey = append(in.lastKey[:0], in.cursor.Key...)
		if _, clearSequence := in.table.findClear(&in.metadata, in.lastKey, in.sequence); sequence >= clearSequence {
			in.Write = writebuffer.Write{Key: in.lastKey, Value: in.cursor.Value, IsClear: in.cursor.isTombstone}
			in.isValid = true
			return nil
		}
	}
}

// openNextTable leaves cursor nil after the last table.
func (in *runInput) openNextTable() (err error) {
	in.table = in.run.findFirstTable(in.remaining, false)
	if in.table == nil {
		return nil
	}
	bounds := in.table.keys.Intersect(in.remaining)
	in.remaining.Begin, in.metadata = bounds.End, fileMetadata{}
	in.cursor, err = in.db.openTableCursor(in.table.file.getPath(), bounds, false)
	if err != nil {
		return err
	}
	if err := in.metadata.readRangeClears(in.cursor.reader); err != nil {
		return err
	}
	var visible []kv.Range
	for _, cleared := range in.metadata.rangeClears {
		if keys := cleared.Intersect(bounds); !keys.IsEmpty() {
			if _, sequence := in.table.findClear(&in.metadata, keys.Begin, in.sequence); sequence > 0 {
				visible = append(visible, keys)
			}
		}
	}
	in.cleared = in.cleared.AddRanges(visible)
	return nil
}

func (in *runInput) closeTable() (err error) {
	if in.cursor != nil {
		err, in.cursor = in.cursor.close(), nil
	}
	return err
}
