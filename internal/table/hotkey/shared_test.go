package hotkey

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTablesShareAQueueOnlyWhileCallsConnectThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tables ConnectedTables
		checkQueue := func(expectedTableID uint32, tableIDs ...uint32) {
			t.Helper()
			if queueID := tables.ChooseSharedQueue(tableIDs); queueID != GetSharedQueueID(expectedTableID) {
				t.Errorf("tables %v have queue %x, expected that of table %d", tableIDs, queueID, expectedTableID)
			}
		}
		checkQueue(3, 4, 3)
		checkQueue(1, 1, 2)
		checkQueue(1, 4, 2)
		checkQueue(1, 3)
		checkQueue(5, 5, 5)

		time.Sleep(connectionPeriod)
		checkQueue(1, 3, 4)
		time.Sleep(connectionPeriod)
		checkQueue(3, 4) // Calls in table 1's queue did not renew the connection to it.
		time.Sleep(2 * connectionPeriod)
		checkQueue(4, 4)
	})
}
