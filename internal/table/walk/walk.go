// Package walk processes key ranges that are too large for one transaction, in
// batches of bounded memory. Each batch has its own snapshot, and the table's
// descriptor as of that snapshot.
package walk

import (
	"context"
	"errors"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/index"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// Limits of one batch.
const (
	maxBatchRows   = 500
	maxBatchBytes  = 512 << 10
	maxBatchChunks = 128
	batchTimeout   = 30 * time.Second
)

// overloadDelay is the pause after admission control refuses a batch.
const overloadDelay = 250 * time.Millisecond

// Walker reads the key ranges of tables. It is safe for concurrent use.
type Walker struct {
	Store   kv.Store
	Catalog *catalog.Cache
}

// Batch is the first rows of a range. They are not in the read set of
// Transaction, which commits at background priority if a Visitor writes to it.
type Batch struct {
	Transaction *kv.Transaction
	Table       *catalog.Table
	Rows        []kv.Row
	// loadedBytes is about the size of the chunks that were read.
	loadedBytes int
}

// Visitor processes a batch that has at least one row. If it, or the commit of
// its writes, fails with an abort, it runs again on a newer snapshot.
type Visitor func(context.Context, *Batch) error

// VisitBatch processes the first batch of remaining, and returns the rest of the
// range. It returns catalog.ErrTableNotFound if table has been deleted.
//
// If ctx has an admission gate, the batch's cost delays the return, so that background
// work takes only the capacity that calls leave.
func (w Walker) VisitBatch(ctx context.Context, table *catalog.Table, remaining kv.Range, visit Visitor) (kv.Range, error) {
	cost := 0
	rest, err := w.retryBatch(ctx, table, remaining, func(ctx context.Context, batch *Batch) error {
		err := visit(ctx, batch)
		cost += batch.loadedBytes * admission.StoredByteCost
		for _, row := range batch.Rows {
			cost += admission.ItemWriteCost + admission.StoredByteCost*len(row.Value)
		}
		return err
	})
	if err == nil && cost > 0 {
		_ = admission.Pace(ctx, cost) // The next batch reports the end of ctx.
	}
	return rest, err
}

func (w Walker) retryBatch(ctx context.Context, table *catalog.Table, remaining kv.Range, visit Visitor) (kv.Range, error) {
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	for {
		rest := remaining
		err := kv.RunTransaction(ctx, w.Store, kv.PriorityBackground, func(transaction *kv.Transaction) (err error) {
			rest.Begin, err = w.visitSnapshot(ctx, transaction, table, remaining, visit)
			return err
		})
		if err == nil {
			return rest, nil
		}
		if !errors.Is(err, kv.ErrOverloaded) || !wait.Sleep(ctx, overloadDelay) {
			return remaining, err
		}
	}
}

// visitSnapshot returns the first key that visit has not processed.
func (w Walker) visitSnapshot(ctx context.Context, transaction *kv.Transaction, table *catalog.Table, remaining kv.Range, visit Visitor) ([]byte, error) {
	current, err := w.Catalog.Get(ctx, transaction.At, table.Name)
	if err != nil {
		return nil, err
	}
	if current.ID != table.ID {
		return nil, catalog.ErrTableNotFound
	}
	results, err := w.Store.GetRanges(ctx, transaction.At.Version, []kv.RangeRead{{Range: remaining, RowLimit: maxBatchRows, ByteLimit: maxBatchBytes}})
	if err != nil || len(results[0].Rows) == 0 {
		return remaining.End, err
	}
	batch := &Batch{Transaction: transaction, Table: current, Rows: results[0].Rows}
	if err := visit(ctx, batch); err != nil || (!results[0].More && len(batch.Rows) == len(results[0].Rows)) {
		return remaining.End, err
	}
	return kv.KeyAfter(batch.Rows[len(batch.Rows)-1].Key), nil
}

// VisitRange processes all of keyRange, as VisitBatch does.
func (w Walker) VisitRange(ctx context.Context, table *catalog.Table, keyRange kv.Range, visit Visitor) (err error) {
	for err == nil && !keyRange.IsEmpty() {
		keyRange, err = w.VisitBatch(ctx, table, keyRange, visit)
	}
	return err
}

// Get reads keys at the batch's snapshot, outside its read set.
func (b *Batch) Get(ctx context.Context, keys [][]byte) ([][]byte, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	return b.Transaction.Store.Get(ctx, b.Transaction.At.Version, keys)
}

// LoadedItem is an item with its chunks, or else Err says how it is damaged.
type LoadedItem struct {
	record.Record
	Err error
}

// LoadItems decodes itemRows, the item of each of b.Rows, and reads their chunks.
// If those are too many, it loads a non-empty prefix and shortens b.Rows to match.
func (b *Batch) LoadItems(ctx context.Context, itemRows []kv.Row) ([]LoadedItem, error) {
	return b.loadItems(ctx, itemRows, func(*record.Image) bool { return false })
}

// LoadIndexedAttributes is LoadItems for b.Rows, but skips the chunks on which no
// index entry depends.
func (b *Batch) LoadIndexedAttributes(ctx context.Context, chunkSize record.ChunkSize) ([]LoadedItem, error) {
	return b.loadItems(ctx, b.Rows, func(image *record.Image) bool { return index.CanSkipChunks(b.Table, image, chunkSize) })
}

func (b *Batch) loadItems(ctx context.Context, itemRows []kv.Row, canSkipChunks func(*record.Image) bool) ([]LoadedItem, error) {
	items := make([]LoadedItem, len(itemRows))
	var images []*record.Image
	var chunkKeys [][]byte
	for i := 0; i < len(items) && len(chunkKeys) < maxBatchChunks; i++ {
		items[i].Record, items[i].Err = record.Decode(b.Table, itemRows[i].Key, itemRows[i].Value)
		images = append(images, &items[i].Image)
		if canSkipChunks(images[i]) {
			images[i].SkipChunks()
		} else {
			chunkKeys = images[i].AppendChunkKeys(chunkKeys)
		}
	}
	items, b.Rows = items[:len(images)], b.Rows[:len(images)]
	b.loadedBytes += len(chunkKeys) * int(record.DefaultChunkSize)

	store, version := b.Transaction.Store, b.Transaction.At.Version
	if err := record.Load(ctx, store, version, images...); !corruption.IsUndecodable(err) {
		return items, err
	}
	for i, image := range images {
		if err := record.Load(ctx, store, version, image); corruption.IsUndecodable(err) {
			items[i].Err = err
		} else if err != nil {
			return nil, err
		}
	}
	return items, nil
}
