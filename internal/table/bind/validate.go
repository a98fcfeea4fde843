package bind

import (
	"fmt"
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

const notValidPrefix = "One or more parameter values are not valid. "

// ErrKeyMismatch means that a key does not have exactly the attributes of its table's key.
var ErrKeyMismatch = &KeyTypeError{"The provided key element does not match the schema"}

// KeyTypeError is a missing, extra, oversized or wrong-typed key attribute. It cancels a
// transaction, where other invalid keys are a plain ValidationException.
type KeyTypeError struct{ Message string }

func (e *KeyTypeError) Error() string { return e.Message }

func (e *KeyTypeError) Unwrap() error { return &item.ValidationError{Message: e.Message} }

func describeEmptyKey(value item.Value) string {
	typeName := "string"
	if value.Type() == item.TypeBinary {
		typeName = "binary"
	}
	return "The AttributeValue for a key attribute cannot contain an empty " + typeName + " value."
}

// KeyPart is the partition or the sort attributes of a key.
type KeyPart struct {
	Attributes []catalog.KeyAttribute
	maxSize    int
}

// SplitKeySchema returns the partition part, then the sort part.
func SplitKeySchema(keySchema catalog.KeySchema) [2]KeyPart {
	return [2]KeyPart{{keySchema.Partition, record.MaxPartitionKeySize}, {keySchema.Sort, record.MaxSortKeySize}}
}

// ValidateSize checks a value of the right type for one of p's attributes.
func (p KeyPart) ValidateSize(name string, value item.Value) error {
	switch size := value.Size(); {
	case size == 0:
		return item.ValidationErrorf("%s%s Key: %s", notValidPrefix, describeEmptyKey(value), name)
	case size <= p.maxSize:
		return nil
	case p.maxSize == record.MaxPartitionKeySize:
		return &KeyTypeError{fmt.Sprintf("%sSize of hashkey has exceeded the maximum size limit of%d bytes", item.InvalidParameterPrefix, p.maxSize)}
	default:
		return &KeyTypeError{fmt.Sprintf("%sAggregated size of all range keys has exceeded the size limit of %d bytes", item.InvalidParameterPrefix, p.maxSize)}
	}
}

// ValidateKey checks that key holds exactly the table's key attributes.
func ValidateKey(table *catalog.Table, key item.Item) error {
	if len(key) != len(table.KeySchema.Partition)+len(table.KeySchema.Sort) {
		return ErrKeyMismatch
	}
	return ValidateKeyAttributes(table.KeySchema, key, false)
}

// ValidateKeyAttributes checks that it has a valid value for each key attribute.
// namesAttribute selects the detailed messages of PutItem.
func ValidateKeyAttributes(keySchema catalog.KeySchema, it item.Item, namesAttribute bool) error {
	for _, part := range SplitKeySchema(keySchema) {
		for _, attribute := range part.Attributes {
			switch value, exists := it.Get(attribute.Name); {
			case value.Type() == record.GetValueType(attribute):
				if err := part.ValidateSize(attribute.Name, value); err != nil {
					return err
				}
			case !namesAttribute:
				return ErrKeyMismatch
			case !exists:
				return &KeyTypeError{fmt.Sprintf("%sMissing the key %s in the item", item.InvalidParameterPrefix, attribute.Name)}
			default:
				return &KeyTypeError{fmt.Sprintf("%sType mismatch for key %s expected: %s actual: %s",
					item.InvalidParameterPrefix, attribute.Name, attribute.Type, value.Type())}
			}
		}
	}
	return nil
}

// ValidateUpdatedNames checks that an update of the attributes names changes no key attribute.
func ValidateUpdatedNames(names []string, isKey func(name string) bool) error {
	if i := slices.IndexFunc(names, isKey); i >= 0 {
		return item.InvalidParameterErrorf("Cannot update attribute %s. This attribute is part of the key", names[i])
	}
	return nil
}

// ValidateIndexKeys checks the index key attributes of it that differ from those
// of beforeUpdate, which is nil for a put. An item that is older than an index
// may keep an invalid key, and so may one written during the backfill.
func ValidateIndexKeys(table *catalog.Table, beforeUpdate, it item.Item) error {
	for _, index := range table.Indexes {
		if index.State != catalog.IndexActive {
			continue
		}
		for _, part := range SplitKeySchema(index.KeySchema) {
			if err := part.validateIndexValues(index.Name, beforeUpdate, it); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p KeyPart) validateIndexValues(indexName string, beforeUpdate, it item.Item) error {
	totalSize, changedName := 0, ""
	for _, attribute := range p.Attributes {
		value, exists := it.Get(attribute.Name)
		size := value.Size()
		totalSize += size
		if previous, _ := beforeUpdate.Get(attribute.Name); !exists || value == previous {
			continue
		}
		changedName = attribute.Name
		switch {
		case value.Type() != record.GetValueType(attribute):
			return &KeyTypeError{fmt.Sprintf("%sType mismatch for Index Key %s Expected: %s Actual: %s IndexName: %s",
				item.InvalidParameterPrefix, attribute.Name, attribute.Type, value.Type(), indexName)}
		case size == 0 && beforeUpdate != nil:
			return item.ValidationErrorf("%sThe update expression attempted to update a secondary index key to a value that is not supported. %s",
				notValidPrefix, describeEmptyKey(value))
		case size == 0:
			return item.ValidationErrorf("%sA value specified for a secondary index key is not supported. %s IndexName: %s, IndexKey: %s",
				notValidPrefix, describeEmptyKey(value), indexName, attribute.Name)
		}
	}
	if totalSize > p.maxSize && changedName != "" {
		return item.InvalidParameterErrorf("Size limit exceeded for Index Key %s Actual Size: %d bytes Max Size: %d bytes IndexName: %s",
			changedName, totalSize, p.maxSize, indexName)
	}
	return nil
}

// MaxTransactionPayloadSize bounds a transaction's request, or its response.
const MaxTransactionPayloadSize = 4 << 20
