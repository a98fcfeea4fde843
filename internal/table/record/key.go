package record

import (
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// Limits on the sum of the sizes of a table or index key's values.
const (
	MaxPartitionKeySize = 2048
	MaxSortKeySize      = 1024
)

// GetValueType returns the type that values of a key attribute must have.
func GetValueType(attribute catalog.KeyAttribute) item.Type {
	switch attribute.Type {
	case catalog.KeyString:
		return item.TypeString
	case catalog.KeyNumber:
		return item.TypeNumber
	default:
		return item.TypeBinary
	}
}

// AppendKey appends the store key of the item whose valid key attributes are in it.
func AppendKey(dst []byte, table *catalog.Table, it item.Item) (key []byte, partitionHash uint64) {
	partition, _ := it.Get(table.KeySchema.Partition[0].Name)
	var sort item.Value
	if len(table.KeySchema.Sort) > 0 {
		sort, _ = it.Get(table.KeySchema.Sort[0].Name)
	}
	return keys.AppendItem(dst, table.ID, partition, sort)
}

// DecodeKey appends the attributes in an item's store key to dst, in name order.
func DecodeKey(dst item.Item, table *catalog.Table, key []byte) (item.Item, error) {
	partition, sort := item.Attribute{Name: table.KeySchema.Partition[0].Name}, item.Attribute{}
	sortType := item.TypeMissing
	if len(table.KeySchema.Sort) > 0 {
		sort.Name, sortType = table.KeySchema.Sort[0].Name, GetValueType(table.KeySchema.Sort[0])
	}
	var err error
	partition.Value, sort.Value, err = keys.DecodeItem(key, sortType)
	switch {
	case err != nil:
		return nil, keys.LocateError(err, key)
	case sortType == item.TypeMissing:
		return append(dst, partition), nil
	case partition.Name < sort.Name:
		return append(dst, partition, sort), nil
	default:
		return append(dst, sort, partition), nil
	}
}
