package table

import (
	"context"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// frozenStore serves a fixed snapshot and discards commits, so that a benchmark
// measures only the table layer.
type frozenStore struct {
	at     kv.ReadVersion
	values map[string][]byte
	model  *kvtest.Model
	ranges []kv.RangeResult // The answer to the first range read.
	// These describe the last commit.
	keyCount, byteCount int
}

func (s *frozenStore) GetReadVersion(context.Context) (kv.ReadVersion, error) { return s.at, nil }

func (s *frozenStore) GetRecentReadVersion(context.Context) (kv.ReadVersion, error) { return s.at, nil }

func (s *frozenStore) ListClockResets(context.Context, kv.Version) ([]kv.ClockReset, error) {
	return nil, nil
}

func (s *frozenStore) ListIncarnations(context.Context, kv.Version) ([]kv.Incarnation, error) {
	return nil, nil
}

func (s *frozenStore) ListRestarts(context.Context, kv.Version) ([]kv.Restart, error) {
	return nil, nil
}

func (s *frozenStore) EstimateSize(context.Context, kv.Range) (int64, error) { return 0, nil }

func (s *frozenStore) GetCapabilities() kv.Capabilities {
	return kv.Capabilities{Adds: true, Reservations: true, ExactConflictKeys: true}
}

func (s *frozenStore) Get(_ context.Context, _ kv.Version, keys [][]byte) ([][]byte, error) {
	values := make([][]byte, len(keys))
	for i, key := range keys {
		values[i] = s.values[string(key)]
	}
	return values, nil
}

func (s *frozenStore) GetRanges(_ context.Context, _ kv.Version, reads []kv.RangeRead) ([]kv.RangeResult, error) {
	if s.ranges == nil {
		s.ranges = []kv.RangeResult{{Rows: s.model.ListRows(reads[0].Range)}}
	}
	return s.ranges, nil
}

func (s *frozenStore) Commit(_ context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	s.keyCount, s.byteCount = len(request.Mutations), countWrittenBytes(request)
	return kv.Versionstamp{}, nil
}

// makeFullPayment returns a payment of 14 attributes and about 600 bytes.
func makeFullPayment(paymentNumber, payerNumber int) *WriteRequest {
	request := makePayment(formatID("payment", paymentNumber), formatID("account", payerNumber), formatID("account", 0), 1)
	request.Actions[0].Condition = compileCondition("attribute_not_exists(payment_id)")
	request.Actions[0].Item = record.Merge(request.Actions[0].Item, makeItem("currency", "EUR", "fee", 3, "card_suffix", "4242", "channel", "mobile",
		"description", strings.Repeat("d", 200), "user_agent", strings.Repeat("u", 150)))
	return request
}

func newFrozenService(b *testing.B) (*Service, *frozenStore) {
	model := kvtest.NewModel()
	storePaymentDescriptors(b, model)
	loader := NewService(Config{Store: model})
	for i := range 200 {
		mustWrite(b, loader, makeSingleWrite(Action{TableName: "accounts", Item: makeItem("account_id", formatID("account", i), "balance", 1_000_000,
			"currency", "EUR", "email", "someone@example.com", "country", "NL", "tier", "basic", "updated_at", 1_800_000_000_123, "address", strings.Repeat("a", 170))}))
	}
	for i := range 10 {
		mustWrite(b, loader, makeFullPayment(i, 1))
	}
	store := &frozenStore{at: must(model.GetReadVersion(b.Context())), values: map[string][]byte{}, model: model}
	for _, row := range model.ListRows(kv.Range{End: kv.MaxKey}) {
		store.values[string(row.Key)] = row.Value
	}
	b.ReportAllocs()
	service := NewService(Config{Store: store})
	must(0, service.tokens.Probe(b.Context(), model))
	return service, store
}

func BenchmarkWrite(b *testing.B) {
	settle := makeSingleWrite(Action{
		Kind: ActionUpdate, TableName: "payments", Item: makeItem("payer_id", formatID("account", 1), "payment_id", formatID("payment", 1)),
		Condition: compileCondition("stage = :0", "PENDING"), Update: compileUpdate("SET stage = :0", "SETTLED"),
	})
	settle.Identity.InvocationID = "invocation"
	for name, request := range map[string]*WriteRequest{"call=pay": makeFullPayment(100, 1), "call=settle": settle} {
		b.Run(name, func(b *testing.B) {
			service, store := newFrozenService(b)
			for b.Loop() {
				must(service.Write(b.Context(), request))
			}
			b.ReportMetric(float64(store.keyCount), "keys/op")
			b.ReportMetric(float64(store.byteCount), "written-B/op")
		})
	}
}

// BenchmarkGroup measures 128 payments to one account that share a store transaction.
func BenchmarkGroup(b *testing.B) {
	_, store := newFrozenService(b)
	requests := make([]*WriteRequest, 128)
	for i := range requests {
		requests[i] = makeFullPayment(100+i, 1+i)
	}
	for b.Loop() {
		writeAsGroup(b, Config{Store: store}, absentAccountDeletion, requests)
	}
}

func BenchmarkGetItem(b *testing.B) {
	service, _ := newFrozenService(b)
	request := &ReadRequest{Gets: []Get{{TableName: "accounts", Key: makeItem("account_id", formatID("account", 1))}}}
	for b.Loop() {
		must(service.Read(b.Context(), request))
	}
}

func BenchmarkQuery(b *testing.B) {
	service, _ := newFrozenService(b)
	request := &PageRequest{TableName: "payments", IndexName: "by_merchant", Limit: 10, KeyCondition: compileKeyCondition("merchant_id = :0", formatID("account", 0))}
	for b.Loop() {
		must(service.Query(b.Context(), request))
	}
}
