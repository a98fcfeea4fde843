package protocol

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/admission"
)

func TestRefusedRetryOfSelectsHasNoUnknownOutcome(t *testing.T) {
	const read, write = `{"Statement": " select updated_at FROM t"}`, `{"Statement": "DELETE FROM t WHERE a = 'SELECT'"}`
	for _, test := range []struct {
		operation, body string
		expected        bool
	}{
		{"ExecuteStatement", read, false},
		{"ExecuteStatement", write, true},
		{"ExecuteStatement", "", true},
		{"ExecuteStatement", read[:20], true},
		{"ExecuteTransaction", `{"TransactStatements": [` + read + "," + read + "]}", false},
		{"BatchExecuteStatement", `{"Statements": [` + read + "," + write + "]}", true},
	} {
		response := EncodeError(&Request{Operation: test.operation, Body: []byte(test.body), IsRetry: true}, admission.ErrRefused, nil)
		if response.IsOutcomeUnknown != test.expected {
			t.Errorf("%s %s: the code is %s", test.operation, test.body, response.ErrorCode)
		}
	}
}
