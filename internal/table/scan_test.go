package table

import (
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// Every item exists, with the same index key, whenever a page is read.
func TestScanSegmentsStayDisjointWhileEntriesChangeBuckets(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		const itemCount = 60
		for _, segmentCount := range []int{1, 3, 8, 50} {
			store := teststore.NewModel(t)
			storeDescriptor(t, store, "jobs", makeKeySchema(1, "id:N"),
				&catalog.Index{Name: "by_stage", KeySchema: makeKeySchema(1, "stage:S", "id:N"), Projection: catalog.ProjectKeysOnly})
			service := NewService(Config{Store: store})
			rewriteItems := func(bucketCount int) {
				err := catalog.RaiseBucketCounts(t.Context(), store, "jobs", func(table *catalog.Table) bool {
					_, valueHash := keys.AppendIndexPartition(nil, table.Indexes[0].ID, 0, []item.Value{item.String("DONE")})
					table.Indexes[0].BucketCounts = map[uint64]int{valueHash: bucketCount}
					return true
				})
				if err != nil {
					t.Fatal(err)
				}
				for id := range itemCount {
					mustWrite(t, service, makeSingleWrite(Action{Kind: ActionDelete, TableName: "jobs", Item: makeItem("id", id)}))
					mustWrite(t, service, makeSingleWrite(Action{TableName: "jobs", Item: makeItem("id", id, "stage", "DONE")}))
				}
			}
			scanned, entryCount, pageCount := map[string]bool{}, 0, 0
			for segment := range segmentCount {
				request := &PageRequest{TableName: "jobs", IndexName: "by_stage", Segment: segment, TotalSegments: segmentCount, Limit: 17}
				for hasMore := true; hasMore; hasMore = request.ExclusiveStartKey != nil {
					pageCount++
					rewriteItems(pageCount)
					page := must(service.Scan(t.Context(), request))
					for _, entry := range page.Items {
						scanned[encodeItem(entry)] = true
					}
					entryCount, request.ExclusiveStartKey = entryCount+page.Count, page.LastEvaluatedKey
				}
			}
			if entryCount != itemCount || len(scanned) != itemCount {
				t.Errorf("%d segments have %d entries of %d items, expected %d", segmentCount, entryCount, len(scanned), itemCount)
			}
		}
	})
}

func TestFilteredPageKeepsTheItemsOfEveryBatch(t *testing.T) {
	const itemCount = 3000
	node := newOrdersNode(t, Config{Store: teststore.NewModel(t)})
	node.createTable()
	node.putOrders(itemCount)
	page := must(node.Scan(t.Context(), &PageRequest{TableName: "orders", Filter: compileCondition("attribute_exists(id)")}))
	distinctItems := map[string]bool{}
	for _, scanned := range page.Items {
		distinctItems[encodeItem(scanned)] = true
	}
	requireEqual(t, "distinct item count", len(distinctItems), itemCount)
}

func TestFullPageOfSmallItemsTakesTwoReads(t *testing.T) {
	store := &slowRangeStore{Store: teststore.NewModel(t)}
	storeDescriptor(t, store, "pages", makeKeySchema(1, "id:S"))
	service := newOrdersNode(t, Config{Store: store}).Service
	for batch := range 200 {
		request := &WriteRequest{Operation: BatchWriteItem}
		for index := range 25 {
			stored := makeItem("id", formatID("item", 25*batch+index), "text", strings.Repeat("x", 300))
			request.Actions = append(request.Actions, Action{Kind: ActionPut, TableName: "pages", Item: stored})
		}
		mustWrite(t, service, request)
	}
	store.readCount.Store(0)
	page := must(service.Scan(t.Context(), &PageRequest{TableName: "pages", Select: SelectCount}))
	requireEqual(t, "item count", page.Count, 1<<20/len("iditem-00000000text"+strings.Repeat("x", 300))+1)
	requireEqual(t, "range read count", store.readCount.Load(), 2)
}

func TestCatalogScanContinuesAfterItsFirstRead(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		const tableCount = 400
		store := teststore.NewModel(t)
		for i := range tableCount {
			storeDescriptor(t, store, formatID("table", i), makeKeySchema(1, "id:N"))
		}
		for limit, expectedCount := range map[int]int{0: tableCount, 5: 5, tableCount - 1: tableCount - 1} {
			var tables []*catalog.Table
			err := kv.ReadTransaction(t.Context(), store, func(transaction *kv.Transaction) (err error) {
				tables, err = catalog.List(t.Context(), transaction, "", limit)
				return err
			})
			requireEqual(t, "table count", len(must(tables, err)), expectedCount)
			requireEqual(t, "last table", tables[expectedCount-1].Name, formatID("table", expectedCount-1))
		}
	})
}
