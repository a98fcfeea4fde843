package protocol

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestItemsOfAFailedConditionAreCharged(t *testing.T) {
	const failing = aliceTarget + `,"ConditionExpression":"attribute_not_exists(id)","ReturnValuesOnConditionCheckFailure":"ALL_OLD"`
	const maxBulkBytes = 1 << 20
	for _, test := range []struct{ operation, body, expectedCode string }{
		{"DeleteItem", `{` + failing + `}`, "ConditionalCheckFailedException"},
		{"TransactWriteItems", `{"TransactItems":[{"ConditionCheck":{` + failing + `}}]}`, "TransactionCanceledException"},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, gate := newFixture(t, kvtest.NewModel()), admission.NewGate(admission.Config{MaxBulkBytes: maxBulkBytes})
			f.requireSuccess("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"alice"},"amounts":{"L":[`+repeatElement(`{"N":"1e125"}`, 10_000)+`]}}}`)
			getErrorCode := func() string {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				ticket, request := new(admission.Ticket), f.caller
				ticket.Open(gate, admission.Caller{}, nil)
				defer ticket.Release()
				laminatest.RequireNoError(t, ticket.Start(ctx, time.Now(), false))
				request.Operation, request.Body, request.IdempotencyKey = test.operation, []byte(test.body), "key"
				return f.handler.Handle(ticket, &request, nil).ErrorCode
			}
			unsent := new(admission.Ticket)
			unsent.Open(gate, admission.Caller{}, nil)
			unsent.Finish(false, admission.OutcomeSuccess, maxBulkBytes/4, time.Now())
			laminatest.RequireEqual(t, "error code beside an unsent response", getErrorCode(), "ThrottlingException")
			unsent.Release()
			laminatest.RequireEqual(t, "error code on an idle node", getErrorCode(), test.expectedCode)
		})
	}
}
