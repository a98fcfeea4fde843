package table

import (
	"encoding/binary"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

func TestRequestsWithEqualVersion2HashesAreAMismatch(t *testing.T) {
	store := teststore.Open(t)
	storeDescriptor(t, store, "ledger", makeKeySchema(1, "pk:S"))
	service := NewService(Config{Store: store})
	makeRequest := func(amount int, memo string) *WriteRequest {
		return &WriteRequest{Operation: TransactWriteItems, Identity: token.Identity{ClientToken: "token-1"}, Actions: []Action{
			{Kind: ActionUpdate, TableName: "ledger", Item: makeItem("pk", "alice"), Update: compileUpdate("SET balance = balance - :0", amount), Condition: compileCondition("balance >= :0", amount)},
			{TableName: "ledger", Item: makeItem("pk", "payment-1", "amount", amount, "memo", memo)},
		}}
	}
	mustWrite(t, service, makeSingleWrite(Action{TableName: "ledger", Item: makeItem("pk", "alice", "balance", 10)}))
	// A birthday search found these memos, which give both requests one XXH3.
	mustWrite(t, service, makeRequest(1, "c244f140cd810cf0"))
	_, err := service.Write(t.Context(), makeRequest(90000, "0993aef41caa702d"))
	_ = requireErrorCode(t, err, CodeTokenMismatch)
}

func TestVersion2RecordOfAnotherTableIsAMismatch(t *testing.T) {
	const creditHash = 0x168593f7397c7afe // As release 0.2.0 computes it.
	store := teststore.Open(t)
	accounts, payments := storePaymentDescriptors(t, store)
	service := NewService(Config{Store: store})
	replayRecord := func(table *catalog.Table) (WriteResponse, error) {
		request := makeSingleWrite(makeCredit("payer", 1))
		request.Identity.ClientToken = table.Name
		must(0, kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			callToken := token.New(request.Identity, token.Fingerprint{})
			value := append(binary.BigEndian.AppendUint64([]byte{2}, creditHash), 0, 1, byte(table.ID))
			transaction.Write(kv.Set(callToken.GetKeys(new(keys.Arena), transaction.At.StoreTime, false).Lookup[0], value))
			return nil
		}))
		return service.Write(t.Context(), request)
	}
	requireEqual(t, "IsReplay for the request's table", must(replayRecord(accounts)).IsReplay, true)
	_, err := replayRecord(payments)
	_ = requireErrorCode(t, err, CodeTokenMismatch)
}

func TestVersion2DigestIsReadUntilTheRecordsBeforeTheUpgradeExpire(t *testing.T) {
	for _, hasRecords := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			model := teststore.NewModel(t)
			if hasRecords {
				buildPaymentFixture(t, model, model)
			}
			var layout token.Layout
			readsVersion2Digest := func() bool {
				must(0, layout.Probe(t.Context(), model))
				callToken := token.New(token.Identity{InvocationID: "call"}, token.Fingerprint{})
				return layout.GetKeys(&callToken, new(keys.Arena), must(model.GetReadVersion(t.Context()))).HasVersion2Digest
			}
			requireEqual(t, "before the upgrade", readsVersion2Digest(), true)
			must(0, catalog.ClaimFormat(t.Context(), model))
			requireEqual(t, "after the upgrade", readsVersion2Digest(), hasRecords)
			model.AdvanceStoreTime(token.BucketSpan)
			requireEqual(t, "after one bucket", readsVersion2Digest(), hasRecords)
			model.AdvanceStoreTime(token.BucketSpan)
			requireEqual(t, "after two buckets", readsVersion2Digest(), false)
		})
	}
}
