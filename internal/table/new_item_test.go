package table

import (
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

func TestEveryWayToCreateAnItemChecksItsIndexKeys(t *testing.T) {
	store := teststore.Open(t)
	storeDescriptor(t, store, "links", makeKeySchema(1, "pk:S", "sk:S"),
		&catalog.Index{Name: "inverted", KeySchema: makeKeySchema(1, "sk:S", "pk:S"), Projection: catalog.ProjectKeysOnly})
	service := NewService(Config{Store: store})
	for name, request := range map[string]*WriteRequest{
		"put":          makeSingleWrite(Action{Kind: ActionPut}),
		"update":       makeSingleWrite(Action{Kind: ActionUpdate, Update: compileUpdate("SET a = :0", 1)}),
		"empty update": makeSingleWrite(Action{Kind: ActionUpdate}),
		"transaction":  {Operation: TransactWriteItems, Actions: []Action{{Kind: ActionUpdate, Update: compileUpdate("ADD a :0", 1)}}},
	} {
		for _, keySize := range []int{record.MaxSortKeySize, record.MaxSortKeySize + 1} {
			key := makeItem("pk", strings.Repeat("k", keySize), "sk", formatID(name, keySize))
			request.Actions[0].TableName, request.Actions[0].Item = "links", key
			_, err := service.Write(t.Context(), request)
			page := must(service.Query(t.Context(), &PageRequest{TableName: "links", IndexName: "inverted", KeyCondition: compileKeyCondition("sk = :0", formatID(name, keySize))}))
			isValid, isStored := keySize <= record.MaxSortKeySize, mustGetItem(t, service, "links", key) != nil
			if (err == nil) != isValid || isStored != isValid || (page.Count == 1) != isValid {
				t.Errorf("%s with a key of %d bytes: error %v, isStored %t, %d index entries", name, keySize, err, isStored, page.Count)
			}
		}
	}
}
