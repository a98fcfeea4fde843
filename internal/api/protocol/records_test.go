package protocol

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

func TestRecordImagesEqualTheStoredItems(t *testing.T) {
	f := newFixture(t, kvtest.NewModel())
	_, _, recordsBody := f.openStream()
	var previous any
	for index, attributes := range []string{
		`"b":{"N":"1"},"c":{"S":"\"quoted\""}`,
		`"b":{"N":"2"},"c":{"S":"\"quoted\""}`,
		`"a":{"N":"2"},"c":{"S":"\"quoted\""},"z":{"L":[{"NULL":true}]}`,
		`"z":{"L":[{"NULL":true}]}`,
		`"a":{"S":"2"}`,
	} {
		f.requireSuccess("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"key"},`+attributes+`}}`)
		current := f.requireSuccess("GetItem", `{"TableName":"accounts","Key":{"id":{"S":"key"}}}`, "Item")
		change := f.requireSuccess("GetRecords", recordsBody, "Records", index, "dynamodb").(map[string]any)
		expected := []any{map[string]any{"id": map[string]any{"S": "key"}}, previous, current}
		if actual := []any{change["Keys"], change["OldImage"], change["NewImage"]}; !reflect.DeepEqual(actual, expected) {
			t.Errorf("record %d has the key and images %v, expected %v", index, actual, expected)
		}
		previous = current
	}
}

// BenchmarkGetRecords reads updates of one of the ten attributes of a 400-byte item.
func BenchmarkGetRecords(b *testing.B) {
	for _, recordCount := range []int{40, 1000} {
		b.Run(fmt.Sprint("records=", recordCount), func(b *testing.B) {
			f, attributes := newFixture(b, kvtest.NewModel()), ""
			for index := range 8 {
				attributes += fmt.Sprintf(`,"attribute_%d":{"S":"%x%x"}`, index, rand.Uint64(), rand.Uint64())
			}
			for balance := range recordCount {
				f.requireSuccess("PutItem", fmt.Sprintf(`{"TableName":"accounts","Item":{"id":{"S":"key"},"balance":{"N":"%d"}%s}}`, balance, attributes))
			}
			_, _, recordsBody := f.openStream()
			request := f.caller
			request.Operation, request.Body = "GetRecords", []byte(recordsBody)
			var output []byte
			b.ReportAllocs()
			for b.Loop() {
				output = f.handler.Handle(b.Context(), &request, output[:0]).Body
			}
			b.SetBytes(int64(len(output)))
		})
	}
}
