package table

import (
	"fmt"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

const (
	keyMismatchMessage = "The provided key element does not match the schema"
	notValidPrefix     = "One or more parameter values are not valid. "
)

// keyTypeError is a missing, extra or wrong-typed key attribute. It cancels a
// transaction, where other invalid keys are a plain ValidationException.
type keyTypeError struct{ message string }

func (e *keyTypeError) Error() string { return e.message }

func (e *keyTypeError) Unwrap() error { return &item.ValidationError{Message: e.message} }

func describeEmptyKey(value item.Value) string {
	typeName := "string"
	if value.Type() == item.TypeBinary {
		typeName = "binary"
	}
	return "The AttributeValue for a key attribute cannot contain an empty " + typeName + " value."
}

// keyPart is the partition or the sort attributes of a key.
type keyPart struct {
	attributes []catalog.KeyAttribute
	maxSize    int
}

func splitKeySchema(keySchema catalog.KeySchema) [2]keyPart {
	return [2]keyPart{{keySchema.Partition, record.MaxPartitionKeySize}, {keySchema.Sort, record.MaxSortKeySize}}
}

// validateSize checks a value of the right type for one of p's attributes.
func (p keyPart) validateSize(name string, value item.Value) error {
	switch size := value.Size(); {
	case size == 0:
		return item.ValidationErrorf("%s%s Key: %s", notValidPrefix, describeEmptyKey(value), name)
	case size <= p.maxSize:
		return nil
	case p.maxSize == record.MaxPartitionKeySize:
		return item.InvalidParameterErrorf("Size of hashkey has exceeded the maximum size limit of%d bytes", p.maxSize)
	default:
		return item.InvalidParameterErrorf("Aggregated size of all range keys has exceeded the size limit of %d bytes", p.maxSize)
	}
}

// validateKey checks that key holds exactly the table's key attributes.
func validateKey(table *catalog.Table, key item.Item) error {
	if len(key) != len(table.KeySchema.Partition)+len(table.KeySchema.Sort) {
		return &keyTypeError{keyMismatchMessage}
	}
	return validateKeyAttributes(table.KeySchema, key, false)
}

// validateKeyAttributes checks that it has a valid value for each key attribute.
// namesAttribute selects the detailed messages of PutItem.
func validateKeyAttributes(keySchema catalog.KeySchema, it item.Item, namesAttribute bool) error {
	for _, part := range splitKeySchema(keySchema) {
		for _, attribute := range part.attributes {
			switch value, exists := it.Get(attribute.Name); {
			case value.Type() == record.GetValueType(attribute):
				if err := part.validateSize(attribute.Name, value); err != nil {
					return err
				}
			case !namesAttribute:
				return &keyTypeError{keyMismatchMessage}
			case !exists:
				return &keyTypeError{fmt.Sprintf("%sMissing the key %s in the item", item.InvalidParameterPrefix, attribute.Name)}
			default:
				return &keyTypeError{fmt.Sprintf("%sType mismatch for key %s expected: %s actual: %s",
					item.InvalidParameterPrefix, attribute.Name, attribute.Type, value.Type())}
			}
		}
	}
	return nil
}

// validateIndexKeys checks the index key attributes of it that differ from those
// of beforeUpdate, which is nil for a put. An item that is older than an index
// may keep an invalid key, and so may one written during the backfill.
func validateIndexKeys(table *catalog.Table, beforeUpdate, it item.Item) error {
	for _, index := range table.Indexes {
		if index.State != catalog.IndexActive {
			continue
		}
		for _, part := range splitKeySchema(index.KeySchema) {
			if err := part.validateIndexValues(index.Name, beforeUpdate, it); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p keyPart) validateIndexValues(indexName string, beforeUpdate, it item.Item) error {
	totalSize, changedName := 0, ""
	for _, attribute := range p.attributes {
		value, exists := it.Get(attribute.Name)
		size := value.Size()
		totalSize += size
		if previous, _ := beforeUpdate.Get(attribute.Name); !exists || value == previous {
			continue
		}
		changedName = attribute.Name
		switch {
		case value.Type() != record.GetValueType(attribute):
			return &keyTypeError{fmt.Sprintf("%sType mismatch for Index Key %s Expected: %s Actual: %s IndexName: %s",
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

// validateAction checks an action against its table's descriptor.
func validateAction(table *catalog.Table, operation WriteOperation, action *Action) error {
	if action.Kind == ActionPut {
		if err := validateKeyAttributes(table.KeySchema, action.Item, operation != BatchWriteItem); err != nil {
			return err
		}
		return validateIndexKeys(table, nil, action.Item)
	}
	if err := validateKey(table, action.Item); err != nil {
		return err
	}
	for _, name := range action.Update.AttributeNames() {
		if table.KeySchema.Contains(name) {
			return item.InvalidParameterErrorf("Cannot update attribute %s. This attribute is part of the key", name)
		}
	}
	// The request alone shows an empty index key, so it does not cancel a transaction.
	if assigned := action.Update.ListEmptyAssignments(); assigned != nil {
		return validateIndexKeys(table, item.Item{}, assigned)
	}
	return nil
}
