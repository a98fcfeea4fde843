package wire

import (
	"reflect"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
)

func TestMutationKeepsEveryAddNumber(t *testing.T) {
	for addNumber := range kv.MaxAddCount + 1 {
		expected := kv.SetVersionstampedKey([]byte("k0123456789"), 1, []byte("value"))
		expected.AddNumber = uint16(addNumber)
		var actual kv.Mutation
		if _, remaining, err := Mutations(nil).Append(3, &expected).DecodeNext(&actual); err != nil || len(remaining) > 0 || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
		}
	}
}
