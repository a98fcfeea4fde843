package maintenance

import (
	"github.com/beacon-ledger/lamina/internal/bulk"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// clearData deletes a prefix whose writers all have the table's descriptor in
// their read sets, so the descriptor change already aborts them.
func clearData(prefix []byte) kv.Mutation {
	return kv.ClearRange(kv.PrefixRange(prefix)).WithoutConflict()
}

// DropIndex deletes the entries and jobs of a secondary or time-to-live index.
// transaction must be the one that removes it from the table's descriptor.
func DropIndex(transaction *kv.Transaction, indexID uint32) {
	transaction.Write(clearData(keys.IndexPrefix(indexID)), clearData(keys.ExpiryPrefix(indexID)),
		kv.ClearRange(kv.PrefixRange(keys.IndexJobPrefix(indexID))))
}

// DropTable deletes a table's descriptor and data. Its chunks stay for as long
// as stream records and stored results can refer to them.
func DropTable(transaction *kv.Transaction, table *catalog.Table) {
	catalog.Delete(transaction, table)
	transaction.Write(clearData(keys.ItemPrefix(table.ID)), clearData(keys.DroppedChunksPrefix(table.ID)),
		catalog.DeferClear(keys.ChunkPrefix(table.ID)))
	for _, index := range table.Indexes {
		DropIndex(transaction, index.ID)
	}
	for _, key := range keys.ListLoadMarkers(table.ID) {
		transaction.Write(kv.Clear(key))
	}
	if table.IsCreating {
		bulk.ClearSort(transaction, table.ID)
	}
	if table.TimeToLive != nil {
		DropIndex(transaction, table.TimeToLive.IndexID)
	}
}
