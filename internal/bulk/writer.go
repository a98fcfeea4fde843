package bulk

import (
	"bytes"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// A batch is small enough that applying it delays a storage node's next commit by about a
	// millisecond. Fewer rows than that are not worth a file.
	batchBytes           = 256 << 10
	maxConcurrentBatches = 4
	maxConcurrentFiles   = 2
)

// Fence reads a key that changes before anyone uses the rows, and fails if it has changed.
type Fence func(context.Context, *kv.Transaction) error

// Writer writes rows in concurrent transactions, at background priority, and yields to the
// node's calls. It is not safe for concurrent use.
type Writer struct {
	// UsesLargeFiles suits a cluster with no other traffic (see kv.FileBuilder). It must be set before the first row.
	UsesLargeFiles bool

	ctx        context.Context
	cancel     context.CancelCauseFunc
	store      kv.Store
	checkFence Fence
	commits    errgroup.Group
	pacer      pacer

	// The rows that no commit has yet are all in batch, or else all in builder.
	pendingByteCount int
	batch            []kv.Mutation
	batchByteCount   int
	arena            keys.Arena
	builder          kv.FileBuilder
	// fileBegin is the first key in builder, or nil.
	fileBegin, lastKey []byte
}

// NewWriter returns a Writer whose transactions each call checkFence. The caller must call Close.
func NewWriter(ctx context.Context, store kv.Store, checkFence Fence) *Writer {
	w := &Writer{store: store, checkFence: checkFence}
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	w.pacer.ctx = w.ctx
	w.commits.SetLimit(maxConcurrentBatches)
	if store.GetCapabilities().Ingester != nil {
		w.commits.SetLimit(maxConcurrentFiles)
	}
	return w
}

// AddRow copies a row. Until Flush, each key must be above the previous one, and if they have
// one keys.GetOwnerPrefix, any stored row between them may be deleted. It may return an earlier row's error.
func (w *Writer) AddRow(key, value []byte) error {
	return w.addRow(key, value, true)
}

// AddUnsortedRow is AddRow for a class of keys that come in any order. It deletes nothing, and is slower.
func (w *Writer) AddUnsortedRow(key, value []byte) error { return w.addRow(key, value, false) }

func (w *Writer) addRow(key, value []byte, isSorted bool) error {
	if len(w.lastKey) > 0 && !bytes.HasPrefix(key, keys.GetOwnerPrefix(w.lastKey)) {
		w.commitPendingRows()
	}
	w.lastKey, w.pendingByteCount = append(w.lastKey[:0], key...), w.pendingByteCount+len(key)+len(value)
	if w.fileBegin != nil {
		w.addFileRow(key, value)
	} else {
		w.addBatchRow(key, value, isSorted)
	}
	w.pacer.chargeCost((len(key) + len(value)) * copiedByteCost)
	if w.ctx.Err() == nil {
		return nil
	}
	return context.Cause(w.ctx)
}

func (w *Writer) addBatchRow(key, value []byte, isSorted bool) {
	row := w.arena.Retain(append(append(w.arena.Reserve(len(key)+len(value)), key...), value...))
	mutation := kv.Set(row[:len(key):len(key)], row[len(key):]).WithoutConflict()
	w.batch, w.batchByteCount = append(w.batch, mutation), w.batchByteCount+mutation.Size()
	if w.batchByteCount < batchBytes {
		return
	}
	ingester := w.store.GetCapabilities().Ingester
	if ingester == nil || !isSorted {
		w.commitPendingRows()
		return
	}
	if w.builder == nil {
		w.builder = ingester.NewFileBuilder()
		if w.UsesLargeFiles {
			w.builder.UseLargeFiles()
		}
	}
	for _, batched := range w.batch {
		w.addFileRow(batched.Key, batched.Value)
	}
	w.batch, w.batchByteCount = w.batch[:0], 0
}

func (w *Writer) addFileRow(key, value []byte) {
	if w.ctx.Err() != nil { // The builder may have failed.
		return
	}
	if w.fileBegin == nil {
		w.fileBegin = key // It is a batch's copy.
	}
	if err := w.builder.AddRow(key, value); err != nil {
		w.cancel(err)
	} else if w.builder.IsFull() {
		w.commitFile(key)
	}
}

// chargeCommit pays for a whole commit before its file is compressed. Jobs that paid row
// by row would advance in step, and then take all cores at the same moment.
func (w *Writer) chargeCommit() {
	w.pacer.chargeCost(w.pendingByteCount * committedByteCost)
	w.pendingByteCount = 0
}

func (w *Writer) commitFile(lastKey []byte) {
	w.chargeCommit()
	ingestion, err := w.builder.Finish(kv.Range{Begin: w.fileBegin, End: kv.KeyAfter(lastKey)})
	w.fileBegin = nil
	if err != nil {
		w.cancel(err)
		return
	}
	w.startCommit([]kv.Mutation{ingestion})
}

func (w *Writer) commitPendingRows() {
	if w.fileBegin != nil && w.ctx.Err() == nil {
		w.commitFile(w.lastKey)
	} else if len(w.batch) > 0 {
		w.chargeCommit()
		w.startCommit(w.batch)
		w.batch, w.batchByteCount = nil, 0
	}
}

func (w *Writer) startCommit(mutations []kv.Mutation) {
	w.commits.Go(func() error {
		err := jobs.RunIdempotentTransaction(w.ctx, w.store, kv.PriorityBackground, func(transaction *kv.Transaction) error {
			transaction.Request.Mutations = mutations
			return w.checkFence(w.ctx, transaction)
		})
		if err != nil {
			w.cancel(err)
		}
		return nil
	})
}

// Flush returns once every row is stored. After an error, every later Flush fails too.
func (w *Writer) Flush() error {
	w.commitPendingRows()
	_ = w.commits.Wait() // The first error is the cause of w.ctx.
	return context.Cause(w.ctx)
}

// Close abandons the rows since the last Flush, some of which may be stored.
func (w *Writer) Close() {
	w.cancel(nil)
	_ = w.commits.Wait()
}
