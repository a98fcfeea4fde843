package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table"
)

// lossyTransport serves requests from a model store. It delays them and loses
// some responses.
type lossyTransport struct {
	handler *protocol.Handler
	// The following defects must each cause a violation.
	dropsTokens, cachesReads bool

	mu     sync.Mutex
	random *rand.Rand
	cache  sync.Map
}

func (l *lossyTransport) Send(ctx context.Context, _ int, request Request) (Response, error) {
	l.mu.Lock()
	delay, isLost := time.Duration(l.random.IntN(3000))*time.Microsecond, l.random.IntN(10) == 0
	l.mu.Unlock()
	if l.dropsTokens && request.IdempotencyKey != "" {
		// A new key for each attempt, since the server refuses an unsafe write that has none.
		request.IdempotencyKey = fmt.Sprint(rand.Uint64())
	}
	time.Sleep(delay)
	result := l.handler.Handle(ctx, &protocol.Request{
		Operation: request.Operation, Body: request.Body, AccessKeyID: "test", Region: "us-east-1", Rights: auth.GrantAll(),
		IdempotencyKey: request.IdempotencyKey, InvocationID: request.InvocationID, IsRetry: request.IsRetry,
	}, nil)
	time.Sleep(delay)
	if isLost {
		return Response{}, errors.New("response lost")
	}
	response := Response{Status: result.Status, Body: result.Body, HasRetryAfter: true}
	if l.cachesReads && request.Operation == "GetItem" {
		cached, _ := l.cache.LoadOrStore(string(request.Body), response)
		return cached.(Response), nil
	}
	return response, nil
}

// recordWorkload must be called in a bubble.
func recordWorkload(t *testing.T, transport *lossyTransport) *History {
	transport.handler = protocol.NewHandler(table.NewService(table.Config{Store: kvtest.NewModel()}))
	transport.random = rand.New(rand.NewPCG(1, 1))
	run, err := Start(t.Context(), Config{Transport: transport, NodeCount: 2, Seed: 1, HasKindIndex: true})
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(2 * time.Second)
	recorded, err := run.Finish(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return recorded
}

func checkWorkload(t *testing.T, transport *lossyTransport) (report *Report) {
	synctest.Test(t, func(t *testing.T) { report = Check(recordWorkload(t, transport)) })
	return report
}

func TestWorkloadExercisesEveryPromise(t *testing.T) {
	report := checkWorkload(t, &lossyTransport{})
	for promise, result := range report {
		if result.ViolationCount > 0 || Promise(promise) != Recovery && result.CheckCount < 20 {
			t.Fatalf("expected at least 20 checks and no violation of %q:\n%v", Promise(promise), report)
		}
	}
}

func TestWorkloadDetectsDefectiveServer(t *testing.T) {
	for promise, transport := range map[Promise]*lossyTransport{ExactlyOnce: {dropsTokens: true}, Serializability: {cachesReads: true}} {
		if report := checkWorkload(t, transport); report[promise].ViolationCount == 0 {
			t.Errorf("expected a violation of %q:\n%v", promise, report)
		}
	}
}

// The store stands for a restored one. It has the state at the end of the load.
func TestRestoredStateMustBeThatOfItsTime(t *testing.T) {
	for _, test := range []struct {
		loadPercent              time.Duration
		dropsTokens, isViolation bool
	}{{200, false, false}, {50, false, true}, {200, true, true}} {
		synctest.Test(t, func(t *testing.T) {
			transport := &lossyTransport{}
			recorded := recordWorkload(t, transport)
			transport.dropsTokens = test.dropsTokens
			time.Sleep(recorded.LoadEnd)
			if err := recorded.AddRestoredState(t.Context(), transport, recorded.StartTime.Add(recorded.LoadEnd*test.loadPercent/100), time.Millisecond); err != nil && !test.isViolation {
				t.Fatal(err)
			} else if report := Check(recorded); (err != nil || report.Err() != nil) != test.isViolation {
				t.Errorf("%+v gave the report:\n%v", test, report)
			}
		})
	}
}
