// Package load fills a table that is still CREATING with items, their chunks and their
// index entries. No call can use such a table, so it needs no token, no stream record
// and, for most items, no read.
package load

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/index"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// Loader writes items with valid and distinct keys. Loading an equal item again, from
// any node, changes nothing. It is not safe for concurrent use.
//
// Its errors match catalog.ErrTableNotFound once the table is deleted or active.
type Loader struct {
	table     *catalog.Table
	writer    *jobs.BulkWriter
	indexes   index.Writer
	mutations []kv.Mutation // a reused buffer
}

// NewLoader returns a Loader for table. The caller must end with Flush, also after an error.
func NewLoader(ctx context.Context, store kv.Store, table *catalog.Table, chunkSize record.ChunkSize) *Loader {
	writer := jobs.NewBulkWriter(ctx, store, func(ctx context.Context, transaction *kv.Transaction) error {
		_, err := ReadCreatingTable(ctx, transaction, table.Name, table.ID)
		return err
	})
	return &Loader{table: table, writer: writer, indexes: index.Writer{Arena: new(keys.Arena), ChunkSize: chunkSize, Monitor: new(index.Monitor)}}
}

// ReadCreatingTable is catalog.Read for the table with tableID, while it is CREATING.
func ReadCreatingTable(ctx context.Context, transaction *kv.Transaction, tableName string, tableID uint32) (*catalog.Table, error) {
	table, err := catalog.Read(ctx, transaction, tableName)
	if err == nil && (table.ID != tableID || !table.IsCreating) {
		return nil, catalog.ErrTableNotFound
	}
	return table, err
}

// AddItem queues an item, and does not keep it. It may return the error of an earlier item.
func (l *Loader) AddItem(it item.Item) error {
	arena := l.indexes.Arena
	key, _ := record.AppendKey(arena.Reserve(0), l.table, it)
	key = arena.Retain(key)
	var absent, stored record.Record
	stored.Image, l.mutations = l.indexes.ChunkSize.BuildImage(l.mutations[:0], l.table, key, &absent.Image, it)
	l.mutations = l.indexes.AppendMutations(l.mutations, l.table, &absent, &stored)
	head := arena.Retain(stored.AppendHead(arena.Reserve(stored.Inline.EncodedSize()), l.table))
	l.mutations = append(l.mutations, kv.Set(key, head))
	if !stored.HasChunks() {
		return l.writer.Write(l.mutations...)
	}
	// Chunk ids are random, so a second write of the item would orphan the first one's chunks.
	mutations := l.mutations
	l.mutations = nil
	l.writer.StartTransaction(func(ctx context.Context, transaction *kv.Transaction) error {
		existing, err := transaction.Get(ctx, key)
		if err == nil && existing[0] == nil {
			transaction.Write(mutations...)
		}
		return err
	})
	return nil
}

// Flush returns once every queued item is stored.
func (l *Loader) Flush() error { return l.writer.Flush() }

// Activate ends the CREATING state of table, which aborts the writes of every Loader.
func Activate(transaction *kv.Transaction, table *catalog.Table) error {
	table.IsCreating = false
	transaction.Write(kv.Clear(keys.TableStatistics(table.ID)))
	return catalog.Write(transaction, table)
}
