package write

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/table/hotkey"
)

func TestPauseReachesEachOtherSharedQueueThatUsesTheTable(t *testing.T) {
	getID := hotkey.GetSharedQueueID
	queues := queueSet{queues: map[uint64]*queue{
		getID(1): {aliasIDs: []uint64{getID(1), getID(3)}},
		getID(2): {aliasIDs: []uint64{getID(2)}},
		getID(3): {aliasIDs: []uint64{getID(3)}},
	}}
	queues.pauseQueue(getID(3), getID(3), time.Second)
	for tableID, expected := range map[uint32]bool{1: true, 2: false, 3: false} {
		if isPaused := !queues.queues[getID(tableID)].pausedUntil.IsZero(); isPaused != expected {
			t.Errorf("the queue of table %d is paused: %v, expected %v", tableID, isPaused, expected)
		}
	}
}
