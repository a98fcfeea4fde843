package status

import (
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestRangeIsNamedByItsContent(t *testing.T) {
	current := schema{spans: listNamedSpans([]*catalog.Table{
		{ID: 1, Name: "accounts", Stream: &catalog.Stream{ID: 4}},
		{ID: 2, Name: "payments", Indexes: []*catalog.Index{{ID: 3, Name: "by-state"}}},
	})}
	lost := wire.RangeStatus{BeginPrefix: "1002", EndPrefix: "1003", Replicas: []string{"store-1", "store-2"}}
	report := assembleReport(&observation{store: &wire.ClusterStatus{UnavailableRanges: []wire.RangeStatus{lost}}, lastSchema: &current})
	requireText(t, report, "UNAVAILABLE RANGE REPLICAS table payments store-1 store-2")
	for _, test := range []struct{ begin, end, expected string }{
		{"110300c00000", "110301000000", "index by-state of payments"},
		{"1001", "1002", "table accounts"},
		{"1001c0000000", "100240000000", "table accounts, table payments"},
		{"1002aabbccdd", "1002aabbccdd", "table payments"},
		{"", "1001", "stream of accounts"},
		{"1480", "", "idempotency tokens"},
		{"1202", "13", "large items of payments"},
		{"1009", "100a", "catalog, jobs or deleted data"},
	} {
		if actual := current.describeRange(test.begin, test.end); actual != test.expected {
			t.Errorf("range from %q to %q is %q, expected %q", test.begin, test.end, actual, test.expected)
		}
	}
}

func TestMeasuredEmptyTableHasACount(t *testing.T) {
	descriptor := &catalog.Table{ID: 1, Name: "payments"}
	laminatest.RequireEqual(t, "usage before a measurement", describeTable(descriptor, &catalog.Statistics{}, time.Minute).Usage, nil)
	table := describeTable(descriptor, &catalog.Statistics{MeasuredAt: time.Second}, time.Minute)
	requireText(t, &Report{Tables: []Table{table}}, "0 0 B 59 s ago")
}

func TestFailedReadNamesFdbcliOnlyOnFoundationDB(t *testing.T) {
	requireText(t, assembleReport(&observation{readError: kv.ErrUnavailable}), "fdbcli")
	builtIn := assembleReport(&observation{store: &wire.ClusterStatus{}, readError: kv.ErrUnavailable})
	laminatest.RequireEqual(t, "fdbcli is advised on the built-in store", strings.Contains(builtIn.BuildView().String(), "fdbcli"), false)
}
