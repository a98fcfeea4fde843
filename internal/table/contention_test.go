package table

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

// commitCounts counts the calls in the store transactions of one node.
type commitCounts struct {
	kv.Store
	// evaluatedCount includes the calls of aborted transactions.
	evaluatedCount, committedCount atomic.Int64
	// mergedAddCount counts the adds, other than links, of the groups of several calls that committed.
	mergedAddCount atomic.Int64
	// wideCommitCount counts the transactions that read merchantCount keys beside their calls' tokens.
	wideCommitCount atomic.Int64
	// overlappingCount counts the calls that committed in a transaction which started while another was active.
	activeCount, overlappingCount atomic.Int64
}

func (c *commitCounts) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	isOverlapping := c.activeCount.Add(1) > 1
	stamp, err := c.Store.Commit(ctx, request)
	c.activeCount.Add(-1)
	c.evaluatedCount.Add(int64(request.CallCount))
	if request.CallCount > 0 && len(request.ReadKeys) >= merchantCount+request.CallCount {
		c.wideCommitCount.Add(1)
	}
	if err != nil {
		return stamp, err
	}
	c.committedCount.Add(int64(request.CallCount))
	if isOverlapping {
		c.overlappingCount.Add(int64(request.CallCount))
	}
	for _, add := range request.Adds {
		if request.CallCount > 1 && !add.CoversWholeValue() {
			c.mergedAddCount.Add(1)
		}
	}
	return stamp, nil
}

// countCommits returns the store of the cluster's next node.
func (c *simulatedCluster) countCommits(store kv.Store) kv.Store {
	counts := &commitCounts{Store: store}
	c.commitCounts = append(c.commitCounts, counts)
	return counts
}

// phaseCounts describes the writes of one phase of a test.
type phaseCounts struct {
	// evaluationsPerCall is 1 if no transaction aborted.
	evaluationsPerCall float64
	// busiestNodeShare is the fraction of the calls that the busiest node committed.
	busiestNodeShare float64
	// overlapShare is the fraction of the calls whose commit started during another of the same node.
	overlapShare float64
	forwardCount int64
}

// runPhase has clientCount clients write in a closed loop for duration of simulated time.
func (c *simulatedCluster) runPhase(
	t *testing.T, clientCount int, duration time.Duration, drawWrite func(*rand.Rand) *WriteRequest,
) phaseCounts {
	start, firstForwardCount := time.Now(), c.forwardCount.Load()
	for _, counts := range c.commitCounts {
		counts.evaluatedCount.Store(0)
		counts.committedCount.Store(0)
		counts.wideCommitCount.Store(0)
		counts.overlappingCount.Store(0)
	}
	var clients sync.WaitGroup
	for client := range clientCount {
		random := rand.New(rand.NewPCG(uint64(client), uint64(duration)))
		clients.Go(func() {
			for time.Since(start) < duration {
				c.sendWrite(t, c.nodes[client%len(c.nodes)], drawWrite(random))
			}
		})
	}
	clients.Wait()
	var evaluated, committed, busiest, overlapping float64
	for _, counts := range c.commitCounts {
		evaluated += float64(counts.evaluatedCount.Load())
		committed += float64(counts.committedCount.Load())
		overlapping += float64(counts.overlappingCount.Load())
		busiest = max(busiest, float64(counts.committedCount.Load()))
	}
	forwardCount := c.forwardCount.Load() - firstForwardCount
	counts := phaseCounts{evaluated / committed, busiest / committed, overlapping / committed, forwardCount}
	t.Logf("%v calls in %v: %+v", committed, duration, counts)
	return counts
}

const feeAccountCount, merchantCount, payerCount int = 16, 100, 1000

func (c *simulatedCluster) createAccounts(t *testing.T, prefix string, count int) {
	for first := 0; first < count; first += 100 {
		request := &WriteRequest{Operation: TransactWriteItems}
		for i := first; i < min(count, first+100); i++ {
			account := makeItem("account_id", formatID(prefix, i), "balance", 0, "risk", 0)
			request.Actions = append(request.Actions, Action{TableName: "accounts", Item: account})
		}
		c.sendWrite(t, c.nodes[0], request)
	}
}

func (c *simulatedCluster) createMarketplace(t *testing.T) {
	c.createAccounts(t, "fee", feeAccountCount)
	c.createAccounts(t, "merchant", merchantCount)
	c.createAccounts(t, "payer", payerCount)
}

// drawFeePayment returns credits of a merchant with Zipf skew, a fee account and a payer.
func drawFeePayment(random *rand.Rand) *WriteRequest {
	merchant := int(math.Pow(float64(merchantCount), random.Float64())) - 1
	return &WriteRequest{Operation: TransactWriteItems, Actions: []Action{
		makeCredit(formatID("merchant", merchant), 1),
		makeCredit(formatID("fee", random.IntN(feeAccountCount)), 1),
		makeCredit(formatID("payer", random.IntN(payerCount)), 1),
	}}
}

// makeExclusive turns credits into updates that can never be commit-time adds.
func makeExclusive(request *WriteRequest) *WriteRequest {
	for i := range request.Actions {
		request.Actions[i].Update = compileUpdate("SET risk = if_not_exists(balance, :0) ADD balance :1", 0, 1)
	}
	return request
}

// runOnBothStores runs test on the built-in store, and on a store with no adds and no reservations.
func runOnBothStores(t *testing.T, test func(*testing.T, *simulatedCluster)) {
	t.Run("built-in store", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			cluster, _ := startBuiltInCluster(t)
			test(t, cluster)
		})
	})
	t.Run("no capabilities", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) { test(t, startSimulatedCluster(t, 3)) })
	})
}

// A group that wrote its calls' fee accounts exclusively would abort every other payment. Their
// queues would then abort each other, with no end and over ten evaluations for each call.
func TestEditsAndChecksOfAMerchantDoNotSpreadToFeeAccounts(t *testing.T) {
	const clientCount, maxEvaluationsPerCall = 48, 1.3
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := startBuiltInCluster(t)
		cluster.createMarketplace(t)
		counts := cluster.runPhase(t, clientCount, time.Second, func(random *rand.Rand) *WriteRequest {
			request := drawFeePayment(random)
			switch merchant := &request.Actions[0]; random.IntN(100) {
			case 0:
				merchant.Update = compileUpdate("SET risk = :0 REMOVE closed_at", random.IntN(1000)) // It cannot be an add.
				return makeSingleWrite(*merchant)
			case 1:
				merchant.Kind, merchant.Update = ActionConditionCheck, nil
				merchant.Condition = compileCondition("risk >= :0", 0)
			}
			return request
		})
		if counts.evaluationsPerCall > maxEvaluationsPerCall {
			t.Errorf("beside edits and checks, a call took %v evaluations", counts.evaluationsPerCall)
		}
		cluster.runPhase(t, clientCount, 900*time.Millisecond, drawFeePayment)
		// A node learns that an item takes adds again from its own next call on it.
		counts = cluster.runPhase(t, clientCount, 200*time.Millisecond, drawFeePayment)
		if counts.evaluationsPerCall > 1.05 || counts.forwardCount > int64(merchantCount)/2 {
			t.Errorf("a second after the last edit, the counts are %+v, expected only direct adds", counts)
		}
	})
}

// Each put makes one merchant exclusive. A queue that kept adding to the others would abort at each of their puts.
func TestPutsOfManyMerchantsDoNotKeepAbortingAQueue(t *testing.T) {
	const clientCount, maxEvaluationsPerCall = 48, 1.15
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := startBuiltInCluster(t)
		cluster.createMarketplace(t)
		drawTransfer := func(random *rand.Rand) *WriteRequest {
			request := drawFeePayment(random)
			request.Actions = request.Actions[:1]
			for other := request.Actions[0]; len(request.Actions) < 2; other = drawFeePayment(random).Actions[0] {
				if !other.Item.Equal(request.Actions[0].Item) {
					request.Actions = append(request.Actions, other)
				}
			}
			return request
		}
		drawWrite := func(random *rand.Rand) *WriteRequest {
			request := drawTransfer(random)
			if random.IntN(10) > 0 {
				return request
			}
			merchant := request.Actions[0].Item.With("balance", toValue(random.Int()%1000))
			return makeSingleWrite(Action{TableName: "accounts", Item: merchant})
		}
		cluster.runPhase(t, clientCount, time.Second, drawWrite)
		if counts := cluster.runPhase(t, clientCount, 1500*time.Millisecond, drawWrite); counts.evaluationsPerCall > maxEvaluationsPerCall {
			t.Errorf("beside puts, a call took %v evaluations", counts.evaluationsPerCall)
		}
		cluster.runPhase(t, clientCount, 1500*time.Millisecond, drawTransfer)
		if counts := cluster.runPhase(t, clientCount, 200*time.Millisecond, drawTransfer); counts.forwardCount > int64(merchantCount) {
			t.Errorf("after the last put, the counts are %+v, expected only direct adds", counts)
		}
	})
}

// The sequencer remembers about 40 of an item's fields, so these adds conflict whenever they leave their queue.
func TestItemWithHundredsOfBusyCountersStaysInItsQueue(t *testing.T) {
	const clientCount, counterCount, maxEvaluationsPerCall = 128, 200, 1.005
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := startBuiltInClusterWithDelay(t, 4*time.Millisecond)
		account, updates := makeItem("account_id", "hot"), make([]Action, counterCount)
		for i := range updates {
			name := fmt.Sprint("counter", i)
			account, updates[i] = account.With(name, toValue(0)), makeCredit("hot", 1)
			updates[i].Update = compileUpdate("ADD "+name+" :0", 1)
		}
		cluster.sendWrite(t, cluster.nodes[0], makeSingleWrite(Action{TableName: "accounts", Item: account}))
		drawWrite := func(random *rand.Rand) *WriteRequest { return makeSingleWrite(updates[random.IntN(counterCount)]) }
		cluster.runPhase(t, clientCount, time.Second, drawWrite)
		if counts := cluster.runPhase(t, clientCount, 2*time.Second, drawWrite); counts.evaluationsPerCall > maxEvaluationsPerCall {
			t.Errorf("a call took %v evaluations", counts.evaluationsPerCall)
		}
	})
}

func TestQueuesThatShareItemsBecomeOne(t *testing.T) {
	const clientCount = 48
	runOnBothStores(t, func(t *testing.T, cluster *simulatedCluster) {
		drawPayment := func(random *rand.Rand) *WriteRequest { return makeExclusive(drawFeePayment(random)) }
		cluster.runPhase(t, clientCount, time.Second, drawPayment)
		counts := cluster.runPhase(t, clientCount, 500*time.Millisecond, drawPayment)
		if counts.evaluationsPerCall > 1.3 || counts.busiestNodeShare < 0.9 {
			t.Errorf("the counts are %+v, expected one node to commit the calls with few aborts", counts)
		}
	})
}

// Each pair of accounts is a queue. While transfers also connect the pairs, all are one queue.
func TestUnrelatedHotItemsUseSeveralNodes(t *testing.T) {
	const clientCount, pairCount = 48, 12
	runOnBothStores(t, func(t *testing.T, cluster *simulatedCluster) {
		drawTransfer := func(random *rand.Rand, secondPair func(firstPair int) int) *WriteRequest {
			pair := random.IntN(pairCount)
			first, second := fmt.Sprint("a", pair), fmt.Sprint("b", secondPair(pair))
			return makeExclusive(makeTransfer("accounts", first, "accounts", second))
		}
		cluster.runPhase(t, clientCount, 500*time.Millisecond, func(random *rand.Rand) *WriteRequest {
			return drawTransfer(random, func(int) int { return random.IntN(pairCount) })
		})
		drawWithinPair := func(random *rand.Rand) *WriteRequest {
			return drawTransfer(random, func(firstPair int) int { return firstPair })
		}
		cluster.runPhase(t, clientCount, 1500*time.Millisecond, drawWithinPair)
		counts := cluster.runPhase(t, clientCount, 300*time.Millisecond, drawWithinPair)
		if counts.evaluationsPerCall > 1.1 || counts.busiestNodeShare > 0.9 {
			t.Errorf("the counts are %+v, expected several nodes to commit the calls with few aborts", counts)
		}
	})
}

// The payout's adds have another shape than the payments', which abort them on different merchants each time.
func TestPayoutCommitsBesideTheAddsOfItsAccounts(t *testing.T) {
	const maxEvaluationCount = 8
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := startBuiltInCluster(t)
		cluster.createMarketplace(t)
		payout := &WriteRequest{Operation: TransactWriteItems}
		for i := range merchantCount {
			debit := makeCredit(formatID("merchant", i), -1)
			debit.Update = compileUpdate("SET risk = :0 ADD balance :1 REMOVE closed_at", 1, -1) // It cannot be an add.
			payout.Actions = append(payout.Actions, debit)
		}
		time.AfterFunc(100*time.Millisecond, func() { cluster.sendWrite(t, cluster.nodes[0], payout) })
		cluster.runPhase(t, 48, 700*time.Millisecond, func(random *rand.Rand) *WriteRequest {
			return makeSingleWrite(makeCredit(formatID("merchant", random.IntN(merchantCount)), 1))
		})
		var evaluationCount int64
		for _, counts := range cluster.commitCounts {
			evaluationCount += counts.wideCommitCount.Load()
		}
		risk, _ := mustGetItem(t, cluster.nodes[0], "accounts", payout.Actions[0].Item).Get("risk")
		if risk != toValue(1) || evaluationCount > maxEvaluationCount {
			t.Errorf("the payout set risk to %s in %d evaluations, expected 1 in at most %d",
				risk.Text(), evaluationCount, maxEvaluationCount)
		}
	})
}

// An outside add between the group's read and its commit changes the result of only a later call.
func TestMergedAddKeepsTheBoundsOfEveryCall(t *testing.T) {
	for outsideAmount, expectedBalance := range map[int]int{-5: 5, -20: 20, 50: 15} {
		model := kvtest.NewCapableModel()
		f := buildPaymentFixture(t, model, model.NewClient())
		hasInterfered := false
		f.faults.SetCommitHook(func(_ context.Context, commit *kv.CommitRequest) kvtest.Fault {
			if commit.CallCount > 1 && !hasInterfered {
				hasInterfered = true
				mustWrite(t, f.otherNode, makeSingleWrite(makeCredit("payer", outsideAmount)))
			}
			return kvtest.NoFault
		})
		var requests []*WriteRequest
		for i, amount := range []int{60, 30, 45} {
			requests = append(requests, makePayment(formatID("payment", i), "payer", "shop", amount))
			requests[i].Actions[1].ReturnOldOnFailure = false // It would rule out the add of a declined call.
		}
		writeAsGroup(t, Config{Store: f.faults}, absentAccountDeletion, requests)
		checkBalance(t, f.otherNode, "payer", expectedBalance)
	}
}

func TestGroupsOverlapWhileWideCallsWait(t *testing.T) {
	const clientCount, creditCount = 32, 99
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := startBuiltInCluster(t)
		cluster.createAccounts(t, "payer", payerCount)
		drawWrite := func(random *rand.Rand) *WriteRequest {
			request := &WriteRequest{Operation: TransactWriteItems, Actions: makeOrdinaryUpdate("hot", 0).Actions}
			for _, index := range random.Perm(payerCount)[:creditCount] {
				request.Actions = append(request.Actions, makeCredit(formatID("payer", index), 1))
			}
			return request
		}
		counts := cluster.runPhase(t, clientCount, 600*time.Millisecond, drawWrite)
		if counts.overlapShare < 0.8 {
			t.Errorf("the counts are %+v, expected most groups to start before the previous one ends", counts)
		}
	})
}
