package client_test

import (
	"bytes"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

func TestEqualOperationsOfOneMessageEachGetTheirResult(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 1}, func(t *testing.T, f *fixture) {
		f.requireCommit(f.client, "second")
		keys := bytes.Fields([]byte("first absent first absent second first"))
		values, err := f.client.Get(t.Context(), f.getVersion(), keys)
		if actual := string(bytes.Join(values, []byte(","))); err != nil || actual != "value,,value,,value,value" {
			t.Errorf("values %q, error %v; expected all but the absent key", actual, err)
		}
		all := kv.Range{Begin: []byte("a"), End: []byte("z")}
		reads := []kv.RangeRead{{Range: all, RowLimit: 5}, {Range: all, RowLimit: 1}, {Range: all, RowLimit: 5}}
		results, err := f.client.GetRanges(t.Context(), f.getVersion(), reads)
		if err != nil || len(results[0].Rows) != 2 || len(results[1].Rows) != 1 || len(results[2].Rows) != 2 {
			t.Errorf("results %v, error %v; expected 2, 1 and 2 rows", results, err)
		}
	})
}
