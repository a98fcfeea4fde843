package table

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"
)

// drawCheckedCredit returns a credit of a random payer, on condition that the one settings item has a risk.
func drawCheckedCredit(random *rand.Rand) *WriteRequest {
	check := Action{Kind: ActionConditionCheck, TableName: "accounts", Condition: compileCondition("risk >= :0", 0)}
	check.Item = makeItem("account_id", formatID("settings", 0))
	credit := makeCredit(formatID("payer", random.IntN(payerCount)), 1)
	return &WriteRequest{Operation: TransactWriteItems, Actions: []Action{credit, check}}
}

// One call in eight writes a hot item. The others share only the checked item with it, and need no queue.
func TestCheckedItemDoesNotMoveCallsToTheQueueOfAHotItem(t *testing.T) {
	runOnBothStores(t, func(t *testing.T, cluster *simulatedCluster) {
		cluster.createAccounts(t, "settings", 1)
		cluster.createAccounts(t, "payer", payerCount)
		drawWrite := func(random *rand.Rand) *WriteRequest {
			request := drawCheckedCredit(random)
			if random.IntN(8) == 0 {
				request.Actions[0] = makeOrdinaryUpdate("hot", 0).Actions[0]
			}
			return request
		}
		cluster.runPhase(t, 24, 500*time.Millisecond, drawWrite)
		if counts := cluster.runPhase(t, 24, 300*time.Millisecond, drawWrite); counts.busiestNodeShare > 0.6 {
			t.Errorf("the counts are %+v, expected each node to commit most of its own calls", counts)
		}
	})
}

// The edit aborts every check in flight, and those calls join the queue of the checked item.
func TestQueueOfACheckedItemEndsAfterItsEdit(t *testing.T) {
	runOnBothStores(t, func(t *testing.T, cluster *simulatedCluster) {
		cluster.createAccounts(t, "settings", 1)
		cluster.createAccounts(t, "payer", payerCount)
		var callCount atomic.Int32
		counts := cluster.runPhase(t, 24, 800*time.Millisecond, func(random *rand.Rand) *WriteRequest {
			if callCount.Add(1) == 100 {
				return makeOrdinaryUpdate(formatID("settings", 0), 0)
			}
			return drawCheckedCredit(random)
		})
		if counts.forwardCount == 0 {
			t.Fatal("the edit moved no call to a queue")
		}
		counts = cluster.runPhase(t, 24, 300*time.Millisecond, drawCheckedCredit)
		if counts.busiestNodeShare > 0.6 {
			t.Errorf("after the edit the counts are %+v, expected each node to commit its own calls", counts)
		}
	})
}
