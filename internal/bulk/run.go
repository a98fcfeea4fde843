package bulk

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// A block ends after blockBytes. Its last row has at most a chunk, so it fits in a store value.
	blockBytes = 32 << 10
	// A merge divides readAheadBytes among its runs, and reads them in requests of about readRequestBytes.
	readAheadBytes     = 16 << 20
	readRequestBytes   = 256 << 10
	maxConcurrentReads = 8
)

// runWriter packs ascending rows into the blocks of a run.
type runWriter struct {
	*Writer
	prefix                        []byte
	block                         Rows
	lastKey, blockKey, compressed []byte
}

func (s Sort) newRunWriter(ctx context.Context, levelNumber uint8, runID uint64) *runWriter {
	return &runWriter{Writer: NewWriter(ctx, s.Store, s.newFence(levelNumber)), prefix: s.getRunPrefix(levelNumber, runID)}
}

// AddRow keeps key until the next call.
func (w *runWriter) AddRow(key, value []byte) error {
	w.block, w.lastKey = w.block.Append(key, value), key
	if len(w.block) < blockBytes {
		return nil
	}
	return w.endBlock()
}

func (w *runWriter) endBlock() error {
	if len(w.block) == 0 {
		return nil
	}
	w.pacer.chargeCost(len(w.block) * copiedByteCost)
	w.blockKey = append(append(w.blockKey[:0], w.prefix...), w.lastKey...)
	w.compressed, w.block = s2.Encode(w.compressed[:cap(w.compressed)], w.block), w.block[:0]
	return w.Writer.AddRow(w.blockKey, w.compressed)
}

func (w *runWriter) Flush() error { return cmp.Or(w.endBlock(), w.Writer.Flush()) }

// runCursor is a position in one run.
type runCursor struct {
	// key is nil at the end, and word is its start.
	word       uint64
	key, value []byte
	rest       Rows // of the current block
	blocks     []kv.Row
	// reads are those that fetch the blocks after blocks.
	reads []kv.RangeRead
}

func (c *runCursor) isBefore(other *runCursor) bool {
	return c.word < other.word || (c.word == other.word && bytes.Compare(c.key, other.key) < 0)
}

// runMerger reads one key range of several runs.
type runMerger struct {
	store kv.Store
	// heap is a binary heap of the cursors that have not ended.
	heap []*runCursor
}

// mergeRuns calls visit with the rows of runs in keyRange, in key order. visit may keep them.
func (s Sort) mergeRuns(ctx context.Context, levelNumber uint8, runs []run, keyRange kv.Range, visit func(key, value []byte) error) error {
	m := &runMerger{store: s.Store}
	for _, merged := range runs {
		prefix := s.getRunPrefix(levelNumber, merged.ID)
		end := slices.Concat(prefix, keyRange.End)
		m.heap = append(m.heap, &runCursor{reads: []kv.RangeRead{
			{Range: kv.Range{Begin: slices.Concat(prefix, keyRange.Begin), End: end}, ByteLimit: min(readAheadBytes/len(runs), readRequestBytes)},
			{Range: kv.Range{Begin: end, End: kv.PrefixEnd(prefix)}, RowLimit: 1}, // The block that the range ends in.
		}})
	}
	for _, cursor := range m.heap {
		for isBeforeRange := true; isBeforeRange; isBeforeRange = cursor.key != nil && bytes.Compare(cursor.key, keyRange.Begin) < 0 {
			if err := m.advanceCursor(ctx, cursor); err != nil {
				return err
			}
		}
	}
	m.heap = slices.DeleteFunc(m.heap, func(cursor *runCursor) bool { return cursor.key == nil })
	slices.SortFunc(m.heap, func(x, y *runCursor) int { return bytes.Compare(x.key, y.key) })
	for len(m.heap) > 0 && bytes.Compare(m.heap[0].key, keyRange.End) < 0 {
		first := m.heap[0]
		if err := visit(first.key, first.value); err != nil {
			return err
		}
		if err := m.advanceCursor(ctx, first); err != nil {
			return err
		}
		if last := len(m.heap) - 1; first.key == nil {
			m.heap[0], m.heap = m.heap[last], m.heap[:last]
		}
		m.siftRootDown()
	}
	return nil
}

func (m *runMerger) siftRootDown() {
	heap := m.heap
	for parent, child := 0, 1; child < len(heap); parent, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].isBefore(heap[child]) {
			child++
		}
		if !heap[child].isBefore(heap[parent]) {
			return
		}
		heap[parent], heap[child] = heap[child], heap[parent]
	}
}

func (m *runMerger) advanceCursor(ctx context.Context, cursor *runCursor) (err error) {
	for len(cursor.rest) == 0 {
		switch {
		case len(cursor.blocks) > 0:
			cursor.rest, err = s2.Decode(nil, cursor.blocks[0].Value)
			if err != nil {
				return keys.LocateError(corruption.ErrCorrupt, cursor.blocks[0].Key)
			}
			cursor.blocks = slices.Delete(cursor.blocks, 0, 1)
		case len(cursor.reads) > 0:
			if err := m.readAhead(ctx); err != nil {
				return err
			}
		default:
			cursor.key = nil
			return nil
		}
	}
	cursor.key, cursor.value, cursor.rest = cursor.rest.cutFirst()
	cursor.word = getKeyWord(cursor.key, 0)
	return nil
}

// readAhead fetches blocks for every cursor that has few left. Runs are mostly consumed at
// one rate, so a round trip for each would leave the merge waiting nearly all the time.
func (m *runMerger) readAhead(ctx context.Context) error {
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentReads)
	cursors := slices.DeleteFunc(slices.Clone(m.heap), func(cursor *runCursor) bool { return len(cursor.blocks) > 1 || len(cursor.reads) == 0 })
	for request := range slices.Chunk(cursors, max(1, readRequestBytes*len(m.heap)/readAheadBytes)) {
		requests.Go(func() error { return m.readBlocks(ctx, request) })
	}
	return requests.Wait()
}

func (m *runMerger) readBlocks(ctx context.Context, cursors []*runCursor) error {
	reads := make([]kv.RangeRead, len(cursors))
	for i, cursor := range cursors {
		reads[i] = cursor.reads[0]
	}
	var results []kv.RangeResult
	err := jobs.RunTransaction(ctx, m.store, kv.PriorityBackground, func(transaction *kv.Transaction) (err error) {
		results, err = m.store.GetRanges(ctx, transaction.At.Version, reads)
		return err
	})
	if err != nil {
		return err
	}
	for i, cursor := range cursors {
		rows := results[i].Rows
		cursor.blocks = append(cursor.blocks, rows...)
		if results[i].More && reads[i].RowLimit == 0 {
			cursor.reads[0] = reads[i].ResumeAfter(rows[len(rows)-1].Key)
		} else {
			cursor.reads = cursor.reads[1:]
		}
	}
	return nil
}
