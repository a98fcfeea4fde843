package protocol

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
)

const tokenMismatch = "IdempotentParameterMismatchException"

func formatDebit(id string) string { return strings.ReplaceAll(debitAlice, "alice", id) }

func newAccountsFixture(t *testing.T, ids ...string) *fixture {
	f := newFixture(t, teststore.Open(t))
	for _, id := range ids {
		f.checkRows(strings.ReplaceAll(insertAlice, "alice", id), ``)
	}
	return f
}

func TestAnotherBatchUnderOneTokenAppliesNothing(t *testing.T) {
	a, b, c := formatDebit("a"), formatDebit("b"), formatDebit("c")
	for name, batches := range map[string][2][]string{
		"shifted":                {{b, c}, {a, b, c}},
		"extended":               {{c}, {c, a}},
		"after a syntax error":   {{"DELETE", c}, {a, b, c}},
		"after a missing table":  {{"DELETE FROM absent WHERE id = 'a'", c}, {a, b, c}},
		"after an incorrect key": {{"DELETE FROM accounts WHERE other = 'a'", c}, {a, b, c}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newAccountsFixture(t, "a", "b", "c")
			f.caller.IdempotencyKey = "order-7"
			first := formatStatements("Statements", batches[0]...)
			expected := string(f.sendCall("BatchExecuteStatement", first).Body)
			f.checkError("BatchExecuteStatement", formatStatements("Statements", batches[1]...), tokenMismatch, "")
			f.checkResult("BatchExecuteStatement", first, expected)
			f.checkBalance("a", "100")
			f.checkBalance("c", "70")
		})
	}
}

func TestBatchThatStartsWithAnOversizedItemClaimsItsToken(t *testing.T) {
	f := newAccountsFixture(t, "a")
	f.caller.IdempotencyKey = "order-7"
	first := fmt.Sprintf(`{"Statements":[{"Statement":"INSERT INTO accounts VALUE {'id': 'b', 'note': ?}","Parameters":[{"S":%q}]},{"Statement":%q}]}`,
		strings.Repeat("x", item.MaxSize), formatDebit("a"))
	expected := string(f.sendCall("BatchExecuteStatement", first).Body)
	if !strings.Contains(expected, "Item size has exceeded") {
		t.Fatalf("the batch returned %s, expected the refusal of its first statement", expected)
	}
	f.checkError("BatchExecuteStatement", formatStatements("Statements", formatDebit("a")), tokenMismatch, "")
	f.checkResult("BatchExecuteStatement", first, expected)
	f.checkBalance("a", "70")
}

func TestBatchDoesNotTakeAnEqualWriteForItsFirstStatement(t *testing.T) {
	f := newAccountsFixture(t, "a", "b")
	f.caller.IdempotencyKey = "order-7"
	f.requireSuccess("DeleteItem", `{"TableName":"accounts","Key":{"id":{"S":"b"}}}`)
	f.checkError("BatchExecuteStatement", formatStatements("Statements", "DELETE FROM accounts WHERE id = 'b'", formatDebit("a")), tokenMismatch, "")
	f.checkBalance("a", "100")
}

func TestStatementOfABatchSharesNoTokenWithAnotherCall(t *testing.T) {
	f := newAccountsFixture(t, "a", "b")
	f.caller.IdempotencyKey = "order-7"
	f.requireSuccess("BatchExecuteStatement", formatStatements("Statements", formatDebit("a"), formatDebit("b")))
	if status := f.requireSuccess("LookupToken", `{"Token":"order-7#1"}`, "status"); status != "COMMITTED" {
		t.Errorf("the second statement is %v, expected COMMITTED", status)
	}
	f.caller.IdempotencyKey = "order-7#1"
	f.checkRows(formatDebit("b"), ``)
	f.checkBalance("b", "40")

	f.caller.IdempotencyKey = "order-8#1"
	f.checkRows(formatDebit("a"), ``)
	f.caller.IdempotencyKey = "order-8"
	f.requireSuccess("BatchExecuteStatement", formatStatements("Statements", formatDebit("b"), formatDebit("a")))
	f.checkBalance("a", "10")
}

func TestStatementReplaysAfterItsTableIsDeletedOrReplaced(t *testing.T) {
	for operation, body := range map[string]string{
		"ExecuteStatement":      formatStatement(debitAlice + " RETURNING MODIFIED NEW *"),
		"ExecuteTransaction":    formatStatements("TransactStatements", "INSERT INTO payments VALUE {'id': 'order-1'}", debitAlice),
		"BatchExecuteStatement": formatStatements("Statements", debitAlice, formatDebit("bob")),
	} {
		for _, idempotencyKey := range []string{"order-1", ""} {
			t.Run(operation+" "+idempotencyKey, func(t *testing.T) {
				f := newAccountsFixture(t, "alice", "bob")
				client := *f
				client.caller.IdempotencyKey, client.caller.InvocationID = idempotencyKey, "call-1"
				expected := string(client.sendCall(operation, body).Body)
				f.checkBalance("alice", "70")
				client.caller.IsRetry = true
				checkOtherRequest := func() {
					if idempotencyKey != "" {
						client.checkError(operation, strings.ReplaceAll(body, "- 30", "- 31"), tokenMismatch, "")
					}
				}
				f.requireSuccess("DeleteTable", `{"TableName":"accounts"}`)
				client.checkResult(operation, body, expected)
				checkOtherRequest()

				f.requireSuccess("CreateTable", strings.ReplaceAll(formatCreateTable("accounts"), `"id"`, `"owner"`))
				if idempotencyKey == "" { // Only an explicit token's record names its tables.
					client.checkResult(operation, body, expected)
				} else if response := client.sendCall(operation, body); !strings.Contains(string(response.Body), "TableReplaced") {
					t.Errorf("the retry on a new table got %s, expected TableReplaced", response.Body)
				}
				checkOtherRequest()
			})
		}
	}
}

func TestRefusedRetryOfAStatementStopsTheFirstAttempt(t *testing.T) {
	const insert = "INSERT INTO orders VALUE {'id': 'a'}"
	for operation, body := range map[string]string{
		"ExecuteStatement":      formatStatement(insert),
		"ExecuteTransaction":    `{"ClientRequestToken":"order-1",` + formatStatements("TransactStatements", insert)[1:],
		"BatchExecuteStatement": formatStatements("Statements", insert),
	} {
		t.Run(operation, func(t *testing.T) {
			f := newAccountsFixture(t)
			first, retry := *f, *f
			first.caller.InvocationID = "call-1"
			retry.caller.InvocationID, retry.caller.IsRetry = "call-1", true
			expected := string(retry.sendCall(operation, body).Body)
			f.requireSuccess("CreateTable", formatCreateTable("orders"))
			if actual := string(first.sendCall(operation, body).Body); actual != expected || !strings.Contains(actual, "ResourceNotFound") {
				t.Errorf("the retry got %s and the delayed attempt %s, expected ResourceNotFound for both", expected, actual)
			}
			f.checkRows("SELECT * FROM orders", ``)
		})
	}
}

func TestRetriedBatchReportsItsInvalidStatements(t *testing.T) {
	f := newAccountsFixture(t, "alice")
	retry := *f
	retry.caller.InvocationID, retry.caller.IsRetry = "call-1", true
	body := formatStatements("Statements", debitAlice, "DELETE FROM accounts WHERE other = 'a'")
	for range 2 {
		if code := retry.requireSuccess("BatchExecuteStatement", body, "Responses", 1, "Error", "Code"); code != "ValidationError" {
			t.Errorf("the second statement got %v, expected ValidationError", code)
		}
	}
	f.checkBalance("alice", "70")
}

func TestUnrecordedRefusalOfARetriedStatementIsAnUnknownOutcome(t *testing.T) {
	f := newAccountsFixture(t, "alice")
	f.caller.InvocationID, f.caller.IsRetry = "call-1", true
	// Which statements are duplicates depends on the key schema.
	f.checkError("BatchExecuteStatement", formatStatements("Statements", debitAlice, debitAlice), "OutcomeUnknown", "duplicates")
	// The fixture's node has not ruled out a record of version 2, whose digest needs the missing table's key.
	f.checkError("ExecuteTransaction", formatStatements("TransactStatements", debitAlice, "DELETE FROM absent WHERE id = 'a'"), "OutcomeUnknown", "ResourceNotFound")
}

func TestVersion2RecordOfATransactionWithExistsReplays(t *testing.T) {
	// Release 0.2.0 stored this row for the transaction below.
	const key = "\x14\x6a\x00\x00\x00\x04\x46\xde\xf5\xc5\x69\x8e\x96\x77\x17\xb5\x5a\xba\xc5\xd9\x72"
	const value = "\x02\xba\x3c\x9f\xd5\x65\x38\x0a\xdc\xbe\xd9\xad\xda\xaf\x34\x02\x03\x01"
	f := newFixture(t, kvtest.LoadModel([]kv.Row{{Key: []byte(key), Value: []byte(value)}}, 1, time.Minute))
	f.requireSuccess("ExecuteTransaction", `{"ClientRequestToken":"order-1",`+formatStatements("TransactStatements",
		"INSERT INTO payments VALUE {'id': 'order-1'}", "EXISTS(SELECT * FROM accounts WHERE id = 'alice' AND frozen IS MISSING)")[1:])
	f.checkRows("SELECT * FROM payments", ``)
}
