package protocol

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestReturnValuesOfASuccessfulWriteAreCharged(t *testing.T) {
	const maxBulkBytes = 1 << 20
	for _, testCase := range []struct{ operation, body string }{
		{"DeleteItem", `{` + aliceTarget + `,"ReturnValues":"ALL_OLD"}`},
		{"UpdateItem", `{` + aliceTarget + `,` + addOne + `,"ReturnValues":"ALL_NEW"}`},
		{"ExecuteStatement", formatStatement("DELETE FROM accounts WHERE id = 'alice' RETURNING ALL OLD *")},
		{"BatchExecuteStatement", `{"Statements":[{"Statement":"INSERT INTO accounts VALUE {'id': 'alice'}","ReturnValuesOnConditionCheckFailure":"ALL_OLD"}]}`},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, gate := newFixture(t, kvtest.NewModel()), admission.NewGate(admission.Config{MaxBulkBytes: maxBulkBytes})
			f.requireSuccess("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"alice"},"amounts":{"L":[`+repeatElement(`{"N":"1e125"}`, 10_000)+`]}}}`)
			// sendCall runs the call beside an unsent response of heldBytes.
			sendCall := func(heldBytes int) Response {
				unsent, ticket, request := new(admission.Ticket), new(admission.Ticket), f.caller
				unsent.Open(gate, admission.Caller{}, nil)
				defer unsent.Release()
				unsent.Finish(false, admission.OutcomeSuccess, heldBytes, time.Now())
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				ticket.Open(gate, admission.Caller{}, nil)
				defer ticket.Release()
				laminatest.RequireNoError(t, ticket.Start(ctx, time.Now(), false))
				request.Operation, request.Body, request.IdempotencyKey = testCase.operation, []byte(testCase.body), "key"
				return f.handler.Handle(ticket, &request, nil)
			}
			laminatest.RequireEqual(t, testCase.operation+" error with too little memory", sendCall(maxBulkBytes/4).ErrorCode, "ThrottlingException")
			laminatest.RequireEqual(t, "status of the throttled write", f.requireSuccess("LookupToken", `{"Token":"key"}`, "status"), any("NOT_FOUND"))
			expected := string(sendCall(0).Body)
			laminatest.RequireEqual(t, "the response has the item", strings.Contains(expected, `"amounts"`), true)
			laminatest.RequireEqual(t, "error of a replay with too little memory", sendCall(maxBulkBytes/4).ErrorCode, "OutcomeUnknown")
			laminatest.RequireEqual(t, "the replay has the first response", string(sendCall(0).Body) == expected, true)
		})
	}
}

// replayOnCongestedNode replays a write whose result has numberCount long numbers, and requires that
// no replay fails. It returns how many still ran when a call that nothing delays would have ended.
func replayOnCongestedNode(t *testing.T, numberCount, callCount int) (waitingCount int) {
	f := newFixture(t, kvtest.NewModel())
	f.requireSuccess("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"alice"},"amounts":{"L":[`+repeatElement(`{"N":"1e125"}`, numberCount)+`]}}}`)
	body := `{` + aliceTarget + `,` + addOne + `,"ReturnValues":"ALL_NEW"}`
	f.caller.IdempotencyKey = "key"
	f.requireSuccess("UpdateItem", body)

	gate := admission.NewGate(admission.Config{MeasureCPULoad: func() admission.CPULoad { return admission.CPULoad{IsSaturated: true} }})
	go gate.Run(t.Context())
	time.Sleep(time.Second)
	errorCodes := make(chan string, callCount)
	for range callCount {
		go func() {
			ticket, request := new(admission.Ticket), f.caller
			ticket.Open(gate, admission.Caller{}, nil)
			defer ticket.Release()
			_ = ticket.Start(t.Context(), time.Now(), true) // A slot is free.
			request.Operation, request.Body = "UpdateItem", []byte(body)
			errorCodes <- f.handler.Handle(ticket, &request, nil).ErrorCode
		}()
		time.Sleep(time.Millisecond)
	}
	waitingCount = callCount - len(errorCodes)
	for range callCount {
		if code := <-errorCodes; code != "" {
			t.Errorf("a replay failed with %s", code)
		}
	}
	return waitingCount
}

// In both tests, the results take 10 s at the rate of a congested node.
func TestResultOfACommittedWriteIsNotPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		laminatest.RequireEqual(t, "waiting calls", replayOnCongestedNode(t, 1000, 300), 0)
	})
}

func TestLargeResultOfACommittedWriteIsPacedButNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if replayOnCongestedNode(t, 10_000, 30) == 0 {
			t.Error("no call waited for its turn")
		}
	})
}
