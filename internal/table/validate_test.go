package table

import (
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

func TestInvalidWritesChangeNothing(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		f := newPaymentFixture(t)
		key := makeItem("payer_id", "a", "payment_id", "b")
		put := func(it item.Item) Action { return Action{TableName: "payments", Item: it} }
		update := func(text string, value any) Action {
			return Action{Kind: ActionUpdate, TableName: "payments", Item: key, Update: compileUpdate(text, value)}
		}
		for _, test := range []struct {
			action          Action
			message         string
			transactionCode ErrorCode
		}{
			{put(key[:1]), "Missing the key payment_id", CodeTransactionCanceled},
			{put(key.With("payer_id", toValue(1))), "Type mismatch for key payer_id", CodeTransactionCanceled},
			{put(key.With("payer_id", toValue(""))), "cannot contain an empty string value. Key: payer_id", CodeValidation},
			{put(key.With("payer_id", toValue(strings.Repeat("k", 2049)))), "Size of hashkey", CodeTransactionCanceled},
			{put(key.With("stage", toValue(1))), "Type mismatch for Index Key stage", CodeTransactionCanceled},
			{put(key.With("stage", toValue(strings.Repeat("k", 2049)))), "Size limit exceeded for Index Key stage", CodeValidation},
			{put(key.With("body", toValue(make([]byte, item.MaxSize)))), "Item size has exceeded", CodeValidation},
			{Action{Kind: ActionDelete, TableName: "payments", Item: key.With("extra", toValue(1))}, "does not match the schema", CodeTransactionCanceled},
			{update("SET payment_id = :0", "c"), "Cannot update attribute payment_id", CodeValidation},
			{update("SET stage = :0", ""), "attempted to update a secondary index key", CodeValidation},
			{update("SET body = :0", make([]byte, item.MaxSize-10)), "Item size to update has exceeded", CodeTransactionCanceled},
		} {
			_, err := f.service.Write(t.Context(), makeSingleWrite(test.action))
			if message := requireErrorCode(t, err, CodeValidation).Message; !strings.Contains(message, test.message) {
				t.Errorf("message is %q, expected it to contain %q", message, test.message)
			}
			_, err = f.service.Write(t.Context(), &WriteRequest{Operation: TransactWriteItems, Actions: []Action{makeCredit("payer", 1), test.action}})
			_ = requireErrorCode(t, err, test.transactionCode)
		}
		for _, operation := range []WriteOperation{BatchWriteItem, TransactWriteItems} {
			_, err := f.service.Write(t.Context(), &WriteRequest{Operation: operation, Actions: []Action{put(key), put(key)}})
			_ = requireErrorCode(t, err, CodeValidation)
		}
		checkBalance(t, f.service, "payer", 100)
		if actual := mustGetItem(t, f.service, "payments", key); actual != nil {
			t.Errorf("the payment %v was stored", actual)
		}
	})
}

func TestInvalidQueries(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		f := newPaymentFixture(t)
		byPayer, byStage := compileKeyCondition("payer_id = :0 AND payment_id > :1", "a", "m"), compileKeyCondition("stage = :0", "PENDING")
		for message, request := range map[string]PageRequest{
			"missed key schema element: payer_id":    {KeyCondition: byStage},
			"missed key schema element: payment_id":  {KeyCondition: compileKeyCondition("payer_id = :0 AND stage = :0", "a")},
			"key condition not supported":            {KeyCondition: compileKeyCondition("payer_id > :0", "a")},
			"type does not match schema type":        {KeyCondition: compileKeyCondition("payer_id = :0", 1)},
			"Primary key attribute: payment_id":      {KeyCondition: byPayer, Filter: compileCondition("payment_id = :0", "x")},
			"starting key is invalid":                {KeyCondition: byPayer, ExclusiveStartKey: makeItem("payer_id", "a")},
			"outside query boundaries":               {KeyCondition: byPayer, ExclusiveStartKey: makeItem("payer_id", "b", "payment_id", "x")},
			"does not match the range key predicate": {KeyCondition: byPayer, ExclusiveStartKey: makeItem("payer_id", "a", "payment_id", "m")},
			"does not have the specified index":      {KeyCondition: byStage, IndexName: "missing"},
			"ALL_ATTRIBUTES is not supported":        {KeyCondition: byStage, IndexName: "by_stage", Select: SelectAllAttributes},
			"does not project [amount]":              {KeyCondition: byStage, IndexName: "by_stage", Projection: compileProjection("amount")},
		} {
			request.TableName = "payments"
			_, err := f.service.Query(t.Context(), &request)
			if actual := requireErrorCode(t, err, CodeValidation).Message; !strings.Contains(actual, message) {
				t.Errorf("message is %q, expected it to contain %q", actual, message)
			}
		}
	})
}

func TestExpiryDeletesOnlyItemsThatAreStillExpired(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		f := newPaymentFixture(t)
		table := storeDescriptor(t, f.store, "sessions", makeKeySchema(1, "id:N"))
		err := updateDescriptor(t.Context(), f.store, table.Name, func(table *catalog.Table) bool {
			table.TimeToLive = &catalog.TimeToLive{AttributeName: "expires_at", IndexID: 99}
			return true
		})
		if err != nil {
			t.Fatal(err)
		}
		putSession := func(service *Service, id int, lifetime time.Duration) {
			mustWrite(t, service, makeSingleWrite(Action{TableName: table.Name, Item: makeItem("id", id, "expires_at", int(time.Now().Add(lifetime).Unix()))}))
		}
		putSession(f.service, 1, -time.Hour)
		putSession(f.service, 2, -time.Hour)
		putSession(f.otherNode, 2, time.Hour) // After the version that f.service reads first.
		rows := f.listRows(t, keys.ItemPrefix(table.ID))
		if err := f.service.DeleteExpiredItems(t.Context(), table, [][]byte{rows[0].Key, rows[1].Key}); err != nil {
			t.Fatal(err)
		}
		if mustGetItem(t, f.service, table.Name, makeItem("id", 1)) != nil || mustGetItem(t, f.service, table.Name, makeItem("id", 2)) == nil {
			t.Error("expected item 1 to be deleted and the renewed item 2 to survive")
		}
	})
}
