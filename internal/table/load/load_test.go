package load

import (
	"cmp"
	"errors"
	"testing"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

func TestWriterStoresRowsOnlyWhileItsTableIsCreating(t *testing.T) {
	loaded := &catalog.Table{Name: "accounts", ID: 1, IsCreating: true}
	for name, current := range map[string]*catalog.Table{
		"creating": loaded,
		"active":   {Name: "accounts", ID: 1},
		"replaced": {Name: "accounts", ID: 2, IsCreating: true},
	} {
		model := kvtest.NewModel()
		err := kv.RunTransaction(t.Context(), model, kv.PriorityDefault, func(transaction *kv.Transaction) error { return catalog.Write(transaction, current) })
		writer := NewWriter(t.Context(), model, loaded)
		err = cmp.Or(err, writer.AddRow(keys.ItemPrefix(loaded.ID), []byte("a")), writer.Flush())
		writer.Close()
		isStored := len(model.ListRows(kv.PrefixRange(keys.ItemPrefix(loaded.ID)))) > 0
		if isStored != (current == loaded) || isStored == errors.Is(err, catalog.ErrTableNotFound) {
			t.Errorf("with the table %s, isStored is %v and the error %v", name, isStored, err)
		}
	}
}
