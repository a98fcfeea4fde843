package importer

import (
	"context"
	"errors"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/importer/source"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// This file has the phases that look for records with one key and different contents.

const (
	rowsPerCount  = 10_000
	bytesPerCount = 1 << 20
	// itemsPerComparison bounds the heads of one read.
	itemsPerComparison = 256
)

// countItems adds the items in the job's range to the record.
func (j *job) countItems(ctx context.Context) error {
	state, unsavedCount, lastSave := j.claim.State, int64(0), time.Now()
	read := kv.RangeRead{Range: *state.Remaining, RowLimit: rowsPerCount, ByteLimit: bytesPerCount}
	for {
		var page kv.RangeResult
		err := jobs.RunTransaction(ctx, j.config.Store, kv.PriorityBackground, func(transaction *kv.Transaction) (err error) {
			page, err = transaction.GetRange(ctx, read)
			return err
		})
		if err != nil {
			return err
		}
		if err := admission.Pace(ctx, len(page.Rows)*admission.RowReadCost); err != nil {
			return err
		}
		unsavedCount += int64(len(page.Rows))
		if page.More {
			read = read.ResumeAfter(page.Rows[len(page.Rows)-1].Key)
		}
		if page.More && time.Since(lastSave) < checkpointInterval {
			continue
		}
		state.Remaining = new(read.Range)
		err = j.saveProgress(ctx, state, !page.More, func(_ *kv.Transaction, stored *Record) error {
			stored.StoredItemCount += unsavedCount
			return nil
		})
		if err != nil || !page.More {
			return err
		}
		unsavedCount, lastSave = 0, time.Now()
	}
}

var errDuplicateKey = errors.New("another record has the same key but other attributes. Remove one of them, or choose a key that is unique")

// compareBatch checks that each record equals the stored item with its key.
func (j *job) compareBatch(ctx context.Context, batch *source.Batch) error {
	items, err := batch.DecodeItems()
	for start := 0; start < len(items) && err == nil; start += itemsPerComparison {
		err = jobs.RunTransaction(ctx, j.config.Store, kv.PriorityBackground, func(transaction *kv.Transaction) error {
			index, err := j.findDifference(ctx, transaction, items[start:min(len(items), start+itemsPerComparison)])
			if err == nil && index >= 0 {
				return batch.NewError(start+index, errDuplicateKey)
			}
			return err
		})
	}
	return err
}

// findDifference returns the index of the first of items that is not the stored one, or -1.
func (j *job) findDifference(ctx context.Context, transaction *kv.Transaction, items []item.Item) (int, error) {
	itemKeys := make([][]byte, len(items))
	for i, it := range items {
		itemKeys[i], _ = record.AppendKey(nil, j.table, it)
	}
	heads, err := transaction.Get(ctx, itemKeys...)
	if err != nil {
		return 0, err
	}
	for i, head := range heads {
		stored, err := record.Decode(j.table, itemKeys[i], head)
		if err == nil && stored.NeedsLoad() {
			err = record.Load(ctx, j.config.Store, transaction.At.Version, &stored.Image)
		}
		if err != nil || !stored.Item.Equal(items[i]) {
			return i, err
		}
	}
	return -1, nil
}
