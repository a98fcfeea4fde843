package compatibility

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// The fingerprint of a statement in 0.2.0 depends on its table's key, so it cannot be computed afterwards.
func TestCommittedStatementOfAnEarlierReleaseIsNotReportedAsFailedAfterItsTableIsDeleted(t *testing.T) {
	runForEachRelease(t, []string{"0.2.0"}, "statements", func(t *testing.T, directory string, recorded transcript) {
		backend := loadRows(t, filepath.Join(directory, "statements.txt.gz"), recorded)
		laminatest.RequireNoError(t, catalog.ClaimFormat(t.Context(), backend))
		service := table.NewService(table.Config{Store: backend})
		api, retries := newHandlerClient(t, service), newHandlerClientAs(t, service, protocol.Request{AccessKeyID: accessKeyID, IsRetry: true})
		checkRetries := func() {
			for _, write := range recorded.Writes {
				actual, expected := fmt.Sprint(retries.sendCall(write).Response), "OutcomeUnknown"
				if write.IdempotencyKey != "" {
					expected = "TableReplaced"
				}
				expectedCount := 1
				if write.IdempotencyKey != "" && write.Operation == "BatchExecuteStatement" {
					expectedCount = strings.Count(string(write.Body), "UPDATE")
				}
				if strings.Count(actual, expected) != expectedCount {
					t.Errorf("the retry of %s with Idempotency-Key %q got %s, expected %s", write.Body, write.IdempotencyKey, actual, expected)
				}
			}
		}
		api.requireSuccess("DeleteTable", `{"TableName":"accounts"}`)
		checkRetries()
		api.requireSuccess("CreateTable", `{"TableName":"accounts",%s,"KeySchema":[{"AttributeName":"owner","KeyType":"HASH"}],
			"AttributeDefinitions":[{"AttributeName":"owner","AttributeType":"S"}]}`, onDemand)
		checkRetries()
	})
}

// An earlier attempt under the old key would have a record under another digest, so the node cannot tell these retries from replays.
func TestRetriedTransactionIsNotAppliedAfterATableOfAnEarlierReleaseGetsAnotherKey(t *testing.T) {
	runForEachRelease(t, []string{"0.2.0"}, "statements", func(t *testing.T, directory string, recorded transcript) {
		backend := loadRows(t, filepath.Join(directory, "statements.txt.gz"), recorded)
		laminatest.RequireNoError(t, catalog.ClaimFormat(t.Context(), backend))
		service := table.NewService(table.Config{Store: backend})
		api, retries := newHandlerClient(t, service), newHandlerClientAs(t, service, protocol.Request{AccessKeyID: accessKeyID, IsRetry: true})
		createInvoices := func(keyName string) {
			api.requireSuccess("CreateTable", `{"TableName":"invoices",%s,"KeySchema":[{"AttributeName":%[2]q,"KeyType":"HASH"}],
				"AttributeDefinitions":[{"AttributeName":%[2]q,"AttributeType":"S"}]}`, onDemand, keyName)
		}
		const debit = `{"Statement":"UPDATE accounts SET balance = balance - 1 WHERE id = 'payer'"}`
		checkRetry := func(invocationID, tokenMember string, expectedStatus int) {
			t.Helper()
			request := newCall("ExecuteTransaction", `{%s"TransactStatements":[%s,{"Statement":"DELETE FROM invoices WHERE id = 'a' AND owner = 'b'"}]}`, tokenMember, debit)
			request.InvocationID = invocationID
			if result := retries.sendCall(request); result.Status != expectedStatus {
				t.Errorf("the retry %q got status %d and %v, expected status %d", invocationID, result.Status, result.Response, expectedStatus)
			}
		}
		createInvoices("id")
		checkRetry("before-the-deletion", "", http.StatusOK)
		api.requireSuccess("DeleteTable", `{"TableName":"invoices"}`)
		createInvoices("owner")
		checkRetry("after-the-deletion", "", http.StatusInternalServerError)
		checkRetry("with-a-token", `"ClientRequestToken":"new",`, http.StatusOK)
	})
}
