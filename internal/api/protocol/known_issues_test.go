package protocol

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestReturnValuesOfASuccessfulWriteAreCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxBulkBytes = 1 << 20
		f, gate := newFixture(t, kvtest.NewModel()), admission.NewGate(admission.Config{MaxBulkBytes: maxBulkBytes})
		f.requireSuccess("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"alice"},"amounts":{"L":[`+repeatElement(`{"N":"1e125"}`, 10_000)+`]}}}`)
		unsent := new(admission.Ticket)
		unsent.Open(gate, admission.Caller{}, nil)
		defer unsent.Release()
		unsent.Finish(false, admission.OutcomeSuccess, maxBulkBytes/4, time.Now())

		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		ticket, request := new(admission.Ticket), f.caller
		ticket.Open(gate, admission.Caller{}, nil)
		defer ticket.Release()
		laminatest.RequireNoError(t, ticket.Start(ctx, time.Now(), false))
		request.Operation, request.Body, request.IdempotencyKey = "DeleteItem", []byte(`{`+aliceTarget+`,"ReturnValues":"ALL_OLD"}`), "key"
		response := f.handler.Handle(ticket, &request, nil)
		laminatest.LogExpectedFailure(t, len(response.Body) > maxBulkBytes,
			fmt.Sprintf("DeleteItem returned %d bytes and error code %q with MaxBulkBytes %d, expected ThrottlingException", len(response.Body), response.ErrorCode, maxBulkBytes))
	})
}
