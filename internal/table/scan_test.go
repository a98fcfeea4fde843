package table

import (
	"maps"
	"testing"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

func TestParallelScanSpreadsAHotIndexValue(t *testing.T) {
	const itemCount, bucketCount = 400, 8
	store := kvtest.NewModel()
	storeDescriptor(t, store, "jobs", makeKeySchema(1, "id:N"),
		&catalog.Index{Name: "by_stage", KeySchema: makeKeySchema(1, "stage:S", "id:N"), Projection: catalog.ProjectKeysOnly})
	err := catalog.RaiseBucketCounts(t.Context(), store, "jobs", func(table *catalog.Table) bool {
		_, valueHash := keys.AppendIndexPartition(nil, table.Indexes[0].ID, 0, []item.Value{item.String("DONE")})
		table.Indexes[0].BucketCounts = map[uint64]int{valueHash: bucketCount}
		return true
	})
	if err != nil {
		t.Fatal(err)
	}
	service := NewService(Config{Store: store})
	putItems := func(stage string) {
		for id := range itemCount {
			mustWrite(t, service, makeSingleWrite(Action{TableName: "jobs", Item: makeItem("id", id, "stage", stage)}))
		}
	}
	mapItemsToSegments := func(segmentCount int) map[string]int {
		segments, entryCount := map[string]int{}, 0
		for segment := range segmentCount {
			request := &PageRequest{TableName: "jobs", IndexName: "by_stage", Segment: segment, TotalSegments: segmentCount, Limit: 17}
			firstEntry := entryCount
			for hasMore := true; hasMore; hasMore = request.ExclusiveStartKey != nil {
				page := must(service.Scan(t.Context(), request))
				for _, entry := range page.Items {
					segments[encodeItem(entry)] = segment
				}
				entryCount, request.ExclusiveStartKey = entryCount+page.Count, page.LastEvaluatedKey
			}
			if limit := 3 * itemCount / 2 / min(segmentCount, bucketCount); entryCount-firstEntry > limit {
				t.Errorf("segment %d of %d has %d entries, expected at most %d", segment, segmentCount, entryCount-firstEntry, limit)
			}
		}
		if entryCount != itemCount || len(segments) != itemCount {
			t.Errorf("%d segments have %d entries of %d items, expected %d", segmentCount, entryCount, len(segments), itemCount)
		}
		return segments
	}
	putItems("DONE")
	for _, segmentCount := range []int{1, 3, bucketCount, 50} {
		before := mapItemsToSegments(segmentCount)
		putItems("RUNNING")
		putItems("DONE")
		if !maps.Equal(before, mapItemsToSegments(segmentCount)) {
			t.Errorf("entries that were removed and added again moved between %d segments", segmentCount)
		}
	}
}
