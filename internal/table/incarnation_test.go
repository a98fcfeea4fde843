package table

import (
	"slices"
	"testing"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

func TestTokenOfALostTableNamesNoLaterTable(t *testing.T) {
	store := kvtest.NewModel()
	storeDescriptor(t, store, "earlier", makeKeySchema(1, "id:S"))
	lost := storeDescriptor(t, store, "lost", makeKeySchema(1, "id:S"))
	put := makeSingleWrite(Action{TableName: "lost", Item: makeItem("id", "a")})
	put.Identity.ClientToken = "put"
	mustWrite(t, NewService(Config{Store: store}), put)

	// `lamina accept-outdated` sets every range back, except that of the token.
	store.StartIncarnation()
	requireEqual(t, "error", kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		catalog.Delete(transaction, lost)
		for _, prefix := range slices.Concat(keys.ListOwnedPrefixes(lost.ID), keys.ListOwnedPrefixes(lost.Stream.ID)) {
			transaction.Write(kv.ClearRange(kv.PrefixRange(prefix)))
		}
		return metadata.WriteValue(transaction, keys.LastID(), lost.ID-1)
	}), nil)
	storeDescriptor(t, store, "later", makeKeySchema(1, "id:S"))
	result := must(NewService(Config{Store: store}).LookupToken(t.Context(), "put"))
	if slices.Contains(result.TableNames, "later") {
		t.Errorf("the token has status %s and tables %v, expected no table", result.Status, result.TableNames)
	}
}
