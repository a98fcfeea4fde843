package table

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/index"
)

const (
	writeUnitSize = 1024
	readUnitSize  = 4096
	// transactionUnitFactor multiplies a table's units, but not its indexes'.
	transactionUnitFactor = 2
)

func countUnits(size, unitSize int) float64 { return float64(max(1, (size+unitSize-1)/unitSize)) }

func countReadUnits(size int, isConsistent bool) float64 {
	if isConsistent {
		return countUnits(size, readUnitSize)
	}
	return countUnits(size, readUnitSize) / 2
}

// ensureCapacityEntry returns the element of list for tableName, added if absent.
func ensureCapacityEntry(list *[]ConsumedCapacity, tableName string, isWrite bool) *ConsumedCapacity {
	i := slices.IndexFunc(*list, func(capacity ConsumedCapacity) bool { return capacity.TableName == tableName })
	if i < 0 {
		i, *list = len(*list), append(*list, ConsumedCapacity{TableName: tableName, IsWrite: isWrite})
	}
	return &(*list)[i]
}

func (c *ConsumedCapacity) addIndexUnits(descriptor *catalog.Index, units float64) {
	i := slices.IndexFunc(c.Indexes, func(capacity IndexCapacity) bool { return capacity.IndexName == descriptor.Name })
	if i < 0 {
		i, c.Indexes = len(c.Indexes), append(c.Indexes, IndexCapacity{IndexName: descriptor.Name, IsLocal: descriptor.IsLocal})
	}
	c.Indexes[i].Units += units
}

// addWriteCapacity adds the cost of taking one item from before to after.
func (r *writeResult) addWriteCapacity(table *catalog.Table, before, after item.Item, isTransaction bool) {
	size := max(before.Size(), after.Size())
	units := countUnits(size, writeUnitSize)
	if isTransaction {
		units *= transactionUnitFactor
		ensureCapacityEntry(&r.replayCapacity, table.Name, false).TableUnits += transactionUnitFactor * countReadUnits(size, true)
	}
	capacity := ensureCapacityEntry(&r.capacity, table.Name, true)
	capacity.TableUnits += units
	for _, descriptor := range table.Indexes {
		oldEntry, newEntry := index.Project(table, descriptor, before), index.Project(table, descriptor, after)
		switch {
		case oldEntry.Equal(newEntry):
		case oldEntry == nil || newEntry == nil || index.HasSameKey(descriptor, before, after):
			capacity.addIndexUnits(descriptor, countUnits(max(oldEntry.Size(), newEntry.Size()), writeUnitSize))
		default:
			capacity.addIndexUnits(descriptor, countUnits(oldEntry.Size(), writeUnitSize)+countUnits(newEntry.Size(), writeUnitSize))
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
