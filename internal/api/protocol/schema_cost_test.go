package protocol

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestSchemaCallWithManyElementsNeedsBulkMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, gate := newFixture(t, kvtest.NewModel()), admission.NewGate(admission.Config{MaxBulkBytes: 1 << 20})
		unsent := new(admission.Ticket) // Its response holds all the memory of bulk calls.
		unsent.Open(gate, admission.Caller{}, nil)
		unsent.Finish(false, admission.OutcomeSuccess, 1<<20, time.Now())
		defer unsent.Release()
		for _, operation := range []string{"UpdateTable", "RestoreTableFromBackup", "ImportTable"} {
			for elementCount, expected := range map[int]string{10: validation, 1000: "ThrottlingException"} {
				ticket, request := new(admission.Ticket), f.caller
				ticket.Open(gate, admission.Caller{}, nil)
				laminatest.RequireNoError(t, ticket.Start(t.Context(), time.Now(), false))
				request.Operation, request.Body = operation, []byte(`{"TableName":"accounts","AttributeDefinitions":[`+repeatElement("{}", elementCount)+`]}`)
				laminatest.RequireEqual(t, operation, f.handler.Handle(ticket, &request, nil).ErrorCode, expected)
				ticket.Release()
			}
		}
	})
}
