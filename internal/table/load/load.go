// Package load fills a table that is still CREATING with items, their chunks and their
// index entries, through package bulk. No call can use such a table, so it needs no token,
// no stream record and no read.
package load

import (
	"cmp"
	"context"

	"github.com/beacon-ledger/lamina/internal/bulk"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// Start begins the load of table, which it empties. The caller then writes the descriptor.
func Start(transaction *kv.Transaction, table *catalog.Table) error {
	table.LoadVersion = transaction.At.Version
	transaction.Write(kv.ClearRange(kv.PrefixRange(keys.ItemPrefix(table.ID))), kv.ClearRange(kv.PrefixRange(keys.ChunkPrefix(table.ID))))
	for _, index := range table.Indexes {
		transaction.Write(kv.ClearRange(kv.PrefixRange(keys.IndexPrefix(index.ID))))
	}
	return bulk.StartSort(transaction, table.ID)
}

// SplitTable prepares the store for about byteCount bytes of items in table.
func SplitTable(ctx context.Context, store kv.Store, table *catalog.Table, byteCount int64) {
	bulk.SplitPrefixes(ctx, store, byteCount, keys.RunBlockPrefix(table.ID, 0), keys.ItemPrefix(table.ID))
	var indexPrefixes [][]byte
	for _, index := range table.Indexes {
		indexPrefixes = append(indexPrefixes, keys.IndexBucketPrefix(index.ID, 0))
	}
	bulk.SplitPrefixes(ctx, store, byteCount/4, indexPrefixes...)
}

// ReadCreatingTable is catalog.Read for the table with tableID, while it is CREATING.
// It returns the descriptor with kv.ErrRangesReverted if the load must not continue; see Abort.
func ReadCreatingTable(ctx context.Context, transaction *kv.Transaction, tableName string, tableID uint32) (*catalog.Table, error) {
	table, err := catalog.Read(ctx, transaction, tableName)
	if err != nil || table.ID != tableID || !table.IsCreating {
		return nil, cmp.Or(err, catalog.ErrTableNotFound)
	}
	return table, kv.CheckNoReversion(ctx, transaction, table.LoadVersion)
}

// NewWriter returns a writer of table's rows. Its errors match catalog.ErrTableNotFound once the table is deleted or active.
func NewWriter(ctx context.Context, store kv.Store, table *catalog.Table) *bulk.Writer {
	return bulk.NewWriter(ctx, store, func(ctx context.Context, transaction *kv.Transaction) error {
		_, err := ReadCreatingTable(ctx, transaction, table.Name, table.ID)
		return err
	})
}

// Activate ends the CREATING state of table, which aborts all writes of its load.
func Activate(transaction *kv.Transaction, table *catalog.Table) error {
	table.IsCreating, table.LoadVersion = false, 0
	for _, key := range keys.ListLoadMarkers(table.ID) {
		transaction.Write(kv.Set(key, []byte{}))
	}
	transaction.Write(kv.Clear(keys.TableStatistics(table.ID)))
	bulk.ClearSort(transaction, table.ID)
	return catalog.Write(transaction, table)
}
