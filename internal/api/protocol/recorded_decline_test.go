package protocol

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// sendAdmittedCall runs a call with the Idempotency-Key "key", on a node with 1 MiB
// for bulk calls of which an unsent response holds heldBytes.
func (f *fixture) sendAdmittedCall(operation, body string, heldBytes int) Response {
	gate := admission.NewGate(admission.Config{MaxBulkBytes: 1 << 20})
	unsent, ticket, request := new(admission.Ticket), new(admission.Ticket), f.caller
	unsent.Open(gate, admission.Caller{}, nil)
	unsent.Finish(false, admission.OutcomeSuccess, heldBytes, time.Now())
	ctx, cancel := context.WithTimeout(f.t.Context(), 5*time.Second)
	defer cancel()
	ticket.Open(gate, admission.Caller{}, nil)
	defer ticket.Release()
	if err := ticket.Start(ctx, time.Now(), false); err != nil {
		f.t.Fatal(err)
	}
	request.Operation, request.Body, request.IdempotencyKey = operation, []byte(body), "key"
	return f.handler.Handle(ticket, &request, nil)
}

func TestThrottledDeclineIsNotRecorded(t *testing.T) {
	const returnsOld = `"ReturnValuesOnConditionCheckFailure":"ALL_OLD"`
	const failing = aliceTarget + `,"ConditionExpression":"attribute_not_exists(id)",` + returnsOld
	const statement = `{"Statement":"DELETE FROM accounts WHERE id = 'alice' AND balance = 1",` + returnsOld + `}`
	for _, testCase := range []struct{ operation, body, expectedCode string }{
		{"DeleteItem", `{` + failing + `}`, "ConditionalCheckFailedException"},
		{"TransactWriteItems", `{"TransactItems":[{"Delete":{` + failing + `}}]}`, "TransactionCanceledException"},
		{"ExecuteStatement", statement, "ConditionalCheckFailedException"},
		{"ExecuteTransaction", `{"TransactStatements":[` + statement + `]}`, "TransactionCanceledException"},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, kvtest.NewModel())
			f.requireSuccess("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"alice"},"amounts":{"L":[`+repeatElement(`{"N":"1e125"}`, 10_000)+`]}}}`)
			getErrorCode := func(heldBytes int) string {
				return f.sendAdmittedCall(testCase.operation, testCase.body, heldBytes).ErrorCode
			}
			laminatest.RequireEqual(t, testCase.operation+" error with too little memory", getErrorCode(256<<10), "ThrottlingException")
			laminatest.RequireEqual(t, "status of the throttled write", f.requireSuccess("LookupToken", `{"Token":"key"}`, "status"), any("NOT_FOUND"))
			laminatest.RequireEqual(t, "error on an idle node", getErrorCode(0), testCase.expectedCode)
			laminatest.RequireEqual(t, "error of a replay with too little memory", getErrorCode(256<<10), "OutcomeUnknown")
		})
	}
}

// failingAfterCommitStore fails every read with readError once a commit has succeeded.
type failingAfterCommitStore struct {
	*kvtest.FaultStore
	readError error
}

func (s *failingAfterCommitStore) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	stamp, err := s.FaultStore.Commit(ctx, request)
	if err == nil {
		s.SetError(s.readError)
	}
	return stamp, err
}

// After a ValidationException, which is recorded here, a PartiQL call reads its table's descriptor again.
func TestRefusalAfterACommitIsAnUnknownOutcome(t *testing.T) {
	for _, readError := range []error{kv.ErrOverloaded, kv.ErrUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			store := &failingAfterCommitStore{FaultStore: kvtest.NewFaultStore(kvtest.NewModel())}
			f := newFixture(t, store)
			f.requireSuccess("PutItem", `{"TableName":"accounts","Item":`+aliceKey+`}`)
			store.readError = readError
			response := f.sendAdmittedCall("ExecuteStatement", formatStatement("UPDATE accounts SET balance = balance + 1 WHERE id = 'alice'"), 0)
			store.SetError(nil)
			laminatest.RequireEqual(t, "status of the write", f.requireSuccess("LookupToken", `{"Token":"key"}`, "status"), any("REJECTED"))
			laminatest.RequireEqual(t, "error code", response.ErrorCode, "OutcomeUnknown")
		})
	}
}
