package write

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/expr"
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

// The sizes that a number can have: any, and a counter of an add.
const (
	minNumberSize  = 1
	maxNumberSize  = 22
	maxCounterSize = 12
)

// appendSizeClasses appends to an add's shape the write units of the updated item, and of
// each index entry that the add rewrites. An add commits only after adds of its own shape,
// so whichever of their items it replaces has those units too. isCertain means that the
// capacity computed from old and updated is therefore that of a serial execution.
func appendSizeClasses(shape []byte, table *catalog.Table, update *expr.Update, old, updated item.Item) (_ []byte, isCertain bool) {
	class, isCertain := classifySize(update, old, updated)
	shape = append(shape, class)
	for _, descriptor := range table.Indexes {
		if !index.ProjectsAny(descriptor, update.AttributeNames()) {
			continue
		}
		if newEntry := index.Project(table, descriptor, updated); newEntry != nil {
			class, isEntryCertain := classifySize(update, index.Project(table, descriptor, old), newEntry)
			shape = append(shape, class)
			isCertain = isCertain && isEntryCertain
		}
	}
	return shape, isCertain
}

// classifySize returns the write units of updated, an item or an entry, or 0 if they depend
// on the numbers that update sets. isCertain is also false if it is possible that the
// write changes nothing, since only a counter's change does not depend on the last write.
func classifySize(update *expr.Update, old, updated item.Item) (class byte, isCertain bool) {
	minSize, slack := updated.Size(), 0
	changesCounter := false
	for i, name := range update.AttributeNames() {
		value, _ := updated.Get(name)
		if value.Type() != item.TypeNumber {
			continue
		}
		minSize -= value.Size() - minNumberSize
		if update.IsCounter(i) {
			oldValue, _ := old.Get(name)
			changesCounter = changesCounter || oldValue != value
			slack += maxCounterSize - minNumberSize
		} else {
			slack += maxNumberSize - minNumberSize
		}
	}
	units := consumed.CountUnits(minSize, consumed.WriteUnitSize)
	if units != consumed.CountUnits(minSize+slack, consumed.WriteUnitSize) {
		return 0, false
	}
	return byte(units), changesCounter && consumed.CountUnits(old.Size(), consumed.WriteUnitSize) <= units
}
