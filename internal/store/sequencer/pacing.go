package sequencer

import (
	"time"

	"github.com/beacon-ledger/lamina/internal/store/pacing"
	"github.com/beacon-ledger/lamina/internal/store/relay"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// recordInterval is the least time between the order records of a busy loop. It doubles
	// after a record of more than busyTransactionCount transactions.
	recordInterval       = time.Millisecond
	busyTransactionCount = 4
	// Every storage node receives every record, so the interval is also at least this much for each of
	// them, until the order tree takes over. The followers then send at most 20,000 messages a second.
	recordIntervalPerStorageNode = 50 * time.Microsecond
)

// chooseRecordInterval returns the least time between a record of transactionCount transactions and the next.
func (l *leader) chooseRecordInterval(transactionCount int) time.Duration {
	topology, storageCount := l.state.Topology, 0
	for i := range topology.Nodes {
		if topology.Nodes[i].HasRole(wire.RoleStorage) {
			storageCount++
		}
	}
	interval := pacing.ScaleStoreWait(l.config.Server.GetWorkerLoop(), recordInterval)
	if transactionCount > busyTransactionCount {
		interval *= 2
	}
	return max(interval, time.Duration(min(max(storageCount, 1), relay.MinStorageNodeCount))*recordIntervalPerStorageNode)
}
