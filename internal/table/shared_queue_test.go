package table

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// makeTransfer credits two items, given as "table", "id", "table", "id".
func makeTransfer(names ...string) *WriteRequest {
	request := &WriteRequest{Operation: TransactWriteItems}
	for pair := range slices.Chunk(names, 2) {
		credit := makeCredit(pair[1], 1)
		credit.TableName = pair[0]
		request.Actions = append(request.Actions, credit)
	}
	request.Identity.InvocationID = formatID("transfer", int(time.Now().UnixMicro()))
	return request
}

// The store has no reservations, so the queues must become one or pause each other.
func TestQueuesOfSeveralTablesDoNotStarveEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t, 4)
		storeDescriptor(t, cluster, "ledgers", makeKeySchema(1, "account_id:S"))
		latencies := cluster.sendWrites(t, 3000, 1500, func(i int) *WriteRequest {
			if i%2 == 0 {
				return makeTransfer("accounts", "a", "ledgers", "a")
			}
			return makeTransfer("ledgers", "a", "ledgers", "b")
		})
		if slowest := slices.Max(latencies); slowest > time.Second {
			t.Errorf("a write starved for %v of simulated time", slowest)
		}
		checkBalance(t, cluster.nodes[0], "a", 1500)
	})
}
