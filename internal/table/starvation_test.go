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
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// startBuiltInCluster starts 3 API nodes on the built-in store, with network delays.
func startBuiltInCluster(t *testing.T) (*simulatedCluster, *storetest.Cluster) {
	return startBuiltInClusterWithDelay(t, 0)
}

// startBuiltInClusterWithDelay adds extraDelay to every message between two nodes.
func startBuiltInClusterWithDelay(t *testing.T, extraDelay time.Duration) (*simulatedCluster, *storetest.Cluster) {
	return startBuiltInClusterWithAPINodes(t, 3, extraDelay)
}

func startBuiltInClusterWithAPINodes(t *testing.T, apiNodeCount int, extraDelay time.Duration) (*simulatedCluster, *storetest.Cluster) {
	const storeNodeCount = 3
	oneWayDelay := 1200*time.Microsecond + extraDelay
	backend, cluster := storetest.Start(t, storetest.Options{NodeCount: storeNodeCount}), &simulatedCluster{extraForwardDelay: extraDelay}
	storePaymentDescriptors(t, backend.Admin)
	var tasks sync.WaitGroup
	for i := range storeNodeCount {
		backend.Network.SetDelay(fmt.Sprint("store-", i), oneWayDelay)
	}
	for i := range apiNodeCount {
		host := fmt.Sprint("api-", i)
		backend.Network.SetDelay(host, oneWayDelay)
		node := NewService(Config{Store: cluster.countCommits(backend.Connect(host, storetest.GetZone(i))), PeerAddress: strconv.Itoa(i), Forward: cluster.forward, DecodeWrite: cluster.decodeWrite})
		cluster.nodes = append(cluster.nodes, node)
		tasks.Go(func() { node.heartbeats.Run(t.Context(), nil, node.config.Logger) })
	}
	t.Cleanup(tasks.Wait)
	time.Sleep(3 * time.Second)
	return cluster, backend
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
		account := accounts[random.IntN(2)]
		balances[account]++
		return makeOrdinaryUpdate(account, 0)
	}
	for _, account := range accounts {
		request.Actions = append(request.Actions, makeCredit(account, 1))
		balances[account]++
	}
	return request
}

func TestOverlappingQueuesDoNotStarve(t *testing.T) {
	const clientCount, writesPerClient, maxLatency = 100, 20, 400 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := startBuiltInCluster(t)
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

// Before each attempt a call joins the queue, and during it another node writes the
// payers of the newest call and of one that has not conflicted yet. The second attempt has reserved them.
func TestGroupCommitsWholeDespiteMemberConflicts(t *testing.T) {
	const initialCallCount, expectedAttemptCount = 400, 2
	synctest.Test(t, func(t *testing.T) {
		connection := storetest.Start(t, storetest.Options{NodeCount: 1}).Admin
		storePaymentDescriptors(t, connection)
		faults := kvtest.NewFaultStore(connection)
		backend := gatedStore{faults, make(chan struct{}), new(atomic.Int32)}
		owner, otherNode := NewService(Config{Store: backend, router: groupingRouter}), NewService(Config{Store: connection})
		var calls sync.WaitGroup
		var callCount, doneCount atomic.Int64
		startCall := func() {
			payer := formatID("payer", int(callCount.Add(1)))
			request := makeExclusive(makeTransfer("accounts", payer, "accounts", "hot"))
			request.Identity.InvocationID = payer
			calls.Go(func() {
				must(owner.Write(t.Context(), request))
				doneCount.Add(1)
			})
		}
		var attemptCount atomic.Int64
		faults.SetCommitHook(func(_ context.Context, request *kv.CommitRequest) kvtest.Fault {
			if request.CallCount < initialCallCount {
				return kvtest.NoFault
			}
			attemptNumber := int(attemptCount.Add(1))
			if attemptNumber > expectedAttemptCount {
				t.Errorf("%d calls are done before attempt %d, expected at least %d", doneCount.Load(), attemptNumber, initialCallCount)
				return kvtest.NoFault
			}
			for _, payerIndex := range []int{1 + attemptNumber, int(callCount.Load())} {
				_ = tryWriteOnce(t, connection, makeSingleWrite(makeCredit(formatID("payer", payerIndex), 1))) // A reservation may abort it.
			}
			startCall()
			return kvtest.NoFault
		})
		calls.Go(func() { must(owner.Write(t.Context(), makeSingleWrite(absentAccountDeletion))) })
		time.Sleep(100 * time.Millisecond) // The others queue behind that call's read.
		for range initialCallCount {
			startCall()
		}
		time.Sleep(100 * time.Millisecond)
		close(backend.isOpen)
		calls.Wait()
		requireEqual(t, "attempt count", attemptCount.Load(), expectedAttemptCount)
		checkBalance(t, otherNode, "hot", initialCallCount+expectedAttemptCount)
	})
}

// sendBacklog sends several groups of exclusive calls at once. They share one item, and each has others of its own.
func sendBacklog(t *testing.T, store kv.Store) {
	const callCount, actionCount = 400, 16 // A group has 64 calls.
	requests := make([]*WriteRequest, callCount)
	for i := range requests {
		requests[i] = &WriteRequest{Operation: TransactWriteItems, Actions: []Action{makeCredit("hot", 1)}}
		for j := 1; j < actionCount; j++ {
			requests[i].Actions = append(requests[i].Actions, makeCredit(formatID("payer", i*actionCount+j), 1))
		}
		makeExclusive(requests[i])
	}
	owner := NewService(Config{Store: store, router: groupingRouter})
	var calls sync.WaitGroup
	for _, request := range requests {
		calls.Go(func() { must(owner.Write(t.Context(), request)) })
	}
	calls.Wait()
	checkBalance(t, owner, "hot", callCount)
}

// Before each group's commit, another node writes the item that only its last call has. After the first
// abort all calls are waiting, and each group must still hold the reservations of its own.
func TestBacklogOfSeveralGroupsKeepsItsReservations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := storetest.Start(t, storetest.Options{NodeCount: 1}).Admin
		storePaymentDescriptors(t, connection)
		faults := kvtest.NewFaultStore(connection)
		var reservedKeys sync.Map
		var refusedCount atomic.Int64
		faults.SetCommitHook(func(ctx context.Context, request *kv.CommitRequest) kvtest.Fault {
			for i := 0; request.IsReservation && i < len(request.ReadKeys); i++ {
				reservedKeys.Store(string(request.ReadKeys[i]), true)
			}
			if request.CallCount < 2 {
				return kvtest.NoFault
			}
			time.Sleep(5 * time.Millisecond)
			key := request.ReadKeys[len(request.ReadKeys)-1]
			_, isReserved := reservedKeys.LoadAndDelete(string(key))
			outside := &kv.CommitRequest{ReadVersion: must(connection.GetReadVersion(ctx)).Version, WriteKeys: [][]byte{key}}
			if _, err := connection.Commit(ctx, outside); err != nil {
				refusedCount.Add(1)
			} else if isReserved {
				t.Errorf("an outside write of key %x committed between its reservation and its group", key)
			}
			return kvtest.NoFault
		})
		sendBacklog(t, faults)
		requireEqual(t, "whether a reservation refused a write", refusedCount.Load() > 0, true)
	})
}

// abortingStore aborts each group on its last read key until endTime, and records the ids of the requests after startTime.
type abortingStore struct {
	kv.Store
	startTime, endTime time.Time
	mutex              sync.Mutex
	reservationIDs     map[uint64]bool
}

func (s *abortingStore) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	time.Sleep(5 * time.Millisecond)
	now := time.Now()
	if now.After(s.startTime) && now.Before(s.endTime) {
		s.mutex.Lock()
		s.reservationIDs[request.ReservationID] = true
		s.mutex.Unlock()
	}
	if request.CallCount > 0 && now.Before(s.endTime) {
		return kv.Versionstamp{}, &kv.ConflictError{Keys: request.ReadKeys[len(request.ReadKeys)-1:]}
	}
	return s.Store.Commit(ctx, request)
}

// A new id would be the youngest, so two queues with backlogs could block each other indefinitely.
func TestBacklogBehindAStarvingGroupKeepsOneReservationID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := storetest.Start(t, storetest.Options{NodeCount: 1}).Admin
		storePaymentDescriptors(t, connection)
		store := &abortingStore{Store: connection, reservationIDs: map[uint64]bool{}}
		store.startTime, store.endTime = time.Now().Add(150*time.Millisecond), time.Now().Add(250*time.Millisecond)
		sendBacklog(t, store)
		requireEqual(t, "count of reservation ids while the first call starves", len(store.reservationIDs), 1)
	})
}

// tryWriteOnce sends request to a new node that may commit only once.
func tryWriteOnce(t *testing.T, connection *store.Connection, request *WriteRequest) error {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	commitCount := 0
	backend := &hookedAdder{Connection: connection, beforeCommit: func() {
		commitCount++
		if commitCount > 1 {
			cancel()
		}
	}}
	_, err := NewService(Config{Store: backend}).Write(ctx, request)
	return err
}

// hookedAdder calls beforeCommit before each commit on the built-in store.
type hookedAdder struct {
	*store.Connection
	beforeCommit func()
}

func (h *hookedAdder) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	h.beforeCommit()
	return h.Connection.Commit(ctx, request)
}

// The call's retry needs no commit if it is a replay, and could be an add otherwise.
func TestQueueLeavesNoReservationAfterAConflict(t *testing.T) {
	for _, lastCompetingToken := range []string{"token", "other"} {
		for conflictCount := 1; conflictCount <= 24; conflictCount++ {
			synctest.Test(t, func(t *testing.T) {
				connection := storetest.Start(t, storetest.Options{NodeCount: 1}).Admin
				storePaymentDescriptors(t, connection)
				otherNode := NewService(Config{Store: connection})
				makeCall := func(clientToken string) *WriteRequest {
					request := makeSingleWrite(makeCredit("hot", 1))
					request.Identity.ClientToken = clientToken
					return request
				}
				commitCount := 0
				backend := &hookedAdder{Connection: connection, beforeCommit: func() {
					commitCount++
					if commitCount <= conflictCount { // A put aborts an add too.
						mustWrite(t, otherNode, makeSingleWrite(Action{TableName: "accounts", Item: makeItem("account_id", "hot", "balance", 100*commitCount)}))
					}
					if commitCount == conflictCount {
						mustWrite(t, otherNode, makeCall(lastCompetingToken))
					}
				}}
				mustWrite(t, NewService(Config{Store: backend, router: groupingRouter}), makeCall("token"))
				if err := tryWriteOnce(t, connection, makeCall("later")); err != nil || commitCount > conflictCount+1 {
					t.Errorf("after %d conflicts and %d commits, a later write has the error %v", conflictCount, commitCount, err)
				}
			})
		}
	}
}
