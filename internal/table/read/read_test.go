package read

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/bind"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestBatchRetainsOnlyProjectedAttributes(t *testing.T) {
	projection, err := expr.CompileProjection([]expr.Path{{{Name: "a"}}})
	laminatest.RequireNoError(t, err)
	stored := item.Item{{Name: "a", Value: item.Int(1)}, {Name: "b", Value: item.Int(2)}}
	request, images := &Request{Operation: BatchGetItem, Gets: []Get{{Projection: projection}}}, []record.Image{record.NewInlineImage(stored)}
	response, err := new(Reader).buildReadResponse(t.Context(), 0, request, []bind.Target{{Table: new(catalog.Table)}}, images)
	laminatest.RequireNoError(t, err)
	laminatest.RequireEqual(t, "items", response.Items, []item.Item{stored[:1]})
	laminatest.RequireEqual(t, "count of retained attributes", len(images[0].Item), 0)
}
