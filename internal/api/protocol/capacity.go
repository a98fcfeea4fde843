package protocol

import (
	"strconv"

	"github.com/beacon-ledger/lamina/internal/table"
)

// capacityFormat is the shape of ConsumedCapacity in one class of operations.
type capacityFormat uint8

const (
	singleCapacity      capacityFormat = iota // An object.
	batchCapacity                             // An array.
	transactionCapacity                       // An array that also tells read units from write units.
)

func (c *call) appendCapacity(dst []byte, tables []table.ConsumedCapacity, format capacityFormat) []byte {
	if len(tables) == 0 {
		return dst
	}
	dst = appendMemberName(dst, "ConsumedCapacity")
	if format == singleCapacity {
		return c.appendTableCapacity(dst, &tables[0], format)
	}
	dst = append(dst, '[')
	for index := range tables {
		dst = c.appendTableCapacity(appendSeparator(dst), &tables[index], format)
	}
	return append(dst, ']')
}

func (c *call) appendTableCapacity(dst []byte, capacity *table.ConsumedCapacity, format capacityFormat) []byte {
	unitNames := []string{"CapacityUnits", "ReadCapacityUnits"}
	if format != transactionCapacity {
		unitNames = unitNames[:1]
	} else if capacity.IsWrite {
		unitNames[1] = "WriteCapacityUnits"
	}
	dst = appendStringMember(append(dst, '{'), "TableName", c.getTableSpelling(capacity.TableName))
	dst = appendUnitMembers(dst, unitNames, capacity.GetTotalUnits())
	if c.root.getCapacityDetail() == table.CapacityIndexes {
		dst = appendUnitsObject(dst, "Table", unitNames, capacity.TableUnits)
		dst = appendIndexCapacity(dst, "GlobalSecondaryIndexes", false, unitNames, capacity.Indexes)
		dst = appendIndexCapacity(dst, "LocalSecondaryIndexes", true, unitNames, capacity.Indexes)
	}
	return append(dst, '}')
}

// appendIndexCapacity omits the member if no index has the given locality.
func appendIndexCapacity(dst []byte, name string, isLocal bool, unitNames []string, indexes []table.IndexCapacity) []byte {
	object := append(appendMemberName(dst, name), '{')
	emptyLength := len(object)
	for _, index := range indexes {
		if index.IsLocal == isLocal {
			object = appendUnitsObject(object, index.IndexName, unitNames, index.Units)
		}
	}
	if len(object) == emptyLength {
		return dst
	}
	return append(object, '}')
}

func appendUnitsObject(dst []byte, name string, unitNames []string, units float64) []byte {
	return append(appendUnitMembers(append(appendMemberName(dst, name), '{'), unitNames, units), '}')
}

func appendUnitMembers(dst []byte, unitNames []string, units float64) []byte {
	for _, name := range unitNames {
		dst = strconv.AppendFloat(appendMemberName(dst, name), units, 'f', 1, 64) // Units are multiples of 0.5.
	}
	return dst
}
