package protocol

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

func TestReadOnlyKeyStoresNothing(t *testing.T) {
	const tokenMember = `{"ClientRequestToken":"payment-1",`
	model := kvtest.NewModel()
	f := newFixture(t, model)
	f.checkRows(insertAlice, ``)
	reader := *f
	reader.caller.Rights = &auth.Rights{Read: []string{"*"}, Write: []string{"sandbox"}}
	formatCheck := func(start, condition string) string {
		return start + `"TransactItems":[{"ConditionCheck":{` + aliceTarget + `,"ReturnValuesOnConditionCheckFailure":"ALL_OLD","ConditionExpression":"` + condition + `"}}]}`
	}
	expectedRowCount := len(model.ListRows(kv.Range{End: kv.MaxKey}))
	for _, start := range []string{tokenMember, "{"} {
		reader.requireSuccess("TransactWriteItems", formatCheck(start, "attribute_exists(id)"))
		reader.checkError("TransactWriteItems", formatCheck(start, "attribute_not_exists(id)"), "TransactionCanceledException", `"balance"`)
		reader.requireSuccess("ExecuteTransaction", start+formatStatements("TransactStatements", "EXISTS(SELECT * FROM accounts WHERE id = 'alice' AND balance = 100)")[1:])
	}
	if rowCount := len(model.ListRows(kv.Range{End: kv.MaxKey})); rowCount != expectedRowCount {
		t.Errorf("the store has %d rows, expected %d", rowCount, expectedRowCount)
	}
	f.requireSuccess("ExecuteTransaction", tokenMember+formatStatements("TransactStatements", debitAlice)[1:])
	f.checkBalance("alice", "70")
}
