package schema

import (
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// BuildTable validates r and returns its descriptor, without ids or a stream.
func (r *CreateTableRequest) BuildTable(tableName string, now time.Time) (*catalog.Table, error) {
	if err := r.checkConstraints(); err != nil {
		return nil, err
	}
	table := &catalog.Table{Name: tableName, CreatedAt: now}
	if err := checkTags(r.Tags); err != nil {
		return nil, err
	}
	if err := r.apply(table, now); err != nil {
		return nil, err
	}
	if err := r.checkCombinations(); err != nil {
		return nil, err
	}
	switch stream := r.StreamSpecification; {
	case r.ResourcePolicy != "" || r.VectorIndexes != nil || r.GlobalTableSourceArn != "":
		return nil, item.InvalidParameterErrorf("ResourcePolicy, VectorIndexes and GlobalTableSourceArn are not supported")
	case stream != nil && !*stream.StreamEnabled && stream.StreamViewType != "":
		return nil, item.InvalidParameterErrorf("Table is being created with a stream disabled, UpdateViewType should not be specified")
	case len(r.AttributeDefinitions) < len(r.KeySchema):
		return nil, item.ValidationErrorf("Invalid KeySchema: Some index key attribute have no definition")
	case r.LocalSecondaryIndexes != nil && len(r.LocalSecondaryIndexes) == 0:
		return nil, item.InvalidParameterErrorf("List of LocalSecondaryIndexes is empty")
	case r.GlobalSecondaryIndexes != nil && len(r.GlobalSecondaryIndexes) == 0:
		return nil, item.InvalidParameterErrorf("List of GlobalSecondaryIndexes is empty")
	}
	return table, r.applyKeys(table)
}

func (r *CreateTableRequest) checkConstraints() error {
	var c constraints
	c.checkPresent("attributeDefinitions", r.AttributeDefinitions != nil)
	c.checkAttributeDefinitions(r.AttributeDefinitions)
	c.checkKeySchema("keySchema", r.KeySchema, maxTableKeyAttributes)
	for i := range r.GlobalSecondaryIndexes {
		c.checkIndex(formatMemberPrefix("globalSecondaryIndexes", i), &r.GlobalSecondaryIndexes[i], maxGlobalIndexKeyAttributes)
	}
	for i := range r.LocalSecondaryIndexes {
		c.checkIndex(formatMemberPrefix("localSecondaryIndexes", i), &r.LocalSecondaryIndexes[i], maxTableKeyAttributes)
	}
	c.checkSettings(&r.TableSettings)
	return c.getError()
}

// applyKeys sets the key schema and the indexes of table.
func (r *CreateTableRequest) applyKeys(table *catalog.Table) error {
	types, err := buildAttributeTypes(r.AttributeDefinitions)
	if err != nil {
		return err
	}
	table.KeySchema, err = types.buildKeySchema(r.KeySchema, maxTableKeyAttributes)
	if err != nil {
		return err
	}
	for i := range r.GlobalSecondaryIndexes {
		if _, err := addIndex(table, &r.GlobalSecondaryIndexes[i], types, false); err != nil {
			return err
		}
	}
	for i := range r.LocalSecondaryIndexes {
		if _, err := addIndex(table, &r.LocalSecondaryIndexes[i], types, true); err != nil {
			return err
		}
	}
	if len(collectAttributeTypes(table)) != len(types) {
		return item.InvalidParameterErrorf("Number of attributes in KeySchema does not exactly match number of attributes defined in AttributeDefinitions")
	}
	return nil
}

// CheckDeletable returns the reason why DeleteTable must refuse table, if any.
func CheckDeletable(table *catalog.Table) error {
	if table.DeletionProtection {
		return item.ValidationErrorf("Resource cannot be deleted as it is currently protected against deletion. Disable deletion protection first.")
	}
	if findBackfillingIndex(table) != nil {
		return inUseErrorf("Cannot delete table while indexes are being created, updated, or deleted.")
	}
	return nil
}
