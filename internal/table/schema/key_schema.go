package schema

import (
	"fmt"
	"strings"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

const (
	keyTypeHash  = "HASH"
	keyTypeRange = "RANGE"

	// The most attributes of each key type.
	maxTableKeyAttributes       = 1
	maxGlobalIndexKeyAttributes = 4
)

func (c *constraints) checkAttributeDefinitions(definitions []AttributeDefinition) {
	for i, definition := range definitions {
		prefix := formatMemberPrefix("attributeDefinitions", i)
		c.checkText(prefix+"attributeName", definition.AttributeName, 1, maxKeyNameLength)
		c.checkEnum(prefix+"attributeType", definition.AttributeType, "B", "N", "S")
	}
}

func (c *constraints) checkKeySchema(path string, elements []KeySchemaElement, maxPerKeyType int64) {
	if !c.checkPresent(path, elements != nil) {
		return
	}
	formatted := make([]string, len(elements))
	for i, element := range elements {
		prefix := formatMemberPrefix(path, i)
		c.checkText(prefix+"attributeName", element.AttributeName, 1, maxKeyNameLength)
		c.checkEnum(prefix+"keyType", element.KeyType, keyTypeHash, keyTypeRange)
		formatted[i] = fmt.Sprintf("KeySchemaElement(attributeName=%s, keyType=%s)", element.AttributeName, element.KeyType)
	}
	c.checkBounds(path, "["+strings.Join(formatted, ", ")+"]", "length", int64(len(elements)), 1, 2*maxPerKeyType)
}

// attributeTypes maps the name of a key attribute to its type.
type attributeTypes map[string]catalog.KeyType

func buildAttributeTypes(definitions []AttributeDefinition) (attributeTypes, error) {
	types := attributeTypes{}
	for _, definition := range definitions {
		if types[definition.AttributeName] != "" {
			return nil, item.ValidationErrorf("Attribute Name is duplicated: %s", definition.AttributeName)
		}
		types[definition.AttributeName] = catalog.KeyType(definition.AttributeType)
	}
	return types, nil
}

func (types attributeTypes) buildKeySchema(elements []KeySchemaElement, maxPerKeyType int) (catalog.KeySchema, error) {
	var keySchema catalog.KeySchema
	for i, element := range elements {
		attribute := catalog.KeyAttribute{Name: element.AttributeName, Type: types[element.AttributeName]}
		switch isHash := element.KeyType == keyTypeHash; {
		case i == 0 && !isHash:
			return keySchema, item.ValidationErrorf("Invalid KeySchema: The first KeySchemaElement is not a HASH key type")
		case i == 1 && isHash && maxPerKeyType == 1:
			return keySchema, item.ValidationErrorf("Invalid KeySchema: The second KeySchemaElement is not a RANGE key type")
		case isHash && len(keySchema.Sort) > 0:
			return keySchema, item.ValidationErrorf("Invalid KeySchema: All HASH key attributes must precede the RANGE key attributes")
		case keySchema.Contains(attribute.Name):
			return keySchema, item.ValidationErrorf("Invalid KeySchema: Two KeySchemaElements have the same name: %s", attribute.Name)
		case attribute.Type == "":
			return keySchema, item.InvalidParameterErrorf("Some index key attributes are not defined in AttributeDefinitions. Keys: [%s]", attribute.Name)
		case isHash:
			keySchema.Partition = append(keySchema.Partition, attribute)
		default:
			keySchema.Sort = append(keySchema.Sort, attribute)
		}
	}
	if max(len(keySchema.Partition), len(keySchema.Sort)) > maxPerKeyType {
		return keySchema, item.ValidationErrorf("Invalid KeySchema: A key can have at most %[1]d HASH and %[1]d RANGE attributes", maxPerKeyType)
	}
	return keySchema, nil
}

func describeKeySchema(keySchema catalog.KeySchema) []KeySchemaElement {
	var elements []KeySchemaElement
	for _, attribute := range keySchema.Partition {
		elements = append(elements, KeySchemaElement{attribute.Name, keyTypeHash})
	}
	for _, attribute := range keySchema.Sort {
		elements = append(elements, KeySchemaElement{attribute.Name, keyTypeRange})
	}
	return elements
}

// collectAttributeTypes returns the key attributes of table and its indexes.
func collectAttributeTypes(table *catalog.Table) attributeTypes {
	attributes := table.KeySchema.ListAttributes()
	for _, index := range table.Indexes {
		attributes = append(attributes, index.KeySchema.ListAttributes()...)
	}
	types := attributeTypes{}
	for _, attribute := range attributes {
		types[attribute.Name] = attribute.Type
	}
	return types
}
