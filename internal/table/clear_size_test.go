package table

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// The transaction takes about 8 MB if the key of a cleared index entry counts once, and 11 MB if it counts twice.
func TestWriteSizeCountsClearsAsTheStoreDoes(t *testing.T) {
	for _, newStore := range []func() *kvtest.Model{kvtest.NewModel, kvtest.NewCapableModel} {
		synctest.Test(t, func(t *testing.T) {
			var store kv.Store = newStore()
			var indexes []*catalog.Index
			for i := range 5 {
				indexes = append(indexes, &catalog.Index{Name: formatID("index", i), KeySchema: makeKeySchema(1, "owner:S", "path:S"), Projection: catalog.ProjectKeysOnly})
			}
			storeDescriptor(t, store, "files", makeKeySchema(1, "id:S", "name:S"), indexes...)
			service, sortKey := NewService(Config{Store: store}), strings.Repeat("s", 1024)
			request := &WriteRequest{Operation: TransactWriteItems}
			for i := range 90 {
				stored := makeItem("id", formatID(strings.Repeat("k", 2000), i), "name", sortKey, "owner", strings.Repeat("a", 2048), "path", sortKey)
				mustWrite(t, service, makeSingleWrite(Action{TableName: "files", Item: stored}))
				request.Actions = append(request.Actions, Action{TableName: "files", Item: stored.With("owner", toValue(strings.Repeat("b", 2048)))})
			}
			if store.GetCapabilities().Adds {
				mustWrite(t, service, request)
				return
			}
			_, err := service.Write(t.Context(), request)
			_ = requireErrorCode(t, err, CodeValidation)
		})
	}
}
