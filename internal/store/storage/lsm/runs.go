package lsm

import (
	"bytes"
	"errors"
	"io"
	"sort"
	"sync/atomic"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/storage/sstable"
)

var allKeys = kv.Range{End: kv.MaxKey}

// tableFile is deleted when its last reference is released.
type tableFile struct {
	*sstable.Table
	io.Closer
	referenceCount atomic.Int32
}

// extent is the part of a table within a key range. It has at least one entry.
// The manifest holds the exported fields.
type extent struct {
	kv.Range
	TableNumber uint32
	// These describe the whole table.
	TableSize, EntryCount, ClearCount int64

	table *tableFile
	// size estimates the bytes of the table that are in Range.
	size int64
}

// clipExtent returns the part of e within bounds, or false if that has no entry.
func clipExtent(e extent, bounds kv.Range) (clipped extent, hasEntries bool, err error) {
	e.Range = e.Intersect(bounds)
	if first, err := new(sstable.Cursor).SeekRange(e.table.Table, e.Range, false); first == nil {
		return e, false, err
	}
	e.Begin, e.End = bytes.Clone(e.Begin), bytes.Clone(e.End) // bounds may alias a large message
	e.size, err = new(sstable.Reader).EstimateSize(e.table.Table, e.Range)
	return e, true, err
}

// extentList is immutable, sorted and disjoint. The extents of a table are adjacent, and in one list.
type extentList []extent

// searchKey returns the index of the first extent that ends above key.
func (l extentList) searchKey(key []byte) int {
	return sort.Search(len(l), func(i int) bool { return bytes.Compare(l[i].End, key) > 0 })
}

// findTable returns the table that may hold key, or nil.
func (l extentList) findTable(key []byte) *sstable.Table {
	if index := l.searchKey(key); index < len(l) && bytes.Compare(l[index].Begin, key) <= 0 {
		return l[index].table.Table
	}
	return nil
}

// getOverlapping returns the extents that share a key with bounds, unclipped.
func (l extentList) getOverlapping(bounds kv.Range) extentList {
	if bounds.IsEmpty() {
		return nil
	}
	l = l[l.searchKey(bounds.Begin):]
	return l[:sort.Search(len(l), func(i int) bool { return bytes.Compare(l[i].Begin, bounds.End) >= 0 })]
}

func (l extentList) subtractSpans(spans spanset.Set) (extentList, error) {
	if len(spans) == 0 {
		return l, nil
	}
	remaining := make(extentList, 0, len(l))
	for _, e := range l {
		if len(spans.GetOverlapping(e.Range)) == 0 {
			remaining = append(remaining, e)
			continue
		}
		for _, bounds := range spans.AppendUncovered(nil, e.Range) {
			if part, hasEntries, err := clipExtent(e, bounds); err != nil {
				return nil, err
			} else if hasEntries {
				remaining = append(remaining, part)
			}
		}
	}
	return remaining, nil
}

func (l extentList) getSize() (size int64) {
	for i := range l {
		size += l[i].size
	}
	return size
}

func (l extentList) listTables() (tables []*tableFile) {
	for i := range l {
		if i == 0 || l[i].table != l[i-1].table {
			tables = append(tables, l[i].table)
		}
	}
	return tables
}

// run has at most one entry for each key. The manifest holds its fields.
type run struct {
	Extents extentList
	// InputCount is not 0 while that many runs after this one are being merged into it.
	// All their keys are then above those of this run.
	InputCount int
}

// RunSet is the immutable content of a tree at one time.
type RunSet struct {
	tree *Tree
	// runs are ordered from the oldest. A flush only appends, so that the indexes
	// stay valid during a compaction step.
	runs           []run
	tables         []*tableFile
	referenceCount atomic.Int32
}

func (t *Tree) newRunSet(runs []run) *RunSet {
	s := &RunSet{tree: t, runs: runs}
	for i := range runs {
		s.tables = append(s.tables, runs[i].Extents.listTables()...)
	}
	for _, file := range s.tables {
		file.referenceCount.Add(1)
	}
	s.AddReference()
	return s
}

// AddReference adds to a reference that the caller holds.
func (s *RunSet) AddReference() { s.referenceCount.Add(1) }

// ReleaseReference does not block.
func (s *RunSet) ReleaseReference() {
	if s.referenceCount.Add(-1) == 0 {
		s.tree.releaseTables(s.tables)
	}
}

func (t *Tree) releaseTables(tables []*tableFile) {
	var unused []*tableFile
	for _, file := range tables {
		if file.referenceCount.Add(-1) == 0 {
			unused = append(unused, file)
		}
	}
	if len(unused) == 0 {
		return
	}
	t.deletions.Go(func() {
		for _, file := range unused {
			if err := errors.Join(file.Close(), t.options.FS.Remove(t.getTablePath(file.Number))); err != nil {
				t.options.OnBackgroundError(err)
			}
			t.DiskBytes.Add(-file.Size)
		}
	})
}

// CountRuns returns the number of sorted runs that a read may consult.
func (s *RunSet) CountRuns() int { return len(s.runs) }

// EstimateSize returns the size on disk of the blocks that may hold keys of bounds.
func (s *RunSet) EstimateSize(bounds kv.Range) (total int64, err error) {
	var reader sstable.Reader
	for i := range s.runs {
		for _, e := range s.runs[i].Extents.getOverlapping(bounds) {
			if bytes.Compare(e.Begin, bounds.Begin) < 0 || bytes.Compare(bounds.End, e.End) < 0 {
				if e.size, err = reader.EstimateSize(e.table.Table, e.Intersect(bounds)); err != nil {
					return 0, err
				}
			}
			total += e.size
		}
	}
	return total, nil
}
