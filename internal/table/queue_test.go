package table

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
)

// makeOrdinaryUpdate returns a credit of 1 that can never be a commit-time add.
func makeOrdinaryUpdate(account string, i int) *WriteRequest {
	update := compileUpdate("SET previous = if_not_exists(latest, :0), latest = :1 ADD balance :2", -1, i, 1)
	return makeSingleWrite(Action{Kind: ActionUpdate, TableName: "accounts", Item: makeItem("account_id", account), Update: update})
}

func TestHotItemTakesWritesWithinASecondOfTheStoresRecovery(t *testing.T) {
	const writeInterval, outageStart, outageEnd, runEnd = 500 * time.Microsecond, 300 * time.Millisecond, 6 * time.Second, 7500 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		cluster, backend := startBuiltInCluster(t)
		setOutage := func(isOutage bool) {
			for i := range cluster.nodes {
				backend.Network.SetPaused(fmt.Sprint("api-", i), isOutage)
			}
		}
		start := time.Now()
		time.AfterFunc(outageStart, func() { setOutage(true) })
		time.AfterFunc(outageEnd, func() { setOutage(false) })
		var calls sync.WaitGroup
		for i := 0; time.Since(start) < runEnd; i++ {
			calls.Go(func() {
				sendTime := time.Since(start)
				err := cluster.tryWrite(t, cluster.nodes[i%len(cluster.nodes)], makeOrdinaryUpdate("hot", i))
				if latency := time.Since(start) - sendTime; sendTime >= outageEnd && (err != nil || latency > time.Second) && !t.Failed() {
					t.Errorf("a write sent %v after the recovery returned %v after %v", sendTime-outageEnd, err, latency)
				}
			})
			time.Sleep(writeInterval)
		}
		calls.Wait()
	})
}

// delayingStore delays each read and commit, and may fail a commit.
type delayingStore struct {
	*kvtest.FaultStore
	readDelay time.Duration
}

func (s delayingStore) Get(ctx context.Context, version kv.Version, keys [][]byte) ([][]byte, error) {
	time.Sleep(s.readDelay)
	return s.FaultStore.Get(ctx, version, keys)
}

func TestQueuedCallEndsAtItsOwnDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newModelPaymentFixture(t)
		f.faults.SetCommitHook(func(ctx context.Context, _ *kv.CommitRequest) kvtest.Fault {
			wait.Sleep(ctx, 3*time.Second)
			return kvtest.NoFault
		})
		service := NewService(Config{Store: delayingStore{f.faults, 100 * time.Millisecond}, router: groupingRouter})
		var calls sync.WaitGroup
		for timeout, expected := range map[time.Duration]ErrorCode{50 * time.Millisecond: CodeUnavailable, time.Second: CodeOutcomeUnknown, 20 * time.Second: ""} {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				start := time.Now()
				_, err := service.Write(ctx, makeSingleWrite(makeCredit(timeout.String(), 1)))
				actual, _ := errors.AsType[*Error](err)
				if (expected == "" && err != nil) || (expected != "" && (actual == nil || actual.Code != expected || time.Since(start) != timeout)) {
					t.Errorf("the call with timeout %v returned %v after %v, expected %q", timeout, err, time.Since(start), expected)
				}
			})
		}
		calls.Wait()
	})
}

func TestQueueSurvivesAbortsTimeoutsAndOverload(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const callCount, weight = 300, 100
			f, _ := newModelPaymentFixture(t)
			var commitCount atomic.Int32
			f.faults.SetCommitHook(func(context.Context, *kv.CommitRequest) kvtest.Fault {
				time.Sleep(20 * time.Millisecond)
				return []kvtest.Fault{kvtest.NoFault, kvtest.NoFault, kvtest.UnknownNotCommitted}[commitCount.Add(1)%3]
			})
			service := NewService(Config{Store: delayingStore{f.faults, time.Millisecond}, router: groupingRouter})
			codes := make([]ErrorCode, callCount)
			var calls sync.WaitGroup
			for i := range callCount {
				request := &WriteRequest{Operation: TransactWriteItems, Actions: []Action{makeCredit(formatID("payer", i), 1)}}
				for j := range weight - 1 {
					request.Actions = append(request.Actions, Action{Kind: ActionConditionCheck, TableName: "accounts", Item: makeItem("account_id", formatID("hot", j))})
				}
				calls.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i%80)*time.Millisecond)
					defer cancel()
					_, err := service.Write(ctx, request)
					if failure, hasFailed := errors.AsType[*Error](err); hasFailed {
						codes[i] = failure.Code
					}
				})
				time.Sleep(100 * time.Microsecond)
			}
			calls.Wait()
			time.Sleep(time.Second)
			for i, code := range codes {
				isApplied := mustGetItem(t, f.otherNode, "accounts", makeItem("account_id", formatID("payer", i))) != nil
				if code != CodeOutcomeUnknown && isApplied != (code == "") {
					t.Errorf("call %d has the error code %q, but isApplied is %t", i, code, isApplied)
				}
			}
			for _, expected := range []ErrorCode{"", CodeThrottling, CodeUnavailable, CodeOutcomeUnknown} {
				requireEqual(t, fmt.Sprintf("whether a call ended with %q", expected), slices.Contains(codes, expected), true)
			}
			requireEqual(t, "queued call count", service.CountQueuedCalls(), 0)
		})
	})
}

// Each call returns the item that it replaced, so the answers must form one unbroken sequence.
func TestGroupsInFlightEqualSerialExecution(t *testing.T) {
	const callCount = 400
	for name, testCase := range map[string]struct {
		jitter                   time.Duration
		faultPercent, noteSize   int
		hasOutsideWriter         bool
		expectsOverlappingGroups bool
	}{
		"in order":       {expectsOverlappingGroups: true},
		"reordered":      {jitter: 12 * time.Millisecond},
		"lost commits":   {jitter: time.Millisecond, faultPercent: 15},
		"outside writer": {jitter: time.Millisecond, hasOutsideWriter: true},
		"chunked item":   {noteSize: 20_000},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, _ := newModelPaymentFixture(t)
				mustWrite(t, f.service, makeSingleWrite(Action{TableName: "accounts", Item: makeItem("account_id", "hot", "balance", 0, "note", strings.Repeat("n", testCase.noteSize))}))
				var mutex sync.Mutex
				random := rand.New(rand.NewPCG(1, 2))
				f.faults.SetCommitHook(func(context.Context, *kv.CommitRequest) (fault kvtest.Fault) {
					mutex.Lock()
					delay := 9*time.Millisecond + time.Duration(random.Int64N(1+int64(testCase.jitter)))
					if random.IntN(100) < testCase.faultPercent {
						fault = pickOne(random, kvtest.UnknownCommitted, kvtest.UnknownNotCommitted, kvtest.UnknownDelayed)
					}
					mutex.Unlock()
					time.Sleep(delay)
					f.faults.CommitDelayed(t.Context())
					return fault
				})
				owner := NewService(Config{Store: delayingStore{f.faults, 3 * time.Millisecond}, router: groupingRouter})
				balances, latencies := make([]int64, callCount), make([]time.Duration, callCount)
				var calls sync.WaitGroup
				for i := range callCount {
					node, request := owner, makeOrdinaryUpdate("hot", i)
					request.ReturnValues = ReturnAllNew
					if testCase.hasOutsideWriter && i%20 == 0 {
						node = f.otherNode
					}
					calls.Go(func() {
						start := time.Now()
						balance, _ := must(node.Write(t.Context(), request)).Attributes.Get("balance")
						balances[i], _ = balance.Int64()
						latencies[i] = time.Since(start)
					})
					time.Sleep(time.Millisecond)
				}
				calls.Wait()
				slices.Sort(balances)
				if balances[0] != 1 || len(slices.Compact(balances)) != callCount {
					t.Errorf("the calls returned the balances %v, expected each of 1 to %d once", balances, callCount)
				}
				checkBalance(t, f.otherNode, "hot", callCount)
				// One group at a time would take up to two reads and two commits.
				if slowest := slices.Max(latencies[50:]); testCase.expectsOverlappingGroups && slowest > 16*time.Millisecond {
					t.Errorf("a call took %v of simulated time", slowest)
				}
			})
		})
	}
}

func TestForwardingStopsOnceAnItemTakesAddsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := startBuiltInCluster(t)
		cluster.senderCount = len(cluster.nodes)
		cluster.sendWrites(t, 300, 1000, func(i int) *WriteRequest { return makeOrdinaryUpdate("hot", i) })
		cluster.forwardCount.Store(0)
		cluster.sendWrites(t, 60, 20, func(int) *WriteRequest { return makeSingleWrite(makeCredit("hot", 1)) })
		if count := cluster.forwardCount.Load(); count > 5*int64(len(cluster.nodes)) {
			t.Errorf("%d adds were forwarded, expected at most five from each node", count)
		}
		checkBalance(t, cluster.nodes[0], "hot", 360)
	})
}

func TestManyDuplicatesInAQueueShareOneRead(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const readDelay = 3 * time.Millisecond
			f, _ := newModelPaymentFixture(t)
			service := NewService(Config{Store: delayingStore{f.faults, readDelay}, router: groupingRouter})
			mustWrite(t, service, makePayment("first", "payer", "shop", 1))
			start := time.Now()
			var calls sync.WaitGroup
			for range 200 {
				calls.Go(func() { must(service.Write(t.Context(), makePayment("second", "payer", "shop", 1))) })
			}
			calls.Wait()
			if elapsed := time.Since(start); elapsed > 3*readDelay {
				t.Errorf("the calls took %v of simulated time", elapsed)
			}
			checkBalance(t, f.service, "payer", 98)
		})
	})
}
