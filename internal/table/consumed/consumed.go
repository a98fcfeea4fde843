// Package consumed computes the capacity units that a call would have cost on DynamoDB.
package consumed

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// A unit covers this many bytes of an item.
const (
	WriteUnitSize = 1024
	ReadUnitSize  = 4096
	// TransactionFactor multiplies a table's units, but not its indexes'.
	TransactionFactor = 2
)

// CountUnits returns the units of an item of size bytes, at least 1.
func CountUnits(size, unitSize int) float64 { return float64(max(1, (size+unitSize-1)/unitSize)) }

// CountReadUnits is CountUnits for a read.
func CountReadUnits(size int, isConsistent bool) float64 {
	if isConsistent {
		return CountUnits(size, ReadUnitSize)
	}
	return CountUnits(size, ReadUnitSize) / 2
}

// EnsureEntry returns the element of list for tableName, added if absent.
func EnsureEntry(list *[]Capacity, tableName string, isWrite bool) *Capacity {
	i := slices.IndexFunc(*list, func(capacity Capacity) bool { return capacity.TableName == tableName })
	if i < 0 {
		i, *list = len(*list), append(*list, Capacity{TableName: tableName, IsWrite: isWrite})
	}
	return &(*list)[i]
}

// AddIndexUnits adds units to the element of c.Indexes for descriptor.
func (c *Capacity) AddIndexUnits(descriptor *catalog.Index, units float64) {
	c.addIndexCapacity(IndexCapacity{IndexName: descriptor.Name, IsLocal: descriptor.IsLocal, Units: units})
}

func (c *Capacity) addIndexCapacity(added IndexCapacity) {
	if i := slices.IndexFunc(c.Indexes, func(capacity IndexCapacity) bool { return capacity.IndexName == added.IndexName }); i >= 0 {
		c.Indexes[i].Units += added.Units
	} else {
		c.Indexes = append(c.Indexes, added)
	}
}

// Merge adds the units of added to list, table by table.
func Merge(list, added []Capacity) []Capacity {
	for _, capacity := range added {
		entry := EnsureEntry(&list, capacity.TableName, capacity.IsWrite)
		entry.TableUnits += capacity.TableUnits
		for _, index := range capacity.Indexes {
			entry.addIndexCapacity(index)
		}
	}
	return list
}

// Detail is the ReturnConsumedCapacity parameter.
type Detail uint8

// The values of Detail.
// Stored format: they are part of fingerprints.
const (
	DetailNone    Detail = 0
	DetailTotal   Detail = 1
	DetailIndexes Detail = 2
)

// Capacity is what a call would have cost on one DynamoDB table.
type Capacity struct {
	TableName string
	// IsWrite tells write units from read units.
	IsWrite    bool
	TableUnits float64
	// Indexes omits the indexes that the call did not touch.
	Indexes []IndexCapacity
}

// IndexCapacity is one index's part of a Capacity.
type IndexCapacity struct {
	IndexName string
	IsLocal   bool
	Units     float64
}

// GetTotalUnits returns the units of the table and its indexes.
func (c *Capacity) GetTotalUnits() float64 {
	total := c.TableUnits
	for _, index := range c.Indexes {
		total += index.Units
	}
	return total
}
