package write

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/consumed"
	"github.com/beacon-ledger/lamina/internal/table/index"
)

// addCapacity adds the cost of taking one item from before to after, and of replaying that.
func (r *writeResult) addCapacity(table *catalog.Table, before, after item.Item, isTransaction bool) {
	addWriteCapacity(&r.capacity, table, before, after, isTransaction)
	if isTransaction {
		units := consumed.CountReadUnits(max(before.Size(), after.Size()), true)
		consumed.EnsureEntry(&r.replayCapacity, table.Name, false).TableUnits += consumed.TransactionFactor * units
	}
}

// addWriteCapacity adds the cost of taking one item from before to after to list.
func addWriteCapacity(list *[]consumed.Capacity, table *catalog.Table, before, after item.Item, isTransaction bool) {
	units := consumed.CountUnits(max(before.Size(), after.Size()), consumed.WriteUnitSize)
	if isTransaction {
		units *= consumed.TransactionFactor
	}
	capacity := consumed.EnsureEntry(list, table.Name, true)
	capacity.TableUnits += units
	for _, descriptor := range table.Indexes {
		oldEntry, newEntry := index.Project(table, descriptor, before), index.Project(table, descriptor, after)
		switch {
		case oldEntry.Equal(newEntry):
		case oldEntry == nil || newEntry == nil || index.HasSameKey(descriptor, before, after):
			capacity.AddIndexUnits(descriptor, consumed.CountUnits(max(oldEntry.Size(), newEntry.Size()), consumed.WriteUnitSize))
		default:
			capacity.AddIndexUnits(descriptor, consumed.CountUnits(oldEntry.Size(), consumed.WriteUnitSize)+consumed.CountUnits(newEntry.Size(), consumed.WriteUnitSize))
		}
	}
}

// addCollectionMetrics adds the item collection of key, if table has a local index.
func (r *writeResult) addCollectionMetrics(table *catalog.Table, key item.Item) {
	if !slices.ContainsFunc(table.Indexes, func(descriptor *catalog.Index) bool { return descriptor.IsLocal }) {
		return
	}
	metrics := CollectionMetrics{TableName: table.Name, PartitionKey: item.Attribute{Name: table.KeySchema.Partition[0].Name}}
	metrics.PartitionKey.Value, _ = key.Get(metrics.PartitionKey.Name)
	if !slices.Contains(r.collectionMetrics, metrics) {
		r.collectionMetrics = append(r.collectionMetrics, metrics)
	}
}
