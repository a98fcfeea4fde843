package write

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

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

// noShape is the kv.Add.Shape of writes that no add can require.
const noShape uint64 = 0

// computeShape returns a hash of the paths that an add uses, and of the size class of the updated item
// and of each index entry that the add rewrites. An add that returns its capacity commits only after adds of its
// own shape, so whichever of their items it replaces has those units too. isCertain means that the
// capacity computed from old and updated is then that of a serial execution.
func computeShape(table *catalog.Table, update *expr.Update, old, updated item.Item) (shape uint64, isCertain bool) {
	description := make([]byte, 0, 128)
	accesses, _ := update.ListAccesses()
	for _, access := range accesses {
		for _, name := range access.Names {
			description = item.AppendName(description, name)
		}
		description = append(description, 0, byte(access.Kind))
	}
	description, isCertain = appendSizeClass(description, update, old, updated)
	for _, descriptor := range table.Indexes {
		if !index.ProjectsAny(descriptor, update.AttributeNames()) {
			continue
		}
		if newEntry := index.Project(table, descriptor, updated); newEntry != nil {
			var isEntryCertain bool
			description, isEntryCertain = appendSizeClass(description, update, index.Project(table, descriptor, old), newEntry)
			isCertain = isCertain && isEntryCertain
		}
	}
	return max(xxh3.Hash(description), noShape+1), isCertain
}

// appendSizeClass appends, for updated, an item or an entry, the size of the part that update keeps, and the write
// units, or 0 if they depend on the numbers that update sets. isCertain is also false if it is possible that the
// write changes nothing, since only a counter's change does not depend on the last write.
func appendSizeClass(dst []byte, update *expr.Update, old, updated item.Item) (_ []byte, isCertain bool) {
	keptSize, minSize, slack := updated.Size(), 0, 0
	changesCounter := false
	accesses, _ := update.ListAccesses()
	for i := range accesses {
		access := &accesses[i]
		if access.Kind != expr.AccessAdd && access.Kind != expr.AccessSet {
			continue
		}
		value := access.GetValue(updated)
		size := value.Size()
		keptSize -= size
		switch {
		case value.Type() != item.TypeNumber:
			minSize += size
		case access.Kind == expr.AccessAdd:
			changesCounter = changesCounter || access.GetValue(old) != value
			minSize, slack = minSize+minNumberSize, slack+maxCounterSize-minNumberSize
		default:
			minSize, slack = minSize+minNumberSize, slack+maxNumberSize-minNumberSize
		}
	}
	dst = binary.AppendUvarint(dst, uint64(keptSize))
	units := consumed.CountUnits(keptSize+minSize, consumed.WriteUnitSize)
	if units != consumed.CountUnits(keptSize+minSize+slack, consumed.WriteUnitSize) {
		return append(dst, 0), false
	}
	return append(dst, byte(units)), changesCounter && consumed.CountUnits(old.Size(), consumed.WriteUnitSize) <= units
}
