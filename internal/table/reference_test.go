package table

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

func makeEntry(entryID, update string, values ...any) Action {
	key := makeItem("payer_id", "payer", "payment_id", entryID)
	return Action{Kind: ActionUpdate, TableName: "payments", Item: key, Update: compileUpdate(update, values...)}
}

// makePosting returns a transaction that changes the payer's balance, which must stay at least 0, and records
// its entry. The entry's number is the sort key of the index by_time.
func makePosting(entryID string, amount int) *WriteRequest {
	account := makeCredit("payer", amount)
	account.Update = compileUpdate("ADD balance :0, entry_count :1", amount, 1)
	account.Condition = compileCondition("balance >= :0", -amount)
	entry := makeEntry(entryID, "SET amount = :0, balance = new_value(0, balance), created_at = new_value(0, entry_count)", amount)
	identity := token.Identity{ClientToken: entryID}
	return &WriteRequest{Operation: TransactWriteItems, Identity: identity, Actions: []Action{account, entry}}
}

// checkEntries requires expectedCount entries that lead from the balance 100 to the payer's.
func checkEntries(t *testing.T, service *Service, expectedCount int) {
	t.Helper()
	query := &PageRequest{TableName: "payments", IndexName: "by_time", Select: SelectAllAttributes}
	query.KeyCondition = compileKeyCondition("payer_id = :0", "payer")
	entries := must(service.Query(t.Context(), query)).Items
	requireEqual(t, "entry count", len(entries), expectedCount)
	balance := 100
	for i, entry := range entries {
		getInteger := func(name string) int {
			value, _ := entry.Get(name)
			integer, _ := value.Int64()
			return int(integer)
		}
		balance += getInteger("amount")
		if getInteger("created_at") != i+1 || getInteger("balance") != balance {
			t.Fatalf("entry %d is %v, expected the balance %d", i+1, entry, balance)
		}
	}
	checkBalance(t, service, "payer", balance)
}

func TestConcurrentEntriesRecordTheirRunningBalance(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const entryCount = 60
			f, _ := newModelPaymentFixture(t)
			f.faults.QueueFaults(kvtest.NoFault, kvtest.UnknownCommitted, kvtest.UnknownNotCommitted)
			var calls sync.WaitGroup
			for i := range entryCount {
				for _, node := range []*Service{f.service, f.otherNode} {
					calls.Go(func() { must(node.Write(t.Context(), makePosting(formatID("entry", i), i%7-1))) })
				}
			}
			calls.Wait()
			checkEntries(t, f.otherNode, entryCount)
		})
	})
}

func TestEntriesOfOneGroupSeeEachOtherAndSkipDeclines(t *testing.T) {
	f := newPaymentFixture(t)
	requests := []*WriteRequest{makePosting("a", -60), makePosting("b", -60), makePosting("c", 30), makePosting("a", -60)}
	outcomes := writeAsGroup(t, Config{Store: f.faults}, absentAccountDeletion, requests)
	reasons := requireErrorCode(t, outcomes[1].err, apierror.CodeTransactionCanceled).Reasons
	requireEqual(t, "reason of the debit", reasons[0].Code, apierror.ReasonConditionFailed)
	requireEqual(t, "reason of the entry", reasons[1].Code, apierror.ReasonNone)
	requireEqual(t, "the duplicate is a replay", outcomes[3].response.IsReplay, true)
	checkEntries(t, f.otherNode, 2)
}

func TestWrongReferenceIsAValidationError(t *testing.T) {
	f := newPaymentFixture(t)
	credit, deletion := makeCredit("payer", 1), absentAccountDeletion
	check := Action{Kind: ActionConditionCheck, TableName: "accounts", Item: deletion.Item}
	put := Action{TableName: "accounts", Item: makeItem("account_id", "large", "body", strings.Repeat("x", 40<<10))}
	for expected, actions := range map[string][]Action{
		"only in TransactWriteItems":     {makeEntry("a", "SET b = new_value(0, balance)")},
		"action 1 refers to action 1":    {credit, makeEntry("a", "SET b = new_value(1, balance)")},
		"action 0 refers to action 1":    {makeEntry("a", "SET b = new_value(1, balance)"), credit},
		"refers to action 2000000000":    {credit, makeEntry("a", "SET b = new_value(2000000000, balance)")},
		"which deletes its item":         {deletion, makeEntry("a", "SET b = new_value(0, balance)")},
		"does not have; path: [reserve]": {credit, makeEntry("a", "SET b = new_value(0, reserve)")},
		"of action 0 does not have":      {check, makeEntry("a", "SET b = new_value(0, account_id)")},
		"exceed 65536 bytes":             {put, makeEntry("a", "SET b = new_value(0, body), c = new_value(0, body)")},
	} {
		request := &WriteRequest{Operation: TransactWriteItems, Actions: actions}
		if len(actions) == 1 {
			request.Operation = UpdateItem
		}
		_, err := f.service.Write(t.Context(), request)
		if message := requireErrorCode(t, err, CodeValidation).Message; !strings.Contains(message, expected) {
			t.Errorf("the message is %q, expected it to contain %q", message, expected)
		}
	}
	checkBalance(t, f.service, "payer", 100)
	checkEntries(t, f.service, 0)
}

func TestTokenWithAnotherReferenceIsAMismatch(t *testing.T) {
	f := newPaymentFixture(t)
	for i, operands := range []string{"0, balance", "1, balance", "0, account_id"} {
		_, err := f.service.Write(t.Context(), &WriteRequest{
			Operation: TransactWriteItems, Identity: token.Identity{ClientToken: "token"},
			Actions: []Action{makeCredit("payer", 1), makeCredit("other", 1), makeEntry("a", "SET b = new_value("+operands+")")},
		})
		if i == 0 {
			requireEqual(t, "error", err, nil)
		} else {
			checkErrorCode(t, err, apierror.CodeTokenMismatch)
		}
	}
}

func TestReferenceReadsAChunkedAttribute(t *testing.T) {
	service, _ := newDocumentService(t, teststore.NewModel(t), 0, 0)
	put := Action{TableName: "documents", Item: makeItem("id", 1, "body", generateBytes(rand.New(rand.NewPCG(1, 1)), 50_000))}
	mustWrite(t, service, makeSingleWrite(put))
	expected, _ := put.Item.Get("body")
	for i, source := range []Action{{Kind: ActionConditionCheck}, {Kind: ActionUpdate, Update: compileUpdate("ADD hits :0", 1)}} {
		source.TableName, source.Item = "documents", makeItem("id", 1)
		copier := Action{Kind: ActionUpdate, TableName: "documents", Item: makeItem("id", 2+i), Update: compileUpdate("SET body = new_value(0, body)")}
		mustWrite(t, service, &WriteRequest{Operation: TransactWriteItems, Actions: []Action{source, copier}})
		actual, _ := mustGetItem(t, service, "documents", copier.Item).Get("body")
		requireEqual(t, fmt.Sprint("copy ", i, " is equal"), actual == expected && actual != item.Value{}, true)
	}
}
