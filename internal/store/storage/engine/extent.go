package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/google/btree"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const extentTreeDegree = 16

// extent is a span of keys whose rows are in a run file. The file's other rows are
// cleared, or belong to other extents. All keys of an extent are of one sequence.
type extent struct {
	kv.Range
	fileNumber uint64
	// size estimates the file's bytes for these keys.
	size int64
}

// clipTo returns the part of e inside span, which must overlap it. The keys of a
// sequence grow about linearly with time, so the size is interpolated.
func (e extent) clipTo(span kv.Range) extent {
	part := extent{e.Intersect(span), e.fileNumber, e.size}
	if bytes.Equal(part.Begin, e.Begin) && bytes.Equal(part.End, e.End) {
		return part
	}
	sharedCount := 0
	for sharedCount < len(e.Begin) && e.Begin[sharedCount] == e.End[sharedCount] {
		sharedCount++
	}
	getPosition := func(key []byte) uint64 {
		var digits [8]byte
		copy(digits[:], key[sharedCount:])
		return binary.BigEndian.Uint64(digits[:])
	}
	if width := getPosition(e.End) - getPosition(e.Begin); width > 0 {
		part.size = int64(float64(e.size) * float64(getPosition(part.End)-getPosition(part.Begin)) / float64(width))
	}
	return part
}

// extentIndex holds disjoint extents in order of End.
type extentIndex struct{ tree *btree.BTreeG[extent] }

// iterateOverlapping yields the extents that share a key with span, unclipped and in order.
func (x extentIndex) iterateOverlapping(span kv.Range) iter.Seq[extent] {
	return func(yield func(extent) bool) {
		if span.IsEmpty() {
			return
		}
		x.tree.AscendGreaterOrEqual(extent{Range: kv.Range{End: span.Begin}}, func(e extent) bool {
			return bytes.Equal(e.End, span.Begin) || (bytes.Compare(e.Begin, span.End) < 0 && yield(e))
		})
	}
}

// findFirst returns the lowest extent that shares a key with span.
func (x extentIndex) findFirst(span kv.Range) (first extent, isFound bool) {
	for e := range x.iterateOverlapping(span) {
		return e, true
	}
	return extent{}, false
}

// findLast returns the highest extent that shares a key with span.
func (x extentIndex) findLast(span kv.Range) (last extent, isFound bool) {
	if span.IsEmpty() {
		return extent{}, false
	}
	pivot := extent{Range: kv.Range{End: span.End}}
	x.tree.AscendGreaterOrEqual(pivot, func(e extent) bool {
		last, isFound = e, bytes.Compare(e.Begin, span.End) < 0
		return false
	})
	if !isFound {
		x.tree.DescendLessOrEqual(pivot, func(e extent) bool {
			last, isFound = e, bytes.Compare(e.End, span.Begin) > 0
			return false
		})
	}
	return last, isFound
}

// extentEditor is the newest extentIndex, with the edits that are not stored yet.
type extentEditor struct {
	extentIndex
	// extentCounts counts the extents of each run file.
	extentCounts map[uint64]int
	// editedEnds holds the End of each extent that was added or removed.
	editedEnds map[string]bool
	// retiredNumbers holds the run files that have lost their last extent.
	retiredNumbers []uint64
	// totalSize is the sum of the extents' sizes. Any goroutine may read it.
	totalSize atomic.Int64
}

func newExtentEditor() *extentEditor {
	isLess := func(a, b extent) bool { return bytes.Compare(a.End, b.End) < 0 }
	return &extentEditor{extentIndex: extentIndex{btree.NewG(extentTreeDegree, isLess)}, extentCounts: map[uint64]int{}, editedEnds: map[string]bool{}}
}

// cloneIndex returns an immutable copy in constant time.
func (x *extentEditor) cloneIndex() extentIndex { return extentIndex{x.tree.Clone()} }

// addExtent requires that added overlaps no extent.
func (x *extentEditor) addExtent(added extent) {
	x.tree.ReplaceOrInsert(added)
	x.extentCounts[added.fileNumber]++
	x.totalSize.Add(added.size)
	x.editedEnds[string(added.End)] = true
}

// clearSpan removes the keys of span from the extents. It retains no slice of span.
func (x *extentEditor) clearSpan(span kv.Range) {
	for _, e := range slices.Collect(x.iterateOverlapping(span)) {
		x.tree.Delete(e)
		x.totalSize.Add(-e.size)
		x.editedEnds[string(e.End)] = true
		if bytes.Compare(e.Begin, span.Begin) < 0 {
			x.addExtent(e.clipTo(kv.Range{End: bytes.Clone(span.Begin)}))
		}
		if bytes.Compare(span.End, e.End) < 0 {
			x.addExtent(e.clipTo(kv.Range{Begin: bytes.Clone(span.End), End: kv.MaxKey}))
		}
		x.extentCounts[e.fileNumber]--
		if x.extentCounts[e.fileNumber] == 0 {
			delete(x.extentCounts, e.fileNumber)
			x.retiredNumbers = append(x.retiredNumbers, e.fileNumber)
		}
	}
}

// markAllEdited makes writeEdits write every extent.
func (x *extentEditor) markAllEdited() {
	for e := range x.iterateOverlapping(kv.Range{End: kv.MaxKey}) {
		x.editedEnds[string(e.End)] = true
	}
}

// writeEdits writes the row of each edited extent, or its deletion.
func (x *extentEditor) writeEdits(writer *sstable.Writer) (err error) {
	for _, end := range slices.Sorted(maps.Keys(x.editedEnds)) {
		key := []byte(extentKeyPrefix + end)
		if e, isPresent := x.tree.Get(extent{Range: kv.Range{End: []byte(end)}}); isPresent {
			value := binary.AppendUvarint(binary.AppendUvarint(nil, e.fileNumber), uint64(e.size))
			err = errors.Join(err, writer.Set(key, append(value, e.Begin...)))
		} else {
			err = errors.Join(err, writer.Delete(key))
		}
	}
	return err
}

// finishEdits forgets the edits, and returns the run files that they have retired.
func (x *extentEditor) finishEdits() (retiredNumbers []uint64) {
	retiredNumbers = x.retiredNumbers
	x.editedEnds, x.retiredNumbers = map[string]bool{}, nil
	return retiredNumbers
}

// loadExtents reads the stored extents, and deletes the run files that none of them names.
func (db *DB) loadExtents() error {
	db.extents = newExtentEditor()
	bounds := kv.PrefixRange([]byte(extentKeyPrefix))
	iterator, err := db.tree.NewIter(&pebble.IterOptions{LowerBound: bounds.Begin, UpperBound: bounds.End})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value := bytes.NewBuffer(iterator.Value())
		fileNumber, numberErr := binary.ReadUvarint(value)
		size, sizeErr := binary.ReadUvarint(value)
		if numberErr != nil || sizeErr != nil {
			return errors.Join(fmt.Errorf("%w: extent %.12x is malformed", pebble.ErrCorruption, iterator.Key()), iterator.Close())
		}
		keys := kv.Range{Begin: bytes.Clone(value.Bytes()), End: bytes.Clone(iterator.Key()[len(extentKeyPrefix):])}
		db.extents.addExtent(extent{keys, fileNumber, int64(size)})
	}
	if err := iterator.Close(); err != nil {
		return err
	}
	db.extents.finishEdits()
	return removeFiles(db.disk, db.fs.PathJoin(db.config.Directory, runDirectory), func(name string) bool {
		fileNumber, isRun := parseRunName(name)
		return isRun && db.extents.extentCounts[fileNumber] == 0
	})
}
