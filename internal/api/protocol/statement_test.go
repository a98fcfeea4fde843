package protocol

import (
	"context"
	"encoding/json"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table"
)

const (
	insertAlice = "INSERT INTO accounts VALUE {'id': 'alice', 'balance': 100}"
	debitAlice  = "UPDATE accounts SET balance = balance - 30 WHERE id = 'alice' AND balance >= 30"
)

// formatStatements returns a request whose member listName has the given statements.
func formatStatements(listName string, texts ...string) string {
	var statements []map[string]string
	for _, text := range texts {
		statements = append(statements, map[string]string{"Statement": text})
	}
	body, _ := json.Marshal(map[string]any{listName: statements})
	return string(body)
}

func formatStatement(text string) string {
	body, _ := json.Marshal(map[string]string{"Statement": text})
	return string(body)
}

func (f *fixture) checkRows(statement, expectedJSON string) {
	f.t.Helper()
	f.checkResult("ExecuteStatement", formatStatement(statement), `{"Items":[`+expectedJSON+`]}`)
}

func (f *fixture) checkBalance(id, expected string) {
	f.t.Helper()
	f.checkRows("SELECT balance FROM accounts WHERE id = '"+id+"'", `{"balance":{"N":"`+expected+`"}}`)
}

func TestWriteStatementsHaveImplicitConditions(t *testing.T) {
	f := newFixture(t, teststore.Open(t))
	f.caller.InvocationID = "call"
	f.checkError("ExecuteStatement", formatStatement("UPDATE accounts SET a = 1 WHERE id = 'alice'"), "ConditionalCheckFailedException", "")
	f.checkRows("DELETE FROM accounts WHERE id = 'alice' AND a = 1 RETURNING ALL OLD *", ``)
	f.checkRows(insertAlice, ``)
	f.checkError("ExecuteStatement", formatStatement("INSERT INTO accounts VALUE {'id': 'alice', 'other': 1}"), "DuplicateItemException", "")
	f.checkError("ExecuteStatement", formatStatement("DELETE FROM accounts WHERE id = 'alice' AND a = 2"), "ConditionalCheckFailedException", "")
	f.checkRows(`FROM accounts WHERE id = 'alice' SET m = {'l': [1, 'it''s']}, tags = set_add(tags, <<'a'>>) REMOVE balance RETURNING ALL NEW *`,
		`{"id":{"S":"alice"},"m":{"M":{"l":{"L":[{"N":"1"},{"S":"it's"}]}}},"tags":{"SS":["a"]}}`)
	f.checkRows(`select m.l[1], "tags", absent from accounts -- all of them`, `{"l[1]":{"S":"it's"},"tags":{"SS":["a"]}}`)
}

func TestStatementTransactionIsAtomicAndReplays(t *testing.T) {
	f := newFixture(t, teststore.Open(t))
	f.checkRows(insertAlice, ``)
	f.checkRows("INSERT INTO accounts VALUE {'id': 'bob', 'enabled': true}", ``)
	payment := formatStatements("TransactStatements", "INSERT INTO payments VALUE {'id': 'order-1'}", debitAlice,
		"EXISTS(SELECT * FROM accounts WHERE id = 'bob' AND enabled = true)")
	withToken := func(token string) string { return `{"ClientRequestToken":"` + token + `",` + payment[1:] }
	f.requireSuccess("ExecuteTransaction", withToken("first"))
	f.requireSuccess("ExecuteTransaction", strings.ReplaceAll(withToken("first"), "- 30", "-  3e1"))
	f.checkError("ExecuteTransaction", strings.ReplaceAll(withToken("first"), "- 30", "- 31"), "IdempotentParameterMismatchException", "")
	f.checkError("ExecuteTransaction", withToken("second"), "TransactionCanceledException", "[DuplicateItem, None, None]")
	f.checkError("ExecuteTransaction", strings.NewReplacer("order-1", "order-2", "true", "false").Replace(withToken("third")),
		"TransactionCanceledException", "[None, None, ConditionalCheckFailed]")
	f.checkBalance("alice", "70")
}

func TestStatementsUseTheCallsToken(t *testing.T) {
	f := newFixture(t, teststore.Open(t))
	f.checkRows(insertAlice, ``)
	f.checkError("ExecuteStatement", formatStatement(debitAlice), validation, "lamina:require-token")
	f.caller.IdempotencyKey = "debit"
	for _, f.caller.InvocationID = range []string{"first", "second"} {
		f.checkRows(debitAlice+" RETURNING MODIFIED NEW *", `{"balance":{"N":"70"}}`)
	}
}

func TestRetriedBatchAppliesEachStatementOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewFaultStore(kvtest.NewModel())
		f := newFixture(t, store)
		f.checkRows(insertAlice, ``)
		f.checkRows(strings.ReplaceAll(insertAlice, "alice", "bob"), ``)
		var commitCount atomic.Int32
		store.SetCommitHook(func(context.Context, *kv.CommitRequest) kvtest.Fault {
			if commitCount.Add(1) == 2 {
				return kvtest.Overloaded
			}
			return kvtest.NoFault
		})
		batch := formatStatements("Statements", debitAlice, strings.ReplaceAll(debitAlice, "alice", "bob"))
		f.caller.IdempotencyKey = "batch"
		f.checkError("BatchExecuteStatement", batch, "OutcomeUnknown", "")

		f.caller.IsRetry = true
		store.SetError(kv.ErrUnavailable)
		f.checkError("BatchExecuteStatement", batch, "OutcomeUnknown", "")
		store.SetError(nil)
		f.checkResult("BatchExecuteStatement", batch, `{"Responses":[{"TableName":"accounts"},{"TableName":"accounts"}]}`)
		f.checkBalance("alice", "70")
		f.checkBalance("bob", "70")
	})
}

func TestStatementSeesATableThatAnotherNodeReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := kvtest.NewModel()
		other, f := newFixture(t, model), &fixture{t: t, handler: NewHandler(table.NewService(table.Config{Store: model.NewClient()}))}
		f.caller = other.caller
		f.checkRows(insertAlice, ``)
		other.requireSuccess("DeleteTable", `{"TableName":"accounts"}`)
		other.requireSuccess("CreateTable", strings.ReplaceAll(formatCreateTable("accounts"), `"id"`, `"owner"`))
		other.requireSuccess("CreateTable", formatCreateTable("refunds"))
		other.checkRows("INSERT INTO accounts VALUE {'owner': 'alice'}", ``)
		f.checkRows("SELECT * FROM refunds", ``)
		f.checkRows("SELECT * FROM accounts WHERE id = 'alice'", ``)
		f.checkError("ExecuteStatement", formatStatement("INSERT INTO accounts VALUE {'owner': 'alice', 'id': 'a'}"), "DuplicateItemException", "")
		f.checkRows("UPDATE accounts SET a = 1 WHERE owner = 'alice'", ``)
	})
}

func TestExistsEqualsConditionCheck(t *testing.T) {
	f := newAccountsFixture(t, "alice")
	for where, condition := range map[string]string{
		"frozen IS MISSING": "attribute_not_exists(frozen)", "balance IS MISSING": "attribute_not_exists(balance)", "balance IS NOT MISSING": "attribute_exists(balance)",
	} {
		for _, id := range []string{"alice", "absent"} {
			expected := f.sendCall("TransactWriteItems", `{"TransactItems":[{"ConditionCheck":{"TableName":"accounts","Key":{"id":{"S":"`+id+`"}},"ConditionExpression":"`+condition+`"}}]}`)
			actual := f.sendCall("ExecuteTransaction", formatStatements("TransactStatements", "EXISTS(SELECT * FROM accounts WHERE id = '"+id+"' AND "+where+")"))
			if actual.ErrorCode != expected.ErrorCode {
				t.Errorf("%s on %s returned %s, expected %s", where, id, actual.Body, expected.Body)
			}
		}
	}
}

func TestTransactionSelectDistinguishesAnEmptyRowFromAMissingItem(t *testing.T) {
	f := newAccountsFixture(t, "alice")
	body := formatStatements("TransactStatements", "SELECT refunded FROM accounts WHERE id = 'alice'", "SELECT refunded FROM accounts WHERE id = 'absent'")
	f.checkResult("ExecuteTransaction", body, `{"Responses":[{"Item":{}},{}]}`)
}

func TestStatementThatDoesNotFitItsTableCancelsTheTransaction(t *testing.T) {
	f := newAccountsFixture(t, "alice")
	const missingTable, partialKey = "DELETE FROM absent WHERE id = 'a'", "DELETE FROM payments WHERE other = 'a'"
	for reasons, statements := range map[string][]string{
		"[None, ResourceNotFound]":                  {debitAlice, missingTable},
		"[ValidationError, None, ResourceNotFound]": {partialKey, debitAlice, missingTable},
		"[ValidationError, None]":                   {"UPDATE payments REMOVE id WHERE id = 'a'", debitAlice},
		"[None, ValidationError]":                   {debitAlice, "DELETE FROM payments WHERE id = '" + strings.Repeat("k", 2049) + "'"},
	} {
		client := *f
		client.caller.IdempotencyKey = reasons
		for _, isRetry := range []bool{false, true, true} { // The third call replays the record of the second.
			client.caller.IsRetry = isRetry
			client.checkError("ExecuteTransaction", formatStatements("TransactStatements", statements...), "TransactionCanceledException", reasons)
		}
	}
	f.checkBalance("alice", "100")
}

func TestBatchThatWroteNothingIsThrottled(t *testing.T) {
	store := kvtest.NewFaultStore(kvtest.NewModel())
	f := newFixture(t, store)
	f.caller.InvocationID = "call-1"
	store.QueueFaults(kvtest.Overloaded, kvtest.Overloaded)
	f.checkError("BatchExecuteStatement", formatStatements("Statements", insertAlice, strings.ReplaceAll(insertAlice, "alice", "bob")), "ThrottlingException", "")
	f.checkRows("SELECT * FROM accounts", ``)
}

func TestExistsNeedsItsItemUnlessItTestsForAbsence(t *testing.T) {
	f := newAccountsFixture(t)
	const cancelled = "TransactionCanceledException"
	for where, expected := range map[string]string{
		"stage <> 'CLOSED'": cancelled, "NOT stage = 'CLOSED'": cancelled, "stage IS NOT MISSING OR stage <> 'CLOSED'": cancelled,
		"stage IS MISSING OR stage = 'OPEN'": "", "NOT attribute_exists(stage)": "",
		"stage <> 'CLOSED' AND frozen IS MISSING": cancelled, "NOT (stage = 'CLOSED' OR frozen IS NOT MISSING)": cancelled,
		"(stage <> 'CLOSED' AND frozen IS MISSING) OR stage = 'OPEN'": cancelled, "stage <> 'CLOSED' OR frozen IS MISSING": "",
		"stage IS MISSING AND frozen IS MISSING": "", "NOT (stage = 'CLOSED' AND frozen IS NOT MISSING)": "",
	} {
		response := f.sendCall("ExecuteTransaction", formatStatements("TransactStatements", "EXISTS(SELECT * FROM accounts WHERE id = 'absent' AND ("+where+"))"))
		if response.ErrorCode != expected {
			t.Errorf("%s returned %s, expected the error %q", where, response.Body, expected)
		}
	}
}
