package walk

import (
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/expiry"
	"github.com/beacon-ledger/lamina/internal/table/index"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// timeToLiveIndexName is not a legal name for a secondary index.
const timeToLiveIndexName = "(time to live)"

// Index is a secondary index or the time-to-live index, which are built and
// checked in the same way.
type Index struct {
	ID   uint32
	Name string
	// State points into the table's descriptor.
	State *catalog.IndexState
	// Secondary is nil for the time-to-live index.
	Secondary *catalog.Index
	table     *catalog.Table
}

// ListIndexes returns every index of table.
func ListIndexes(table *catalog.Table) []Index {
	var indexes []Index
	for _, secondary := range table.Indexes {
		indexes = append(indexes, Index{secondary.ID, secondary.Name, &secondary.State, secondary, table})
	}
	if timeToLive := table.TimeToLive; timeToLive != nil {
		indexes = append(indexes, Index{timeToLive.IndexID, timeToLiveIndexName, &timeToLive.State, nil, table})
	}
	return indexes
}

// FindIndex returns the index of table with the given id, if it exists.
func FindIndex(table *catalog.Table, id uint32) (Index, bool) {
	for _, candidate := range ListIndexes(table) {
		if candidate.ID == id {
			return candidate, true
		}
	}
	return Index{}, false
}

// BuildEntry returns the entry of the loaded item at itemKey, or false if it has none.
func (i Index) BuildEntry(itemKey []byte, stored *record.Record, chunkSize record.ChunkSize) (kv.Row, bool) {
	if i.Secondary != nil {
		return index.BuildEntry(i.table, i.Secondary, stored, chunkSize)
	}
	key := expiry.BuildEntryKey(i.table.TimeToLive, itemKey, stored.Item)
	return kv.Row{Key: key, Value: []byte{}}, key != nil
}
