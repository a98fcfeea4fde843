package archive

import (
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// defaultMaxMergeWidth layers take 30 MB in a merge, or up to 150 MB if all are long.
const defaultMaxMergeWidth = 64

// View is the rows of a backup at one version. It is safe for concurrent use.
type View struct {
	Location blob.Location
	// Base holds rows in key order, and Logs the changes to them, oldest first.
	Base, Logs []File
	// Version is where Logs end.
	Version kv.Version
	// IgnoresRangeClears shows the rows that only a range clear deleted, such as those of a dropped table.
	IgnoresRangeClears bool

	// Scratch holds a scan's temporary files, under ScratchPrefix, if Logs has more than MaxMergeWidth files.
	Scratch       blob.Location
	ScratchPrefix string
	// MaxMergeWidth bounds the layers of one merge, and so its memory. 0 selects the default.
	MaxMergeWidth int
}

// Scan calls visit with each row of keyRange in key order. visit may keep the row.
// Scan verifies each block before it passes on any of its rows.
//
// It is an external merge sort: groups of log files are first merged into temporary
// layers, and groups of those, until one merge can take them all.
func (v *View) Scan(ctx context.Context, keyRange kv.Range, visit func(key, value []byte) error) (err error) {
	if keyRange.IsEmpty() {
		return nil
	}
	width, layers, location := cmp.Or(v.MaxMergeWidth, defaultMaxMergeWidth), make([]layer, len(v.Logs)), v.Location
	for i := range v.Logs {
		layers[i].files = v.Logs[i : i+1]
	}
	if len(layers) > width {
		prefix := v.ScratchPrefix + rand.Text() + "/"
		defer func() { err = errors.Join(err, blob.DeleteAll(context.WithoutCancel(ctx), v.Scratch, prefix)) }()
		for ; len(layers) > width; location = v.Scratch {
			if layers, err = v.mergeGroups(ctx, location, layers, width, keyRange, prefix); err != nil {
				return err
			}
		}
	}
	sources := []source{{v.Location, layer{files: v.Base}}}
	_, err = v.mergeSources(ctx, appendSources(sources, location, layers), keyRange, func(newest entry) error {
		if newest.kind == kindClear {
			return nil
		}
		return visit(newest.key, newest.value)
	})
	return err
}

// source is a layer and the location of its files.
type source struct {
	location blob.Location
	layer
}

func appendSources(sources []source, location blob.Location, layers []layer) []source {
	for _, added := range layers {
		sources = append(sources, source{location, added})
	}
	return sources
}

// mergeGroups replaces each group of width layers by one layer in v.Scratch.
func (v *View) mergeGroups(ctx context.Context, location blob.Location, layers []layer, width int, keyRange kv.Range, prefix string) ([]layer, error) {
	var merged []layer
	for group := range slices.Chunk(layers, width) {
		var result layer
		writer := NewWriter(v.Scratch, prefix)
		flush := func() error {
			files, err := writer.Flush(ctx)
			result.files = append(result.files, files...)
			return err
		}
		clears, err := v.mergeSources(ctx, appendSources(nil, location, group), keyRange, func(newest entry) error {
			if writer.encoder.addEntry(newest); writer.IsFull() {
				return flush()
			}
			return nil
		})
		if err == nil {
			err = flush()
		}
		if err != nil {
			return nil, err
		}
		result.clears = clears
		merged = append(merged, result)
	}
	return merged, nil
}

// mergeSources emits the newest entry of each key, as kindSet or kindClear, unless a range
// clear has deleted it. sources are oldest first. It returns their range clears.
func (v *View) mergeSources(ctx context.Context, sources []source, keyRange kv.Range, emit func(entry) error) ([]kv.Range, error) {
	ctx, cancel := context.WithCancel(ctx)
	var fetches sync.WaitGroup
	defer fetches.Wait()
	defer cancel()
	decompressor, all := newDecompressor(), make([]*cursor, len(sources))
	for rank, from := range sources {
		results := make(chan fetchResult)
		all[rank] = &cursor{rank: rank, keyRange: keyRange, clears: from.clears, results: results, decompressor: decompressor}
		fetches.Go(func() { fetchLayer(ctx, from.location, from.files, keyRange, results) })
	}
	var cursors cursorHeap
	var clears []kv.Range
	var rankedClears []rankedClear
	for _, c := range all {
		if hasEntry, err := c.advance(ctx); err != nil {
			return nil, err
		} else if hasEntry {
			heap.Push(&cursors, c)
		}
		for _, cleared := range c.clears {
			if !v.IgnoresRangeClears && !cleared.Intersect(keyRange).IsEmpty() {
				// The keys are copied so that they do not keep each file's index in memory.
				cleared = kv.Range{Begin: bytes.Clone(cleared.Begin), End: bytes.Clone(cleared.End)}
				clears, rankedClears = append(clears, cleared), append(rankedClears, rankedClear{cleared, c.rank})
			}
		}
	}
	return clears, v.drainCursors(ctx, cursors, newClearSweep(rankedClears), emit)
}

func (v *View) drainCursors(ctx context.Context, cursors cursorHeap, sweep *clearSweep, emit func(entry) error) error {
	var previousKey []byte
	for len(cursors) > 0 {
		first := cursors[0]
		if v.IgnoresRangeClears && first.kind == kindSetThenRangeClear {
			first.kind = kindSet
		}
		if !bytes.Equal(first.key, previousKey) && first.kind != kindSetThenRangeClear && !sweep.isCleared(first.key, first.rank) {
			if err := emit(first.entry); err != nil {
				return err
			}
		}
		previousKey = first.key
		if hasEntry, err := first.advance(ctx); err != nil {
			return err
		} else if hasEntry {
			heap.Fix(&cursors, 0)
		} else {
			heap.Pop(&cursors)
		}
	}
	return nil
}

// cursorHeap has the lowest key first, and for one key the newest layer.
type cursorHeap []*cursor

func (h cursorHeap) Len() int      { return len(h) }
func (h cursorHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(c any)   { *h = append(*h, c.(*cursor)) }

func (h cursorHeap) Less(i, j int) bool {
	return cmp.Or(bytes.Compare(h[i].key, h[j].key), h[j].rank-h[i].rank) < 0
}

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
