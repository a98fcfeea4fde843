package table

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

var peakDuration = flag.Duration("peak-duration", 150*time.Millisecond, "simulated duration of TestPeakCallsTakeNoExtraRoundTrip")

// callTrace holds the store calls of one table call. It is a context value.
type callTrace struct {
	roundTripCount int
	storeTime      time.Duration
}

// tracingStore records each store call in the callTrace of its context.
type tracingStore struct{ *store.Connection }

func recordRoundTrip(ctx context.Context, start time.Time) {
	if trace, ok := ctx.Value(callTrace{}).(*callTrace); ok && time.Since(start) > 0 {
		trace.roundTripCount++
		trace.storeTime += time.Since(start)
	}
}

func (s tracingStore) GetReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	defer recordRoundTrip(ctx, time.Now())
	return s.Connection.GetReadVersion(ctx)
}

func (s tracingStore) Get(ctx context.Context, version kv.Version, keys [][]byte) ([][]byte, error) {
	defer recordRoundTrip(ctx, time.Now())
	return s.Connection.Get(ctx, version, keys)
}

func (s tracingStore) GetRanges(ctx context.Context, version kv.Version, reads []kv.RangeRead) ([]kv.RangeResult, error) {
	defer recordRoundTrip(ctx, time.Now())
	return s.Connection.GetRanges(ctx, version, reads)
}

func (s tracingStore) GetCapabilities() kv.Capabilities {
	offered := s.Connection.GetCapabilities()
	offered.FreshReader = s
	return offered
}

func (s tracingStore) GetFresh(ctx context.Context, keys [][]byte) ([][]byte, kv.ReadVersion, error) {
	defer recordRoundTrip(ctx, time.Now())
	return s.Connection.GetFresh(ctx, keys)
}

func (s tracingStore) GetFreshRanges(ctx context.Context, reads []kv.RangeRead) ([]kv.RangeResult, kv.ReadVersion, error) {
	defer recordRoundTrip(ctx, time.Now())
	return s.Connection.GetFreshRanges(ctx, reads)
}

func (s tracingStore) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	defer recordRoundTrip(ctx, time.Now())
	return s.Connection.Commit(ctx, request)
}

// roundTripRun sends payments, with their duplicates, settlements and reads.
type roundTripRun struct {
	*testing.T
	nodes []*Service
	calls sync.WaitGroup
	mutex sync.Mutex
	// histograms maps a call type and a count of serial round trips to a count of calls.
	histograms map[string]map[int]int
}

func (r *roundTripRun) traceCall(callType string, call func(ctx context.Context)) {
	trace, start := &callTrace{}, time.Now()
	call(context.WithValue(r.Context(), callTrace{}, trace))
	if time.Since(start) > trace.storeTime {
		trace.roundTripCount++ // The call waited for a store call of another.
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.histograms[callType] == nil {
		r.histograms[callType] = map[int]int{}
	}
	r.histograms[callType][trace.roundTripCount]++
}

// sendWrite sends one write in 40 concurrently to a second node, and another after its answer.
func (r *roundTripRun) sendWrite(callType string, number int, request *WriteRequest, expectsDecline bool) {
	send := func(callType string, nodeIndex int) {
		r.traceCall(callType, func(ctx context.Context) {
			if _, err := r.nodes[nodeIndex%len(r.nodes)].Write(ctx, request); (err != nil) != expectsDecline {
				r.Errorf("%s %d returned %v, expectsDecline is %t", callType, number, err, expectsDecline)
			}
		})
	}
	nodeIndex := number + number/40
	if number%40 == 0 {
		r.calls.Go(func() { send(callType+" duplicate", nodeIndex+1) })
	}
	send(callType, nodeIndex)
	if number%40 == 1 {
		send(callType+" duplicate", nodeIndex+1)
	}
}

func (r *roundTripRun) sendPayment(number int, payer, merchant string) {
	paymentID, amount := formatID("payment", number), 1
	if number%100 == 0 {
		amount = 1e15
	}
	request := makePayment(paymentID, payer, merchant, amount)
	request.Actions[0].Item = request.Actions[0].Item.With("created_at", toValue(number))
	request.Actions[1].ReturnOldOnFailure = false
	r.sendWrite("Pay", number, request, amount > 1)
	if amount > 1 {
		return
	}
	settle := makeSingleWrite(Action{
		Kind: ActionUpdate, TableName: "payments", Item: makeItem("payer_id", payer, "payment_id", paymentID),
		Condition: compileCondition("stage = :0", "PENDING"), Update: compileUpdate("SET stage = :0", "SETTLED"),
	})
	settle.Identity.ClientToken = "settle-" + paymentID
	time.Sleep(50 * time.Millisecond)
	r.sendWrite("Settle", number+20, settle, false)

	node := r.nodes[number%len(r.nodes)]
	r.traceCall("GetItem", func(ctx context.Context) {
		must(node.Read(ctx, &ReadRequest{Gets: []Get{{TableName: "accounts", Key: makeItem("account_id", merchant)}}}))
	})
	query := [][3]string{{"by_time", "payer_id", payer}, {"by_merchant", "merchant_id", merchant}, {"by_order", "order_id", "order-" + paymentID}}[number%3]
	r.traceCall("Query "+query[0], func(ctx context.Context) {
		must(node.Query(ctx, &PageRequest{TableName: "payments", IndexName: query[0], Limit: 10, Descending: true, KeyCondition: compileKeyCondition(query[1]+" = :0", query[2])}))
	})
}

// The merchants are every 32nd of a million with a Zipf skew, the hottest included,
// and each has its rate at 75,000 payments a second. A write takes about 25 ms.
func TestPeakCallsTakeNoExtraRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, paymentRate, merchantStride, oneWayDelay = 12, 75_000, 32, 2500 * time.Microsecond
		cluster := storetest.Start(t, storetest.Options{NodeCount: 3})
		storePaymentDescriptors(t, cluster.Admin)
		random := rand.New(rand.NewPCG(1, 2))
		var merchants, accounts []string
		for range int(peakDuration.Seconds() * paymentRate) {
			if rank := int(0.56*math.Pow(1e6/0.56, random.Float64()) + 0.5); rank%merchantStride == 1 {
				accounts = append(accounts, formatID("payer", len(merchants)), formatID("merchant", rank))
				merchants = append(merchants, formatID("merchant", rank))
			}
		}
		slices.Sort(accounts)
		loader := NewService(Config{Store: cluster.Admin})
		for batch := range slices.Chunk(slices.Compact(accounts), 100) {
			request := &WriteRequest{Operation: TransactWriteItems}
			for _, account := range batch {
				request.Actions = append(request.Actions, Action{TableName: "accounts", Item: makeItem("account_id", account, "balance", 100)})
			}
			mustWrite(t, loader, request)
		}

		run := &roundTripRun{T: t, histograms: map[string]map[int]int{}}
		var tasks sync.WaitGroup
		for i := range nodeCount {
			host := fmt.Sprint("api-", i)
			cluster.Network.SetDelay(host, oneWayDelay)
			cluster.Network.SetDelay(fmt.Sprint("store-", i), oneWayDelay)
			node := NewService(Config{Store: tracingStore{cluster.Connect(host, storetest.GetZone(i))}})
			run.nodes = append(run.nodes, node)
			mustGetItem(t, node, "accounts", makeItem("account_id", "none"))
			mustGetItem(t, node, "payments", makeItem("payer_id", "none", "payment_id", "none"))
			tasks.Go(func() { // Stands for the reads that keep a busy node's recent version fresh.
				for t.Context().Err() == nil {
					_, _ = node.config.Store.GetReadVersion(t.Context())
				}
			})
		}
		t.Cleanup(tasks.Wait)
		for number, merchant := range merchants {
			run.calls.Go(func() { run.sendPayment(number, formatID("payer", number), merchant) })
			time.Sleep(time.Duration(random.ExpFloat64() * float64(*peakDuration) / float64(len(merchants))))
		}
		run.calls.Wait()
		for _, callType := range slices.Sorted(maps.Keys(run.histograms)) {
			histogram, limit := run.histograms[callType], 2
			if callType == "GetItem" || strings.HasPrefix(callType, "Query") {
				limit = 1 // One store call gets the version and the data.
			}
			t.Logf("%s: calls by round trip count: %v", callType, histogram)
			if slices.Max(slices.Collect(maps.Keys(histogram))) > limit {
				t.Errorf("a call of type %s took more than %d round trips", callType, limit)
			}
		}
	})
}

func TestConcurrentDuplicateWithAnotherResultReadsTheRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := storetest.Start(t, storetest.Options{NodeCount: 3})
		storePaymentDescriptors(t, cluster.Admin)
		slowStore := &interceptingStore{Connection: cluster.Admin}
		winner, loser := NewService(Config{Store: cluster.Admin}), NewService(Config{Store: slowStore})
		mustWrite(t, winner, makeSingleWrite(makeCredit("payer", 12)))

		// The loser evaluates a success, but the winner records a decline.
		slowStore.beforeCommit = func() {
			mustWrite(t, winner, makeSingleWrite(makeCredit("payer", -5)))
			_, err := winner.Write(t.Context(), makePayment("first", "payer", "merchant", 10))
			_ = requireErrorCode(t, err, CodeTransactionCanceled)
		}
		_, err := loser.Write(t.Context(), makePayment("first", "payer", "merchant", 10))
		_ = requireErrorCode(t, err, CodeTransactionCanceled)

		// Both evaluate a success, but of different requests.
		slowStore.beforeCommit = func() { mustWrite(t, winner, makePayment("second", "payer", "merchant", 1)) }
		_, err = loser.Write(t.Context(), makePayment("second", "payer", "merchant", 2))
		_ = requireErrorCode(t, err, CodeTokenMismatch)
		checkBalance(t, winner, "payer", 12-5-1)
	})
}

// interceptingStore calls beforeCommit once, between a write's read and its commit.
type interceptingStore struct {
	*store.Connection
	beforeCommit func()
}

func (s *interceptingStore) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	if beforeCommit := s.beforeCommit; beforeCommit != nil {
		s.beforeCommit = nil
		beforeCommit()
	}
	return s.Connection.Commit(ctx, request)
}

func TestBucketGrowthAbortsNoWrite(t *testing.T) {
	f, commitCount := newPaymentFixture(t), 0
	f.faults.SetCommitHook(func(ctx context.Context, _ *kv.CommitRequest) kvtest.Fault {
		commitCount++
		err := catalog.RaiseBucketCounts(ctx, f.store, "payments", func(table *catalog.Table) bool {
			index := table.FindIndex("by_stage")
			_, valueHash := keys.AppendIndexPartition(nil, index.ID, 0, []item.Value{item.String("PENDING")})
			index.BucketCounts = map[uint64]int{valueHash: 8}
			return commitCount == 1
		})
		if err != nil {
			t.Error(err)
		}
		return kvtest.NoFault
	})
	mustWrite(t, f.service, makePayment("payment", "payer", "merchant", 1))
	page := must(f.service.Query(t.Context(), &PageRequest{TableName: "payments", IndexName: "by_stage", KeyCondition: compileKeyCondition("stage = :0", "PENDING")}))
	if commitCount != 1 || page.Count != 1 {
		t.Errorf("%d commits wrote %d index entries, expected 1 and 1", commitCount, page.Count)
	}
}
