package jobs

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// A batch is small enough that applying it delays a storage node's next commit by about a millisecond.
	bulkBatchBytes       = 256 << 10
	maxConcurrentBatches = 4
)

// BulkWriter commits blind writes of distinct keys in concurrent transactions, at
// background priority. It is not safe for concurrent use.
type BulkWriter struct {
	ctx   context.Context
	store kv.Store
	// checkFence reads, in each transaction, a key that is written before anyone else uses
	// the data. A delayed or repeated transaction then cannot overwrite a later value.
	checkFence func(context.Context, *kv.Transaction) error

	batch         []kv.Mutation
	batchBytes    int
	commits       *errgroup.Group
	commitContext context.Context
}

// NewBulkWriter returns a writer whose transactions first call checkFence, and end with its error.
// The caller must end with Flush, also after an error.
func NewBulkWriter(ctx context.Context, store kv.Store, checkFence func(context.Context, *kv.Transaction) error) *BulkWriter {
	w := &BulkWriter{ctx: ctx, store: store, checkFence: checkFence}
	w.startGroup()
	return w
}

func (w *BulkWriter) startGroup() {
	w.commits, w.commitContext = errgroup.WithContext(w.ctx)
	w.commits.SetLimit(maxConcurrentBatches)
}

// Write queues mutations for one transaction. It keeps their keys and values, but not the slice.
// It returns the error of an earlier transaction.
func (w *BulkWriter) Write(mutations ...kv.Mutation) error {
	for _, mutation := range mutations {
		mutation = mutation.WithoutConflict()
		w.batch, w.batchBytes = append(w.batch, mutation), w.batchBytes+mutation.Size()
	}
	if w.batchBytes < bulkBatchBytes {
		return nil
	}
	w.startBatch()
	return context.Cause(w.commitContext)
}

func (w *BulkWriter) startBatch() {
	batch := w.batch
	w.batch, w.batchBytes = make([]kv.Mutation, 0, len(batch)+len(batch)/8), 0
	w.StartTransaction(func(_ context.Context, transaction *kv.Transaction) error {
		transaction.Request.Mutations = batch
		return nil
	})
}

// StartTransaction runs body as one of the writer's transactions, for writes that depend
// on a read. body runs again after an abort, and after an unknown outcome.
func (w *BulkWriter) StartTransaction(body func(context.Context, *kv.Transaction) error) {
	ctx := w.commitContext
	w.commits.Go(func() error {
		for {
			err := RunTransaction(ctx, w.store, kv.PriorityBackground, func(transaction *kv.Transaction) error {
				if err := w.checkFence(ctx, transaction); err != nil {
					return err
				}
				return body(ctx, transaction)
			})
			if !errors.Is(err, kv.ErrUnknownOutcome) || ctx.Err() != nil {
				return err
			}
		}
	})
}

// Flush returns once every queued write has committed. After an error, every later Flush fails too.
func (w *BulkWriter) Flush() error {
	if len(w.batch) > 0 {
		w.startBatch()
	}
	if err := w.commits.Wait(); err != nil {
		return err
	}
	w.startGroup()
	return nil
}
