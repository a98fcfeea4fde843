package load

import (
	"cmp"
	"context"

	"github.com/beacon-ledger/lamina/internal/bulk"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/index"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// Encoder turns items with valid keys into rows. Equal items give equal rows. It is not safe for concurrent use.
type Encoder struct {
	table   *catalog.Table
	indexes index.Writer
	// These are reused buffers.
	key, head  []byte
	mutations  []kv.Mutation
	emptyArena keys.Arena
}

// NewEncoder returns an Encoder for table.
func NewEncoder(table *catalog.Table, chunkSize record.ChunkSize) *Encoder {
	const arenaKeyCount = 128
	return &Encoder{table: table, indexes: index.Writer{Arena: new(keys.Arena), ChunkSize: chunkSize, Monitor: new(index.Monitor)}, emptyArena: keys.NewArena(arenaKeyCount)}
}

// EncodeItem appends the chunks and index entries of it to derived. It also returns the
// item's own row, which is valid until the next call.
func (e *Encoder) EncodeItem(derived bulk.Rows, it item.Item) (key, head []byte, _ bulk.Rows) {
	*e.indexes.Arena = e.emptyArena
	e.key, _ = record.AppendKey(e.key[:0], e.table, it)
	var absent, stored record.Record
	stored.Image, e.mutations = e.indexes.ChunkSize.BuildRepeatableImage(e.mutations[:0], e.table, e.key, it)
	e.mutations = e.indexes.AppendMutations(e.mutations, e.table, &absent, &stored)
	for i := range e.mutations {
		derived = derived.Append(e.mutations[i].Key, e.mutations[i].Value)
	}
	e.head = stored.AppendHead(e.head[:0], e.table)
	return e.key, e.head, derived
}

// SortedLoader takes items in key order, so that only their chunks and index entries need the
// table's sort. It is not safe for concurrent use.
type SortedLoader struct {
	ctx     context.Context
	encoder *Encoder
	items   *bulk.Writer
	sorter  *bulk.Sorter
	derived bulk.Rows // a reused buffer
	// unflushed counts the items since the last Flush.
	unflushed catalog.Usage
}

// NewSortedLoader returns a SortedLoader for table. The caller must call Close.
func NewSortedLoader(ctx context.Context, store kv.Store, table *catalog.Table, chunkSize record.ChunkSize) *SortedLoader {
	return &SortedLoader{ctx: ctx, encoder: NewEncoder(table, chunkSize), items: NewWriter(ctx, store, table), sorter: bulk.Sort{Store: store, TableID: table.ID}.NewSorter(ctx)}
}

// AddItem does not keep it. It may return the error of an earlier item.
func (l *SortedLoader) AddItem(it item.Item) error {
	l.unflushed.ItemCount, l.unflushed.SizeBytes = l.unflushed.ItemCount+1, l.unflushed.SizeBytes+int64(it.Size())
	key, head, derived := l.encoder.EncodeItem(l.derived[:0], it)
	l.derived = derived
	return cmp.Or(l.sorter.AddRows(derived), l.items.AddRow(key, head))
}

// Flush stores the items since the last call. The writes of save belong in the job's
// checkpoint: they add the rows to the sort, and the items to the count that DescribeTable shows.
func (l *SortedLoader) Flush() (save func(*kv.Transaction) error, err error) {
	listRuns, err := l.sorter.Flush()
	table, added := l.encoder.table, l.unflushed
	l.unflushed = catalog.Usage{}
	return func(transaction *kv.Transaction) error {
		_, tableError := ReadCreatingTable(l.ctx, transaction, table.Name, table.ID)
		statistics, err := metadata.ReadValue[catalog.Statistics](l.ctx, transaction, keys.TableStatistics(table.ID))
		usage := statistics.GetUsage(table.ID)
		usage.ItemCount, usage.SizeBytes = usage.ItemCount+added.ItemCount, usage.SizeBytes+added.SizeBytes
		return cmp.Or(tableError, err, listRuns(transaction),
			metadata.WriteValue(transaction, keys.TableStatistics(table.ID), catalog.Statistics{UsageByID: map[uint32]catalog.Usage{table.ID: usage}}))
	}, cmp.Or(l.items.Flush(), err)
}

// Close abandons the items since the last Flush.
func (l *SortedLoader) Close() { l.items.Close() }
