package engine

import (
	"bytes"
	"slices"
	"sort"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/storage/writebuffer"
)

// Buffer collects the writes between two flushes. One goroutine writes to it. The zero Buffer is empty.
type Buffer struct {
	writes    writebuffer.Buffer
	cleared   spanset.Set
	files     fileList
	fileBytes int
	excised   kv.Range
	staged    *StagedRows
}

// Layer is a Buffer at one time. Its point writes override its files. The zero Layer is empty.
type Layer struct {
	writes writebuffer.View
	// cleared hides the rows of older layers, but not those of this one. It includes the spans of files.
	cleared   spanset.Set
	files     fileList
	fileBytes int
	excised   kv.Range
	staged    *StagedRows

	// The layer has all changes after the version After of the keys in Complete, and no other write to them.
	After    kv.Version
	Complete spanset.Set
	// IsBackground lets a flush of the layer run behind the other threads.
	IsBackground bool
}

// AddMutations takes sets, clears and range writes. It retains the files of ingestions.
func (b *Buffer) AddMutations(mutations []kv.Mutation) {
	b.writes.AddMutations(mutations)
	var cleared []kv.Range
	for i := range mutations {
		mutation := &mutations[i]
		if !mutation.IsRangeWrite() {
			continue
		}
		span := mutation.GetSpan().Clone() // the flush history keeps it long after the file
		var added []bufferedTable
		if mutation.Kind == kv.KindIngest {
			added = []bufferedTable{{Range: span, content: mutation.GetFile()}}
			b.fileBytes += len(mutation.Value)
		}
		cleared, b.files = append(cleared, span), b.files.replaceSpan(span, added)
	}
	if len(cleared) > 0 {
		b.cleared = b.cleared.AddRanges(cleared)
	}
}

// ExciseSpan replaces the rows of span, a result of DB.LocateDamage, by staged. The flush of b
// removes the older rows without reading them, which removes damage, and then removes staged.
// Snapshots from before that flush answer ErrReplaced for span. HasExcise must be false.
func (b *Buffer) ExciseSpan(span kv.Range, staged *StagedRows) {
	b.excised, b.staged = span, staged
	if keys := span.Intersect(kv.Range{End: kv.MaxKey}); !keys.IsEmpty() {
		b.AddMutations([]kv.Mutation{kv.Ingest(keys, nil)}) // after a range clear, the earlier point writes would hide rows of staged
		b.files = b.files.replaceSpan(keys, staged.files)
	}
}

// GetSize returns the approximate memory use in bytes.
func (b *Buffer) GetSize() int { return b.writes.GetSize() + b.fileBytes }

// CountSpans returns the count of spans that range writes have replaced, each of which slows the next one.
func (b *Buffer) CountSpans() int { return max(len(b.cleared), len(b.files)) }

// NewLayer returns the writes so far, with after and complete as those fields.
func (b *Buffer) NewLayer(after kv.Version, complete spanset.Set) Layer {
	return Layer{b.writes.NewView(), b.cleared, b.files, b.fileBytes, b.excised, b.staged, after, complete, false}
}

// GetSize returns an upper bound on the bytes that a flush of l writes, besides its staged rows.
func (l *Layer) GetSize() int { return l.writes.GetSize() + l.fileBytes }

// HasExcise reports whether Buffer.ExciseSpan has preceded l.
func (l *Layer) HasExcise() bool { return !l.excised.IsEmpty() }

// findWrite returns the last write of key. A key that a range write has removed counts as cleared.
func (l *Layer) findWrite(key []byte) (write writebuffer.Write, isFound bool, err error) {
	write, isFound = l.writes.FindWrite(key)
	if isFound || !l.cleared.ContainsKey(key) {
		return write, isFound, nil
	}
	cursor := fileCursor{files: l.files, remaining: kv.Range{Begin: key, End: kv.KeyAfter(key)}}
	row, hasRow := cursor.peekRow()
	return writebuffer.Write{Key: key, Value: row.Value, IsClear: !hasRow}, true, cursor.err
}

// bufferedTable is an ingested file that is not flushed yet. Its rows outside Range are hidden.
type bufferedTable struct {
	kv.Range
	content []byte
	// staged, unless it is nil, has the content on disk.
	staged *stagedFile
}

// fileList is immutable. Its spans are ascending and disjoint.
type fileList []bufferedTable

// findOverlapping returns the indexes of the files that share a key with span.
func (l fileList) findOverlapping(span kv.Range) (begin, end int) {
	begin = sort.Search(len(l), func(i int) bool { return bytes.Compare(l[i].End, span.Begin) > 0 })
	if span.IsEmpty() {
		return begin, begin
	}
	return begin, sort.Search(len(l), func(i int) bool { return bytes.Compare(l[i].Begin, span.End) >= 0 })
}

func (l fileList) getOverlapping(span kv.Range) fileList {
	begin, end := l.findOverlapping(span)
	return l[begin:end]
}

// replaceSpan returns l with added in place of its rows in span.
func (l fileList) replaceSpan(span kv.Range, added fileList) fileList {
	begin, end := l.findOverlapping(span)
	if begin == end && len(added) == 0 {
		return l
	}
	if begin < end {
		lower, upper := l[begin], l[end-1]
		lower.End, upper.Begin = span.Begin, span.End
		added = slices.DeleteFunc(slices.Concat(fileList{lower}, added, fileList{upper}), bufferedTable.IsEmpty)
	}
	return slices.Concat(l[:begin], added, l[end:])
}

// layerCursor visits the point writes of a Layer and the rows of its files.
type layerCursor struct {
	// Write is the current write while IsValid is true. Its slices stay valid afterwards.
	writebuffer.Write
	IsValid bool
	writes  writebuffer.Cursor
	files   fileCursor
}

// startScan positions c at the first key of bounds or, with isReverse, at the last.
func (c *layerCursor) startScan(l *Layer, bounds kv.Range, isReverse bool) {
	c.writes = l.writes.NewCursor(bounds, isReverse)
	c.files = fileCursor{files: l.files, remaining: bounds, isReverse: isReverse}
	c.selectWrite()
}

func (c *layerCursor) selectWrite() {
	c.Write, c.IsValid = c.writes.Write, c.writes.IsValid
	row, hasRow := c.files.peekRow()
	switch {
	case c.files.err != nil:
		c.IsValid = false
	case hasRow && (!c.IsValid || compareKeys(row.Key, c.Key, c.files.isReverse) < 0):
		c.Write, c.IsValid = writebuffer.Write{Key: row.Key, Value: row.Value}, true
	}
}

// advance moves a valid cursor to the next key.
func (c *layerCursor) advance() {
	if len(c.files.rows) > 0 && bytes.Equal(c.files.rows[0].Key, c.Key) {
		c.files.rows = c.files.rows[1:]
	}
	if c.writes.IsValid && bytes.Equal(c.writes.Key, c.Key) {
		c.writes.Advance()
	}
	c.selectWrite()
}

// getError returns the error that has made c invalid.
func (c *layerCursor) getError() error { return c.files.err }

// compareKeys compares in scan order.
func compareKeys(a, b []byte, isReverse bool) int {
	if isReverse {
		a, b = b, a
	}
	return bytes.Compare(a, b)
}
