package table

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/table/hotkey"
)

// startBuiltInCluster starts 3 API nodes on the built-in store, with network delays.
func startBuiltInCluster(t *testing.T) *simulatedCluster {
	const nodeCount, oneWayDelay = 3, 1200 * time.Microsecond
	backend, cluster := storetest.Start(t, storetest.Options{NodeCount: nodeCount}), &simulatedCluster{}
	storePaymentDescriptors(t, backend.Admin)
	var tasks sync.WaitGroup
	for i := range nodeCount {
		host := fmt.Sprint("api-", i)
		backend.Network.SetDelay(host, oneWayDelay)
		backend.Network.SetDelay(fmt.Sprint("store-", i), oneWayDelay)
		node := NewService(Config{Store: backend.Connect(host, storetest.GetZone(i)), PeerAddress: strconv.Itoa(i), Forward: cluster.forward, DecodeWrite: cluster.decodeWrite})
		cluster.nodes = append(cluster.nodes, node)
		tasks.Go(func() { node.sendHeartbeats(t.Context()) })
	}
	t.Cleanup(tasks.Wait)
	time.Sleep(3 * time.Second)
	return cluster
}

// drawMixedWrite returns a transaction of adds on a payer and up to 3 hot accounts,
// or an update of one account that is not an add. It counts them in balances.
func drawMixedWrite(random *rand.Rand, balances map[string]int) *WriteRequest {
	accounts := []string{formatID("payer", random.IntN(64))}
	for _, index := range random.Perm(3)[:1+random.IntN(1+random.IntN(3))] {
		accounts = append(accounts, formatID("hot", index))
	}
	request := &WriteRequest{Operation: TransactWriteItems}
	if random.IntN(4) == 0 {
		request, accounts = &WriteRequest{Operation: UpdateItem, ReturnValues: ReturnAllNew}, accounts[random.IntN(2):][:1]
	}
	for _, account := range accounts {
		request.Actions = append(request.Actions, makeCredit(account, 1))
		balances[account]++
	}
	return request
}

func TestOverlappingLanesDoNotStarve(t *testing.T) {
	const clientCount, writesPerClient, maxLatency = 100, 20, 400 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		cluster := startBuiltInCluster(t)
		random, expected := rand.New(rand.NewPCG(1, 2)), map[string]int{}
		requests, latencies := make([]*WriteRequest, clientCount*writesPerClient), make([]time.Duration, clientCount*writesPerClient)
		for i := range requests {
			requests[i] = drawMixedWrite(random, expected)
		}
		start := time.Now()
		var clients sync.WaitGroup
		for client := range clientCount {
			clients.Go(func() {
				for i := client; i < len(requests); i += clientCount {
					latencies[i] = cluster.sendWrite(t, cluster.nodes[client%len(cluster.nodes)], requests[i])
				}
			})
		}
		clients.Wait()
		slices.Sort(latencies)
		slowest := slices.Max(latencies)
		t.Logf("%v in total: p50 %v, p99 %v, maximum %v", time.Since(start), latencies[len(latencies)/2], latencies[len(latencies)*99/100], slowest)
		if slowest > maxLatency {
			t.Errorf("a write took %v of simulated time, expected at most %v", slowest, maxLatency)
		}
		for account, balance := range expected {
			checkBalance(t, cluster.nodes[0], account, balance)
		}
	})
}

// Before each attempt a call joins the lane, and during it another node writes the
// payers of the newest call and of one that has not conflicted yet.
func TestGroupCommitsWholeDespiteMemberConflicts(t *testing.T) {
	const initialCallCount = 400
	synctest.Test(t, func(t *testing.T) {
		connection := storetest.Start(t, storetest.Options{NodeCount: 1}).Admin
		storePaymentDescriptors(t, connection)
		backend := &hookedAdder{Connection: connection}
		owner, otherNode := NewService(Config{Store: backend}), NewService(Config{Store: connection})
		var calls sync.WaitGroup
		var callCount, doneCount atomic.Int64
		startCall := func() {
			payer := formatID("payer", int(callCount.Add(1)))
			request := &WriteRequest{Operation: TransactWriteItems, Actions: []Action{makeCredit(payer, 1), makeCredit("hot", 1)}}
			calls.Go(func() {
				owner.executeInLane(t.Context(), must(newWriteCall(request)), 2)
				doneCount.Add(1)
			})
		}
		attemptCount := 0
		backend.beforeCommit = func() {
			switch synctest.Wait(); {
			case attemptCount == 0: // The others queue behind the first call.
				for range initialCallCount {
					startCall()
				}
			case attemptCount <= maxOpenGroupConflicts+1:
				for _, payerIndex := range []int{1 + attemptCount, int(callCount.Load())} {
					credit := must(newWriteCall(makeSingleWrite(makeCredit(formatID("payer", payerIndex), 1))))
					_ = otherNode.runNextAttempt(t.Context(), []*writeCall{credit}, 0) // A reservation may abort it.
				}
				startCall()
			case doneCount.Load() <= initialCallCount && !t.Failed():
				t.Errorf("%d calls are done before attempt %d, expected more than %d", doneCount.Load(), attemptCount, initialCallCount)
			}
			attemptCount++
			synctest.Wait()
		}
		startCall()
		calls.Wait()
		checkBalance(t, otherNode, "hot", initialCallCount+maxOpenGroupConflicts+2)
	})
}

// hookedAdder calls beforeCommit before each commit on the built-in store.
type hookedAdder struct {
	*store.Connection
	beforeCommit func()
}

func (h *hookedAdder) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	return h.CommitWithAdds(ctx, request, nil)
}

func (h *hookedAdder) CommitWithAdds(ctx context.Context, request *kv.CommitRequest, adds []kv.Add) (kv.Versionstamp, error) {
	h.beforeCommit()
	return h.Connection.CommitWithAdds(ctx, request, adds)
}

func TestLaneLeavesNoReservationAfterAConflict(t *testing.T) {
	for name, competingToken := range map[string]string{"the retry is a replay": "token", "the retry could be an add": "other"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				connection := storetest.Start(t, storetest.Options{NodeCount: 1}).Admin
				storePaymentDescriptors(t, connection)
				backend := &hookedAdder{Connection: connection}
				owner, otherNode := NewService(Config{Store: backend}), NewService(Config{Store: connection})
				makeCall := func(clientToken string) *writeCall {
					request := makeSingleWrite(makeCredit("hot", 1))
					request.Identity.ClientToken = clientToken
					return must(newWriteCall(request))
				}
				call, commitCount := makeCall("token"), 0
				call.needsGroup = true
				backend.beforeCommit = func() {
					if commitCount++; commitCount == 1 {
						otherNode.executeCall(t.Context(), makeCall(competingToken))
						// The lane's hold ends with this group.
						for call.needsGroup = false; owner.lanes.ContinueGrouping(hotkey.SharedLaneID, 1); {
						}
					}
				}
				owner.executeInLane(t.Context(), call, hotkey.SharedLaneID)
				if err := otherNode.runNextAttempt(t.Context(), []*writeCall{makeCall("later")}, 0); err != nil || call.err != nil || commitCount > 2 {
					t.Errorf("a later write has error %v and the call has error %v after %d commits, expected no error after 2", err, call.err, commitCount)
				}
			})
		})
	}
}
