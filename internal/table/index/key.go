package index

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

const (
	// maxKeyAttributes is four partition and four sort attributes.
	maxKeyAttributes = 8
	// maxEntryKeyAttributes adds the table's key attributes.
	maxEntryKeyAttributes = maxKeyAttributes + 2
)

// keyValues holds an item's partition values, then its sort values, in one index.
type keyValues struct {
	values [maxKeyAttributes]item.Value
	count  int
}

// extract fills k from it, and reports whether it has an entry. An item that is
// older than the index may hold an invalid key, and then has none.
func (k *keyValues) extract(index *catalog.Index, it item.Item) bool {
	k.count = 0
	return k.addValues(index.KeySchema.Partition, it, record.MaxPartitionKeySize) &&
		k.addValues(index.KeySchema.Sort, it, record.MaxSortKeySize)
}

func (k *keyValues) addValues(attributes []catalog.KeyAttribute, it item.Item, remainingSize int) bool {
	for _, attribute := range attributes {
		value, _ := it.Get(attribute.Name)
		if value.Type() != record.GetValueType(attribute) {
			return false
		}
		size := value.Size()
		remainingSize -= size
		if size == 0 || remainingSize < 0 {
			return false
		}
		k.values[k.count] = value
		k.count++
	}
	return true
}

func (k *keyValues) equals(other *keyValues) bool {
	return slices.Equal(k.values[:k.count], other.values[:other.count])
}

// HasSameKey reports whether two versions of an item both have an entry in
// index, with the same index key.
func HasSameKey(index *catalog.Index, before, after item.Item) bool {
	var beforeKey, afterKey keyValues
	return beforeKey.extract(index, before) && afterKey.extract(index, after) && beforeKey.equals(&afterKey)
}

func (k *keyValues) getPartition(index *catalog.Index) []item.Value {
	return k.values[:len(index.KeySchema.Partition)]
}

func (k *keyValues) appendEntryKey(dst []byte, table *catalog.Table, index *catalog.Index, it item.Item, bucket uint8) (key []byte, valueHash uint64) {
	tableKey := make([]item.Value, 0, 2)
	for _, attributes := range [...][]catalog.KeyAttribute{table.KeySchema.Partition, table.KeySchema.Sort} {
		if len(attributes) > 0 && !index.KeySchema.Contains(attributes[0].Name) {
			value, _ := it.Get(attributes[0].Name)
			tableKey = append(tableKey, value)
		}
	}
	partition := k.getPartition(index)
	dst, valueHash = keys.AppendIndexPartition(dst, index.ID, bucket, partition)
	return keys.AppendIndexPosition(dst, k.values[len(partition):k.count], tableKey), valueHash
}
