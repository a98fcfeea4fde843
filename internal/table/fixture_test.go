package table

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"testing"

	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// must unwraps the result of a test input's constructor.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func toValue(value any) item.Value {
	switch value := value.(type) {
	case string:
		return item.String(value)
	case int:
		return must(item.ParseNumber(strconv.Itoa(value)))
	case []byte:
		return item.Binary(value)
	default:
		return value.(item.Value)
	}
}

// makeItem builds an item from alternating names and values.
func makeItem(pairs ...any) item.Item {
	var attributes []item.Attribute
	for i := 0; i < len(pairs); i += 2 {
		attributes = append(attributes, item.Attribute{Name: pairs[i].(string), Value: toValue(pairs[i+1])})
	}
	return item.New(attributes...)
}

// compileInput binds values to the placeholders :0, :1 and so on.
func compileInput(input expr.Input, values []any) expr.Expressions {
	for i, value := range values {
		input.Values = input.Values.With(":"+strconv.Itoa(i), toValue(value))
	}
	return must(expr.NewCache().Compile(&input))
}

func compileCondition(text string, values ...any) *expr.Condition {
	return compileInput(expr.Input{Condition: &text}, values).Condition
}

func compileUpdate(text string, values ...any) *expr.Update {
	return compileInput(expr.Input{Update: &text}, values).Update
}

func compileProjection(text string) *expr.Projection {
	return compileInput(expr.Input{Projection: &text}, nil).Projection
}

func compileKeyCondition(text string, values ...any) []expr.KeyTerm {
	return compileInput(expr.Input{KeyCondition: &text}, values).KeyCondition
}

// makeKeySchema takes attributes as "name:type", the partition attributes first.
func makeKeySchema(partitionCount int, specifications ...string) catalog.KeySchema {
	var attributes []catalog.KeyAttribute
	for _, text := range specifications {
		attributes = append(attributes, catalog.KeyAttribute{Name: text[:len(text)-2], Type: catalog.KeyType(text[len(text)-1:])})
	}
	return catalog.KeySchema{Partition: attributes[:partitionCount], Sort: attributes[partitionCount:]}
}

// storeDescriptor creates a table with a stream of both images, which accepts any write with no token.
func storeDescriptor(t testing.TB, store kv.Store, name string, keySchema catalog.KeySchema, indexes ...*catalog.Index) *catalog.Table {
	t.Helper()
	table := &catalog.Table{Name: name, KeySchema: keySchema, Indexes: indexes, PayPerRequest: true}
	err := kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		allocator, err := catalog.NewIDAllocator(t.Context(), transaction)
		if err != nil {
			return err
		}
		table.ID = allocator.AllocateID()
		table.Stream = &catalog.Stream{ID: allocator.AllocateID(), View: catalog.ViewNewAndOldImages, ShardStarts: []uint16{0}}
		for _, index := range indexes {
			index.ID = allocator.AllocateID()
		}
		if err := metadata.WriteValue(transaction, keys.TableTags(table.ID), map[string]string{catalog.RequireTokenTag: "false"}); err != nil {
			return err
		}
		return catalog.Write(transaction, table)
	})
	if err != nil {
		t.Fatal(err)
	}
	return table
}

func updateDescriptor(ctx context.Context, store kv.Store, tableName string, change func(*catalog.Table) bool) error {
	return kv.RunTransaction(ctx, store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		table, err := catalog.Read(ctx, transaction, tableName)
		if err != nil || !change(table) {
			return err
		}
		return catalog.Write(transaction, table)
	})
}

func removeStream(t testing.TB, store kv.Store, tableName string) {
	t.Helper()
	if err := updateDescriptor(t.Context(), store, tableName, func(table *catalog.Table) bool { table.Stream = nil; return true }); err != nil {
		t.Fatal(err)
	}
}

func storePaymentDescriptors(t testing.TB, store kv.Store) (accounts, payments *catalog.Table) {
	return storeDescriptor(t, store, "accounts", makeKeySchema(1, "account_id:S")),
		storeDescriptor(t, store, "payments", makeKeySchema(1, "payer_id:S", "payment_id:S"),
			&catalog.Index{Name: "by_time", IsLocal: true, KeySchema: makeKeySchema(1, "payer_id:S", "created_at:N"), Projection: catalog.ProjectKeysOnly},
			&catalog.Index{Name: "by_stage", KeySchema: makeKeySchema(1, "stage:S", "created_at:N"), Projection: catalog.ProjectKeysOnly},
			&catalog.Index{Name: "by_order", KeySchema: makeKeySchema(1, "order_id:S"), Projection: catalog.ProjectKeysOnly},
			&catalog.Index{Name: "by_device", KeySchema: makeKeySchema(1, "device_id:S", "created_at:N"), Projection: catalog.ProjectKeysOnly},
			&catalog.Index{Name: "by_merchant", KeySchema: makeKeySchema(1, "merchant_id:S", "created_at:N"), Projection: catalog.ProjectInclude, NonKeyAttributes: []string{"amount", "stage"}},
		)
}

func makeCredit(account string, amount int) Action {
	return Action{Kind: ActionUpdate, TableName: "accounts", Item: makeItem("account_id", account), Update: compileUpdate("ADD balance :0", amount)}
}

// makePayment returns a transaction, with paymentID as its token, that stores a
// payment, debits the payer if the balance suffices, and credits the merchant.
func makePayment(paymentID, payer, merchant string, amount int) *WriteRequest {
	debit := makeCredit(payer, -amount)
	debit.Condition, debit.ReturnOldOnFailure = compileCondition("balance >= :0", amount), true
	payment := makeItem("payer_id", payer, "payment_id", paymentID, "merchant_id", merchant, "amount", amount,
		"stage", "PENDING", "created_at", 1_800_000_000_123, "order_id", "order-"+paymentID, "device_id", "device-"+payer)
	return &WriteRequest{
		Operation: TransactWriteItems,
		Identity:  token.Identity{ClientToken: paymentID},
		Actions:   []Action{{Kind: ActionPut, TableName: "payments", Item: payment}, debit, makeCredit(merchant, amount)},
	}
}

func makeSingleWrite(action Action) *WriteRequest {
	operation := map[ActionKind]WriteOperation{ActionPut: PutItem, ActionUpdate: UpdateItem, ActionDelete: DeleteItem}[action.Kind]
	return &WriteRequest{Operation: operation, Actions: []Action{action}}
}

func mustWrite(t testing.TB, service *Service, request *WriteRequest) WriteResponse {
	t.Helper()
	response, err := service.Write(t.Context(), request)
	if err != nil {
		t.Fatalf("Write: %v", err)
	}
	return response
}

func mustGetItem(t testing.TB, service *Service, tableName string, key item.Item) item.Item {
	t.Helper()
	response, err := service.Read(t.Context(), &ReadRequest{Gets: []Get{{TableName: tableName, Key: key}}})
	if err != nil {
		t.Fatalf("Read: %v", err)
	}
	return response.Items[0]
}

func checkBalance(t testing.TB, service *Service, account string, expected int) {
	t.Helper()
	if actual, _ := mustGetItem(t, service, "accounts", makeItem("account_id", account)).Get("balance"); actual != toValue(expected) {
		t.Errorf("balance of %s is %q, expected %d", account, actual.Text(), expected)
	}
}

func requireErrorCode(t testing.TB, err error, expected ErrorCode) *Error {
	t.Helper()
	actual, ok := errors.AsType[*Error](err)
	if !ok || actual.Code != expected {
		t.Fatalf("error is %v, expected %s", err, expected)
	}
	return actual
}

// paymentFixture is the payment tables with a payer whose balance is 100. The
// service reaches the store through faults; otherNode reaches it directly.
type paymentFixture struct {
	store              kv.Store
	faults             *kvtest.FaultStore
	service, otherNode *Service
}

func newPaymentFixture(t testing.TB) *paymentFixture {
	clients := teststore.OpenClients(t, 2)
	return buildPaymentFixture(t, clients[0], clients[1])
}

// newModelPaymentFixture is for tests that control time or need a stale recent version.
func newModelPaymentFixture(t testing.TB) (*paymentFixture, *kvtest.Model) {
	model := teststore.NewModel(t)
	return buildPaymentFixture(t, model, model.NewClient()), model
}

func buildPaymentFixture(t testing.TB, store, serviceStore kv.Store) *paymentFixture {
	// Writing through serviceStore puts the initial state in its recent version.
	storePaymentDescriptors(t, serviceStore)
	mustWrite(t, NewService(Config{Store: serviceStore}), makeSingleWrite(makeCredit("payer", 100)))
	faults := kvtest.NewFaultStore(serviceStore)
	return &paymentFixture{store: store, faults: faults, service: NewService(Config{Store: faults}), otherNode: NewService(Config{Store: store})}
}

func (f *paymentFixture) listRows(t testing.TB, prefix []byte) []kv.Row {
	at := must(f.store.GetReadVersion(t.Context()))
	return must(f.store.GetRanges(t.Context(), at.Version, []kv.RangeRead{{Range: kv.PrefixRange(prefix)}}))[0].Rows
}

// captureCommits makes the returned request a copy of the keys and mutations of the last one sent to store.
func captureCommits(store *kvtest.FaultStore) *kv.CommitRequest {
	last := new(kv.CommitRequest)
	store.SetCommitHook(func(_ context.Context, request *kv.CommitRequest) kvtest.Fault {
		*last = kv.CommitRequest{}
		for _, key := range request.ReadKeys {
			last.ReadKeys = append(last.ReadKeys, bytes.Clone(key))
		}
		for _, key := range request.WriteKeys {
			last.WriteKeys = append(last.WriteKeys, bytes.Clone(key))
		}
		for _, mutation := range request.Mutations {
			mutation.Key, mutation.Value = bytes.Clone(mutation.Key), bytes.Clone(mutation.Value)
			last.Mutations = append(last.Mutations, mutation)
		}
		return kvtest.NoFault
	})
	return last
}

func formatID(prefix string, number int) string { return fmt.Sprintf("%s-%08d", prefix, number) }
