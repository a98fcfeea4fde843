package kvtest

import (
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// LoadModel returns a store that holds rows and continues from version and
// storeTime, as if another process had written them. Its wall time is the clock's.
func LoadModel(rows []kv.Row, version kv.Version, storeTime time.Duration) *Model {
	model := NewModel()
	model.elapsedOffset, model.wallTimeOffset = storeTime, -storeTime
	first := model.history[0]
	first.at.Version, first.at.StoreTime = version, storeTime
	for index := range rows {
		first.rows.ReplaceOrInsert(&rows[index])
	}
	return model
}
