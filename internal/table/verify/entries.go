package verify

import (
	"bytes"
	"context"
	"errors"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/index"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/internal/table/walk"
)

// checkItems checks that each item of batch is whole and has all its entries.
func (v *verifier) checkItems(ctx context.Context, batch *walk.Batch) error {
	items, err := batch.LoadItems(ctx, batch.Rows)
	if err != nil {
		return err
	}
	type expectedEntry struct {
		target         *walk.Index
		itemKey, value []byte
		item           item.Item
	}
	var expected []expectedEntry
	var entryKeys [][]byte
	for _, target := range walk.ListIndexes(batch.Table) {
		for i, row := range batch.Rows {
			if entry, ok := target.BuildEntry(row.Key, &items[i].Record, v.chunkSize); ok {
				expected, entryKeys = append(expected, expectedEntry{&target, row.Key, entry.Value, items[i].Item}), append(entryKeys, entry.Key)
			}
		}
	}
	values, err := batch.Get(ctx, entryKeys)
	if err != nil {
		return err
	}

	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.report.ItemCount += len(items)
	for i, row := range batch.Rows {
		if errors.Is(items[i].Err, record.ErrMissingChunk) {
			v.addProblem(MissingChunk, "", row.Key)
		} else if items[i].Err != nil {
			v.addProblem(CorruptItem, "", row.Key)
		}
	}
	for i, entry := range expected {
		if values[i] == nil && *entry.target.State == catalog.IndexActive {
			v.addProblem(MissingEntry, entry.target.Name, entry.itemKey)
		}
		if values[i] == nil || bytes.Equal(values[i], entry.value) {
			continue
		}
		if secondary := entry.target.Secondary; secondary == nil || !index.HoldsProjection(batch.Table, secondary, entry.item, values[i]) {
			v.addProblem(WrongProjection, entry.target.Name, entry.itemKey)
		}
	}
	return nil
}

// listEntryRanges divides all keys of target into ranges. Both kinds of index
// have a bucket byte after their prefix.
func listEntryRanges(target walk.Index) []kv.Range {
	prefix := keys.ExpiryPrefix(target.ID)
	if target.Secondary != nil {
		prefix = keys.IndexPrefix(target.ID)
	}
	ranges := listSegments(append(bytes.Clone(prefix), 0))
	for bucket := byte(1); bucket < index.MaxBucketCount; bucket++ {
		ranges = append(ranges, kv.PrefixRange(append(bytes.Clone(prefix), bucket)))
	}
	ranges[0].Begin, ranges[len(ranges)-1].End = prefix, kv.PrefixEnd(prefix)
	return ranges
}

// checkEntries checks that each entry of batch is the one that its item implies.
func (v *verifier) checkEntries(ctx context.Context, batch *walk.Batch, indexID uint32) error {
	target, exists := walk.FindIndex(batch.Table, indexID)
	if !exists {
		return nil
	}
	itemKeys, isCorrupt := extractItemKeys(batch, target)
	heads, err := batch.Get(ctx, itemKeys)
	if err != nil {
		return err
	}
	itemRows := make([]kv.Row, len(heads))
	for i := range heads {
		itemRows[i] = kv.Row{Key: itemKeys[i], Value: heads[i]}
	}
	items, err := batch.LoadItems(ctx, itemRows)
	if err != nil {
		return err
	}

	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.report.EntryCount += len(items)
	for i, row := range batch.Rows {
		// checkItems reports a damaged item.
		if entry, _ := target.BuildEntry(itemKeys[i], &items[i].Record, v.chunkSize); isCorrupt[i] {
			v.addProblem(CorruptEntry, target.Name, row.Key)
		} else if items[i].Err == nil && !bytes.Equal(entry.Key, row.Key) {
			v.addProblem(OrphanEntry, target.Name, row.Key)
		}
	}
	return nil
}

// extractItemKeys returns the item key in each entry of batch. For a corrupt
// entry it returns a key that no item has.
func extractItemKeys(batch *walk.Batch, target walk.Index) (itemKeys [][]byte, isCorrupt []bool) {
	itemKeys, isCorrupt = make([][]byte, len(batch.Rows)), make([]bool, len(batch.Rows))
	itemPrefix := keys.ItemPrefix(batch.Table.ID)
	var decoder *index.Decoder
	if target.Secondary != nil {
		decoder = index.NewDecoder(batch.Table, target.Secondary)
	}
	for i, row := range batch.Rows {
		if decoder == nil {
			itemKeys[i] = keys.GetExpiryItemKey(row.Key)
		} else if attributes, _, err := decoder.DecodeEntry(row); err == nil {
			itemKeys[i], _ = record.AppendKey(nil, batch.Table, attributes)
		}
		isCorrupt[i] = !bytes.HasPrefix(itemKeys[i], itemPrefix)
		if isCorrupt[i] {
			itemKeys[i] = itemPrefix
		}
	}
	return itemKeys, isCorrupt
}
