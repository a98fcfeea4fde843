package archive

import (
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"sync"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// selection is the changes that a merge takes from its layers.
type selection struct {
	keyRange kv.Range
	// The log's changes are limited to the seconds [startTime, endTime). An endTime of 0 is no limit.
	startTime, endTime Second
}

// includesSecond is true for 0, the second of a row that is not from a log file.
func (s *selection) includesSecond(second Second) bool {
	return second == 0 || (s.startTime <= second && (second < s.endTime || s.endTime == 0))
}

// getRank orders the changes of a merge by their second, and then by their layer.
func getRank(second Second, layerIndex int) int64 { return int64(second)<<20 + int64(layerIndex) }

// mergeLayers visits the selected entries in key order, and for one key the newest first.
// layers are oldest first. It returns their selected range clears, which sweep has too.
func mergeLayers(ctx context.Context, layers []layer, indexes *indexCache, selected selection, visit func(next entry, rank int64, sweep *clearSweep) error) ([]rangeClear, error) {
	ctx, cancel := context.WithCancel(ctx)
	var fetches sync.WaitGroup
	defer fetches.Wait()
	defer cancel()
	decompressor, all := newDecompressor(), make([]*cursor, len(layers))
	for i, from := range layers {
		all[i] = &cursor{selected: &selected, layerIndex: i, layerSecond: from.second, clears: from.clears, fetches: make(fetchQueue), decompressor: decompressor}
		fetches.Go(func() { from.fetchFiles(ctx, indexes, selected.keyRange, all[i].fetches) })
	}
	var cursors cursorHeap
	var clears []rangeClear
	var rankedClears []rankedClear
	for _, c := range all {
		if hasEntry, err := c.advance(ctx); err != nil {
			return nil, err
		} else if hasEntry {
			heap.Push(&cursors, c)
		}
		for _, cleared := range c.clears {
			cleared.second = cmp.Or(cleared.second, c.layerSecond)
			if selected.includesSecond(cleared.second) && !cleared.Intersect(selected.keyRange).IsEmpty() {
				// The keys are copied so that they do not keep each file's index in memory.
				cleared.Range = kv.Range{Begin: bytes.Clone(cleared.Begin), End: bytes.Clone(cleared.End)}
				clears, rankedClears = append(clears, cleared), append(rankedClears, rankedClear{cleared.Range, getRank(cleared.second, c.layerIndex)})
			}
		}
	}
	for sweep := newClearSweep(rankedClears); len(cursors) > 0; {
		first := cursors[0]
		if err := visit(first.entry, first.getRank(), sweep); err != nil {
			return nil, err
		}
		if hasEntry, err := first.advance(ctx); err != nil {
			return nil, err
		} else if hasEntry {
			heap.Fix(&cursors, 0)
		} else {
			heap.Pop(&cursors)
		}
	}
	return clears, nil
}

// cursorHeap has the lowest key first, and for one key the highest rank.
type cursorHeap []*cursor

func (h cursorHeap) Len() int      { return len(h) }
func (h cursorHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(c any)   { *h = append(*h, c.(*cursor)) }

func (h cursorHeap) Less(i, j int) bool {
	order := bytes.Compare(h[i].key, h[j].key)
	return order < 0 || (order == 0 && h[i].getRank() > h[j].getRank())
}

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
