package schema

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// Limits per table, and per index for maxIncludedAttributes.
const (
	maxGlobalIndexes       = 20
	maxLocalIndexes        = 5
	maxProjectedAttributes = 100
	maxIncludedAttributes  = 20
)

func (c *constraints) checkIndex(prefix string, index *SecondaryIndex, maxPerKeyType int64) {
	c.checkName(prefix+"indexName", index.IndexName)
	c.checkKeySchema(prefix+"keySchema", index.KeySchema, maxPerKeyType)
	c.checkCapacity(prefix, &index.CapacitySettings)
	if !c.checkPresent(prefix+"projection", index.Projection != nil) {
		return
	}
	c.checkEnum(prefix+"projection.projectionType", index.Projection.ProjectionType, "ALL", "INCLUDE", "KEYS_ONLY")
	if names := index.Projection.NonKeyAttributes; names != nil {
		path := prefix + "projection.nonKeyAttributes"
		c.checkBounds(path, names, "length", int64(len(names)), 1, maxIncludedAttributes)
		for _, name := range names {
			c.checkText(path, name, 1, maxKeyNameLength)
		}
	}
}

// addIndex validates definition against table and appends it, with no id yet.
func addIndex(table *catalog.Table, definition *SecondaryIndex, types attributeTypes, isLocal bool) (*catalog.Index, error) {
	index := &catalog.Index{
		Name:             definition.IndexName,
		IsLocal:          isLocal,
		Projection:       catalog.ProjectionType(definition.Projection.ProjectionType),
		NonKeyAttributes: definition.Projection.NonKeyAttributes,
	}
	if table.FindIndex(index.Name) != nil {
		return nil, item.InvalidParameterErrorf("Duplicate index name: %s", index.Name)
	}
	var err error
	if isLocal {
		index.KeySchema, err = buildLocalKeySchema(table, definition, types)
	} else {
		index.KeySchema, err = types.buildKeySchema(definition.KeySchema, maxGlobalIndexKeyAttributes)
	}
	if err == nil {
		err = checkProjection(index)
	}
	if err == nil && !isLocal {
		err = applyIndexCapacity(table, index, &definition.CapacitySettings)
	}
	if err != nil {
		return nil, err
	}
	table.Indexes = append(table.Indexes, index)
	return index, checkIndexLimits(table)
}

func buildLocalKeySchema(table *catalog.Table, definition *SecondaryIndex, types attributeTypes) (catalog.KeySchema, error) {
	keySchema, err := types.buildKeySchema(definition.KeySchema, maxTableKeyAttributes)
	switch {
	case err != nil:
	case len(table.KeySchema.Sort) == 0:
		err = item.InvalidParameterErrorf("Table KeySchema does not have a range key, which is required when specifying a LocalSecondaryIndex")
	case len(keySchema.Sort) == 0:
		err = item.InvalidParameterErrorf("Index KeySchema does not have a range key for index: %s", definition.IndexName)
	case keySchema.Partition[0] != table.KeySchema.Partition[0]:
		err = item.InvalidParameterErrorf("Index KeySchema does not have the same leading hash key as table KeySchema for index: %s. index hash key: %s, table hash key: %s",
			definition.IndexName, keySchema.Partition[0].Name, table.KeySchema.Partition[0].Name)
	}
	return keySchema, err
}

func checkProjection(index *catalog.Index) error {
	names := index.NonKeyAttributes
	switch isInclude := index.Projection == catalog.ProjectInclude; {
	case isInclude && names == nil:
		return item.InvalidParameterErrorf("ProjectionType is INCLUDE, but NonKeyAttributes is not specified")
	case !isInclude && names != nil:
		return item.InvalidParameterErrorf("ProjectionType is %s, but NonKeyAttributes is specified", index.Projection)
	case len(slices.Compact(slices.Sorted(slices.Values(names)))) != len(names):
		return item.InvalidParameterErrorf("Duplicate element in NonKeyAttributes of index: %s", index.Name)
	}
	return nil
}

func checkIndexLimits(table *catalog.Table) error {
	localCount, projectedCount := 0, 0
	for _, index := range table.Indexes {
		projectedCount += len(index.NonKeyAttributes)
		if index.IsLocal {
			localCount++
		}
	}
	switch {
	case localCount > maxLocalIndexes:
		return item.InvalidParameterErrorf("Number of LocalSecondaryIndexes exceeds per-table limit of %d", maxLocalIndexes)
	case len(table.Indexes)-localCount > maxGlobalIndexes:
		return item.InvalidParameterErrorf("GlobalSecondaryIndex count exceeds the per-table limit of %d", maxGlobalIndexes)
	case projectedCount > maxProjectedAttributes:
		return item.InvalidParameterErrorf("Number of projected attributes in all indexes exceeds limit of %d", maxProjectedAttributes)
	}
	return nil
}

// findBackfillingIndex returns the index that is being created, or nil.
func findBackfillingIndex(table *catalog.Table) *catalog.Index {
	for _, index := range table.Indexes {
		if index.State == catalog.IndexBackfilling {
			return index
		}
	}
	return nil
}
