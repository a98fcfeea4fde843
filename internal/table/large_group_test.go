package table

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

const largeHistorySize = 400_000

// chunkCountingStore records the most chunks that one read asked for.
type chunkCountingStore struct {
	kv.Store
	mutex         sync.Mutex
	maxChunkCount int
	// groupChunkCount counts all that groups read. In these tests, only a group's context has a deadline.
	groupChunkCount int
	// maxGroupValueSize is the size of the largest value that a group read.
	maxGroupValueSize int
}

func (s *chunkCountingStore) GetCapabilities() kv.Capabilities { return kv.Capabilities{} }

func (s *chunkCountingStore) Get(ctx context.Context, version kv.Version, readKeys [][]byte) ([][]byte, error) {
	if readKeys[0][0] == keys.ChunkPrefix(0)[0] {
		s.mutex.Lock()
		s.maxChunkCount = max(s.maxChunkCount, len(readKeys))
		if _, isGroup := ctx.Deadline(); isGroup {
			s.groupChunkCount += len(readKeys)
		}
		s.mutex.Unlock()
	}
	values, err := s.Store.Get(ctx, version, readKeys)
	if _, isGroup := ctx.Deadline(); isGroup {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, value := range values {
			s.maxGroupValueSize = max(s.maxGroupValueSize, len(value))
		}
	}
	return values, err
}

func newLargeAccountsService(t *testing.T, accountCount int) (*Service, *chunkCountingStore) {
	model := kvtest.NewModel()
	storePaymentDescriptors(t, model)
	service := NewService(Config{Store: model})
	for i := range accountCount {
		mustWrite(t, service, makeSingleWrite(Action{TableName: "accounts", Item: makeItem("account_id", formatID("large", i), "balance", 0, "history", make([]byte, largeHistorySize))}))
	}
	return service, &chunkCountingStore{Store: model}
}

func TestGroupReadsABoundedNumberOfChunks(t *testing.T) {
	const accountCount = 50
	for returnValues, maxSize := range map[ReturnValues]int{ReturnNone: 0, ReturnAllNew: 10 << 20} {
		service, store := newLargeAccountsService(t, accountCount)
		var requests []*WriteRequest
		for i := range accountCount {
			requests = append(requests, &WriteRequest{Operation: UpdateItem, Actions: []Action{makeCredit(formatID("large", i), 1)}, ReturnValues: returnValues})
		}
		for i, outcome := range writeAsGroup(t, Config{Store: store}, absentAccountDeletion, requests) {
			must(0, outcome.err)
			expected := makeItem("account_id", formatID("large", i), "balance", 1, "history", make([]byte, largeHistorySize))
			requireEqual(t, "the item is whole", mustGetItem(t, service, "accounts", expected[:1]).Equal(expected), true)
		}
		if size := store.maxChunkCount * int(record.DefaultChunkSize); size > maxSize {
			t.Errorf("a group with ReturnValues %d read %d bytes of chunks, expected at most %d", returnValues, size, maxSize)
		}
	}
}

func TestQueueOfALargeItemThrottlesByItsWork(t *testing.T) {
	const callCount = 120
	for condition, expectsThrottling := range map[string]bool{"attribute_exists(balance)": false, "attribute_exists(history)": true} {
		service, store := newLargeAccountsService(t, 1)
		var requests []*WriteRequest
		for range callCount {
			credit := makeCredit(formatID("large", 0), 1)
			credit.Condition = compileCondition(condition)
			requests = append(requests, makeSingleWrite(credit))
		}
		appliedCount := callCount
		for _, outcome := range writeAsGroup(t, Config{Store: store}, absentAccountDeletion, requests) {
			if refusal, isRefused := errors.AsType[*Error](outcome.err); isRefused && refusal.Code == CodeThrottling {
				appliedCount--
			}
		}
		requireEqual(t, "throttling with "+condition, appliedCount < callCount, expectsThrottling)
		checkBalance(t, service, formatID("large", 0), appliedCount)
	}
}

func TestSmallCallIsNotThrottledBehindLargeOnes(t *testing.T) {
	_, store := newLargeAccountsService(t, 1)
	large := makeCredit(formatID("large", 0), 1)
	large.Condition = compileCondition("attribute_exists(history)")
	requests := append(slices.Repeat([]*WriteRequest{makeSingleWrite(large)}, 100), makeSingleWrite(makeCredit("small", 1)))
	outcomes := writeAsGroup(t, Config{Store: store}, absentAccountDeletion, requests)
	if err := outcomes[len(outcomes)-1].err; err != nil {
		t.Errorf("the small call returned %v, expected a success", err)
	}
}

func TestGroupLeavesTheReplayOfALargeResultToItsCaller(t *testing.T) {
	const accountCount = 5
	service, store := newLargeAccountsService(t, accountCount)
	requests := []*WriteRequest{makeSingleWrite(makeCredit("small", 1))}
	for i := range accountCount {
		request := &WriteRequest{Operation: UpdateItem, Actions: []Action{makeCredit(formatID("large", i), 1)}, ReturnValues: ReturnAllNew}
		request.Identity.ClientToken = formatID("credit", i)
		mustWrite(t, service, request)
		requests = append(requests, request)
	}
	for i, outcome := range writeAsGroup(t, Config{Store: store}, absentAccountDeletion, requests)[1:] {
		must(0, outcome.err)
		expected := makeItem("account_id", formatID("large", i), "balance", 1, "history", make([]byte, largeHistorySize))
		requireEqual(t, "the response is a replay with the whole item", outcome.response.IsReplay && outcome.response.Attributes.Equal(expected), true)
	}
	checkBalance(t, service, "small", 1)
	requireEqual(t, "count of chunks that groups read", store.groupChunkCount, 0)
}

// The attributes of UPDATED_NEW are stored in the result itself, whatever their size.
func TestGroupReadsNoLargeTokenRecord(t *testing.T) {
	const accountCount = 5
	service, store := newLargeAccountsService(t, 0)
	requests, history := []*WriteRequest{makeSingleWrite(makeCredit("small", 1))}, make([]byte, 90_000)
	for i := range accountCount {
		key := makeItem("account_id", formatID("large", i))
		mustWrite(t, service, makeSingleWrite(Action{TableName: "accounts", Item: makeItem("account_id", formatID("large", i), "history", history)}))
		request := &WriteRequest{
			Operation: UpdateItem, ReturnValues: ReturnUpdatedNew,
			Actions: []Action{{Kind: ActionUpdate, TableName: "accounts", Item: key, Update: compileUpdate("SET archived = history")}},
		}
		request.Identity.ClientToken = formatID("archive", i)
		mustWrite(t, service, request)
		requests = append(requests, request)
	}
	for _, outcome := range writeAsGroup(t, Config{Store: store}, absentAccountDeletion, requests)[1:] {
		must(0, outcome.err)
		requireEqual(t, "the response is a replay with the attribute", outcome.response.IsReplay && outcome.response.Attributes.Equal(makeItem("archived", history)), true)
	}
	if store.maxGroupValueSize > int(record.DefaultChunkSize) {
		t.Errorf("a group read a value of %d bytes, expected at most %d", store.maxGroupValueSize, record.DefaultChunkSize)
	}
}

func TestOwnerLeavesTheReplayOfALargeResultToItsSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t, 3)
		mustWrite(t, cluster.nodes[0], makeSingleWrite(Action{TableName: "accounts", Item: makeItem("account_id", "hot", "history", make([]byte, largeHistorySize))}))
		for count := range 2 { // The second round has the same tokens.
			var calls sync.WaitGroup
			for i := range 30 {
				request := &WriteRequest{Operation: UpdateItem, Actions: []Action{makeCredit("hot", 1)}, ReturnValues: ReturnAllNew, Body: []byte(formatID("credit", i))}
				request.Identity.ClientToken = string(request.Body)
				cluster.requests.Store(string(request.Body), request)
				calls.Go(func() {
					response := must(cluster.nodes[i%3].Write(t.Context(), request))
					if response.Attributes.Size() < largeHistorySize || (count > 0 && !response.IsReplay) {
						t.Errorf("round %d returned %d bytes and IsReplay %v", count, response.Attributes.Size(), response.IsReplay)
					}
				})
			}
			calls.Wait()
		}
		checkBalance(t, cluster.nodes[0], "hot", 30)
	})
}
