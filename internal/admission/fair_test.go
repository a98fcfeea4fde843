package admission

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func pushCall(queue *fairQueue, accessKeyID string, kind Kind, cost int64) *waiter {
	queued := &waiter{ticket: &Ticket{flowID: flowID{accessKeyID, int(kind)}, kind: kind}}
	queued.ticket.spent.Store(cost)
	queue.pushWaiter(queued)
	return queued
}

func TestBackloggedFlowsGetCostInProportionToTheirWeights(t *testing.T) {
	for seed := range uint64(20) {
		random, queue := rand.New(rand.NewPCG(seed, 0)), new(fairQueue)
		flowCount, shares := 2+random.IntN(20), map[flowID]float64{}
		for index := range flowCount {
			kind := Kind(random.IntN(int(kindCount)))
			for range 1 + random.IntN(50) { // A longer queue must not increase the share.
				pushCall(queue, strconv.Itoa(index), kind, random.Int64N(SmallCallCost))
			}
		}
		for range 5000 {
			first, cost := queue.admitFirstCall()
			ticket := first.ticket
			shares[ticket.flowID] += float64(cost) / kindWeights[ticket.kind]
			pushCall(queue, ticket.flowID.accessKeyID, ticket.kind, random.Int64N(SmallCallCost))
		}
		laminatest.RequireEqual(t, "served flows", len(shares), flowCount)
		for id, share := range shares {
			if math.Abs(share-queue.virtualTime) > SmallCallCost+callOverheadCost {
				t.Errorf("seed %d: flow %v has a share of %.0f, expected %.0f within one call",
					seed, id, share, queue.virtualTime)
			}
		}
	}
}

func TestIdleFlowSavesNoCreditAndIsRemoved(t *testing.T) {
	queue := new(fairQueue)
	for range 200 {
		pushCall(queue, "busy", KindRead, 0)
	}
	for range 100 {
		queue.admitFirstCall()
	}
	for range 100 {
		pushCall(queue, "late", KindRead, 0)
	}
	counts := map[string]int{}
	for range 21 {
		first, _ := queue.admitFirstCall()
		counts[first.ticket.flowID.accessKeyID]++
	}
	laminatest.RequireEqual(t, "admitted calls", counts, map[string]int{"busy": 10, "late": 11})
	queue.expireWaiters(time.Now())
	lengths := []int{queue.waiterCount, len(queue.backlogged), len(queue.flows)}
	laminatest.RequireEqual(t, "waiters and flows", lengths, []int{0, 0, 0})
}

func TestFlowIsChargedTheCostOfItsFinishedCalls(t *testing.T) {
	queue, counts := new(fairQueue), map[string]int{}
	costs := map[string]int64{"items": callOverheadCost, "pages": 19 * callOverheadCost}
	for range 2000 {
		pushCall(queue, "items", KindRead, 0)
		pushCall(queue, "pages", KindRead, 0)
	}
	for range 2000 {
		first, _ := queue.admitFirstCall()
		counts[first.ticket.flowID.accessKeyID]++
		first.flow.recordCost(costs[first.ticket.flowID.accessKeyID])
	}
	if ratio := counts["items"] / counts["pages"]; ratio != 9 {
		t.Errorf("the admitted calls are %v, expected a ratio of almost 10", counts)
	}
}
