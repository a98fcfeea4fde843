package table

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
)

// rareKeyStore lets checkCommit fail each request that reads the key of an account whose id contains "rare".
type rareKeyStore struct {
	kv.Store
	// mutex serializes checkCommit, whose rareKey is nil for any other request.
	mutex       sync.Mutex
	checkCommit func(request *kv.CommitRequest, rareKey []byte) (hasConflict bool)
}

func (s *rareKeyStore) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	time.Sleep(5 * time.Millisecond)
	var rareKey []byte
	if i := slices.IndexFunc(request.ReadKeys, func(key []byte) bool { return bytes.Contains(key, []byte("rare")) }); i >= 0 {
		rareKey = request.ReadKeys[i]
	}
	s.mutex.Lock()
	hasConflict := s.checkCommit(request, rareKey)
	s.mutex.Unlock()
	if hasConflict {
		return kv.Versionstamp{}, &kv.ConflictError{Keys: [][]byte{rareKey}}
	}
	return s.Store.Commit(ctx, request)
}

// Each call runs in the queue of its first account, and each rare account aborts one group.
func TestOnlyCallsThatLoseOnARareItemFollowTheTableAssignment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model, metrics, hasAborted := kvtest.NewCapableModel(), prometheus.NewRegistry(), map[string]bool{}
		storePaymentDescriptors(t, model)
		store := &rareKeyStore{Store: model, checkCommit: func(_ *kv.CommitRequest, rareKey []byte) bool {
			isFirst := rareKey != nil && !hasAborted[string(rareKey)]
			hasAborted[string(rareKey)] = true
			return isFirst
		}}
		service := NewService(Config{Store: store, Registerer: metrics, router: firstItemRouter{}})
		for _, step := range []struct {
			name                  string
			delay                 time.Duration
			accounts              []string
			expectedRedirectCount float64
		}{
			{"a call with one item assigns no table", 0, []string{"rare1"}, 0},
			{"the first call that loses assigns the table", 0, []string{"a", "rare2"}, 0},
			{"a call that does not lose stays", 0, []string{"b", "c"}, 0},
			{"a call that loses follows", 0, []string{"d", "rare3"}, 1},
			{"the assignment outlasts those of items", 1500 * time.Millisecond, []string{"e", "rare4"}, 2},
			{"a call that follows renews it", 1500 * time.Millisecond, []string{"f", "rare5"}, 3},
			{"it expires", 2500 * time.Millisecond, []string{"g", "rare6"}, 3},
		} {
			time.Sleep(step.delay)
			request := &WriteRequest{Operation: TransactWriteItems}
			for _, account := range step.accounts {
				request.Actions = append(request.Actions, makeCredit(account, 1))
			}
			mustWrite(t, service, makeExclusive(request))
			requireEqual(t, step.name+": redirect count", sumMetric(metrics, "lamina_write_redirects_total"), step.expectedRedirectCount)
		}
	})
}

// A batch call assigns the table, and further ones fill its queue. Then a payment loses on another rare account.
func TestFullQueueOfLargeCallsDoesNotThrottleAPaymentOnOtherItems(t *testing.T) {
	const batchCallCount, actionCount = 123, 100 // These calls just fill a queue.
	synctest.Test(t, func(t *testing.T) {
		model, hasAborted := kvtest.NewCapableModel(), map[string]bool{}
		storePaymentDescriptors(t, model)
		store := &batchDelayStore{Store: &rareKeyStore{Store: model, checkCommit: func(_ *kv.CommitRequest, rareKey []byte) bool {
			isFirst := rareKey != nil && !hasAborted[string(rareKey)]
			hasAborted[string(rareKey)] = true
			return isFirst
		}}}
		service := NewService(Config{Store: store, router: firstItemRouter{}})
		writeBatch := func(secondAccount string) {
			request := &WriteRequest{Operation: TransactWriteItems}
			request.Actions = append(request.Actions, makeCredit("batch", 1), makeCredit(secondAccount, 1))
			for i := range actionCount - 2 {
				request.Actions = append(request.Actions, makeCredit(formatID("batch", i), 1))
			}
			must(service.Write(t.Context(), makeExclusive(request)))
		}
		writeBatch("rare1")
		store.mutex.Lock()
		store.endTime = time.Now().Add(500 * time.Millisecond)
		store.mutex.Unlock()
		var calls sync.WaitGroup
		for range batchCallCount {
			calls.Go(func() { writeBatch("other") })
		}
		time.Sleep(100 * time.Millisecond)
		_, err := service.Write(t.Context(), makeSingleWrite(makeCredit("batch", 1)))
		if refusal, _ := errors.AsType[*apierror.Error](err); refusal == nil || refusal.Code != apierror.CodeThrottling {
			t.Errorf("a call for the full queue returned %v, expected throttling", err)
		}
		payment := &WriteRequest{Operation: TransactWriteItems}
		payment.Actions = append(payment.Actions, makeCredit("merchant", 1), makeCredit("rare2", 1))
		if _, err := service.Write(t.Context(), makeExclusive(payment)); err != nil {
			t.Errorf("the payment returned %v, expected success", err)
		}
		calls.Wait()
		requireEqual(t, "count of rare keys that aborted a group, and the nil key", len(hasAborted), 3)
		checkBalance(t, service, "batch", batchCallCount+1)
	})
}

// batchDelayStore delays until endTime each request that reads the key of an account whose id contains "batch".
type batchDelayStore struct {
	kv.Store
	mutex   sync.Mutex
	endTime time.Time
}

func (s *batchDelayStore) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	s.mutex.Lock()
	delay := time.Until(s.endTime)
	s.mutex.Unlock()
	if slices.ContainsFunc(request.ReadKeys, func(key []byte) bool { return bytes.Contains(key, []byte("batch")) }) {
		time.Sleep(delay)
	}
	return s.Store.Commit(ctx, request)
}

// Another writer holds the key of one call for 500 ms, while the queue has a steady load.
func TestBlockedCallKeepsItsReservationIDAndDelaysNoOtherCall(t *testing.T) {
	const callCount, blockedIndex, interval, maxLatency = 300, 10, 2 * time.Millisecond, 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		model := kvtest.NewCapableModel()
		storePaymentDescriptors(t, model)
		overdueTime, releaseTime := time.Now().Add(250*time.Millisecond), time.Now().Add(500*time.Millisecond)
		abortCount, overdueIDs := 0, map[uint64]bool{}
		store := &rareKeyStore{Store: model, checkCommit: func(request *kv.CommitRequest, rareKey []byte) bool {
			switch now := time.Now(); {
			case !now.Before(releaseTime):
				return false
			case !request.IsReservation && rareKey != nil:
				abortCount++
			case !request.IsReservation && overdueIDs[request.ReservationID]:
				t.Errorf("a commit ends the reservation %x of the blocked call", request.ReservationID)
			case request.IsReservation && now.After(overdueTime):
				overdueIDs[request.ReservationID] = true
			}
			return rareKey != nil
		}}
		service := NewService(Config{Store: store, router: groupingRouter})
		var calls sync.WaitGroup
		for i := range callCount {
			payer := formatID("payer", i)
			if i == blockedIndex {
				payer = "rare"
			}
			request := makeExclusive(makeTransfer("accounts", payer, "accounts", "hot"))
			calls.Go(func() {
				startTime := time.Now()
				must(service.Write(t.Context(), request))
				if latency := time.Since(startTime); i != blockedIndex && latency > maxLatency {
					t.Errorf("call %d took %v of simulated time, expected at most %v", i, latency, maxLatency)
				}
			})
			time.Sleep(interval)
		}
		calls.Wait()
		requireEqual(t, "count of groups that the blocked key aborted", abortCount, 1) // That one had no reservation.
		requireEqual(t, "count of reservation ids while the call is overdue", len(overdueIDs), 1)
		checkBalance(t, service, "hot", callCount)
	})
}

// Few accounts are written often enough to be busy, but most calls overlap with another.
func TestQueuesThatShareOnlyRareItemsBecomeOne(t *testing.T) {
	const clientCount, accountCount, actionCount = 120, 6000, 10
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := startBuiltInClusterWithAPINodes(t, 6, 10*time.Millisecond)
		drawPayout := func(random *rand.Rand) *WriteRequest {
			request := &WriteRequest{Operation: TransactWriteItems}
			for i := range actionCount { // The accounts are distinct.
				request.Actions = append(request.Actions, makeCredit(formatID("account", actionCount*random.IntN(accountCount/actionCount)+i), 1))
			}
			return makeExclusive(request)
		}
		cluster.runPhase(t, clientCount, time.Second, drawPayout)
		if counts := cluster.runPhase(t, clientCount, 2*time.Second, drawPayout); counts.busiestNodeShare < 0.5 {
			t.Errorf("the counts are %+v, expected one node to commit most calls", counts)
		}
	})
}
