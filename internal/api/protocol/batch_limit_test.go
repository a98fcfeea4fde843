package protocol

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestBatchGetLeavesOnlyAThrottledTableUnprocessed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys = `{"Keys":[` + aliceKey + `],"ConsistentRead":true}`
		f, gate := newFixture(t, kvtest.NewModel()), admission.NewGate(admission.Config{})
		f.requireSuccess("UpdateTable", `{"TableName":"accounts","OnDemandThroughput":{"MaxReadRequestUnits":1}}`)
		f.requireSuccess("PutItem", `{"TableName":"payments","Item":`+aliceKey+`}`)
		getBatch := func(requestItems string) Response {
			ticket, request := new(admission.Ticket), f.caller
			ticket.Open(gate, admission.Caller{}, nil)
			defer ticket.Release()
			laminatest.RequireNoError(t, ticket.Start(t.Context(), time.Now(), false))
			request.Operation, request.Body = "BatchGetItem", []byte(`{"RequestItems":{`+requestItems+`}}`)
			return f.handler.Handle(ticket, &request, nil)
		}
		laminatest.RequireEqual(t, "first error code", getBatch(`"accounts":`+keys).ErrorCode, "")
		laminatest.RequireEqual(t, "error code above the limit", getBatch(`"accounts":`+keys).ErrorCode, "ThrottlingException")
		for _, requestItems := range []string{`"accounts":` + keys + `,"payments":` + keys, `"payments":` + keys + `,"accounts":` + keys} {
			laminatest.RequireEqual(t, "response", string(getBatch(requestItems).Body),
				`{"Responses":{"payments":[`+aliceKey+`],"accounts":[]},"UnprocessedKeys":{"accounts":`+keys+`}}`)
		}
	})
}
