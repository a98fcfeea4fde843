package maintenance

import (
	"slices"
	"testing"

	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

func TestGrowingTableRequestsRangesWithinItsShare(t *testing.T) {
	const megabyte int64 = 1 << 20
	table := &catalog.Table{ID: 1, Indexes: []*catalog.Index{{ID: 2}}}
	newUsage := func(megabytes int64) usageTotals {
		return usageTotals{1: {SizeBytes: megabytes * megabyte}, 2: {SizeBytes: megabytes * megabyte / 4}}
	}
	for _, test := range []struct {
		tableCount                          int
		previousMegabytes, currentMegabytes int64
		expectedKeyCount                    int
	}{
		{1, 0, 30, 0},
		{1, 30, 100, 4},
		{1, 100, 120, 0},
		{1, 120, 2000, 64 + 16},
		{1, 2000, 4 << 20, 128 + 128},
		{1, 1 << 20, 4 << 20, 0},
		{20, 0, 2000, 8 + 8},
		{1000, 0, 2000, 0},
	} {
		tables := slices.Repeat([]*catalog.Table{table}, test.tableCount)
		splitKeys := listGrowthSplitKeys(table, tables, newUsage(test.previousMegabytes), newUsage(test.currentMegabytes))
		if len(splitKeys) != test.expectedKeyCount {
			t.Errorf("%+v: %d split keys", test, len(splitKeys))
		}
	}
}
