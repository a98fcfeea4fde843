package table

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// storeWithoutBulkReader sends chunk reads through Get, where a chunkReadCounter sees them.
type storeWithoutBulkReader struct{ kv.Store }

func (s storeWithoutBulkReader) GetCapabilities() kv.Capabilities {
	capabilities := s.Store.GetCapabilities()
	capabilities.BulkReader = nil
	return capabilities
}

// newSummaryService stores itemCount items in one partition. Their summary is too large for an index entry.
func newSummaryService(t *testing.T, itemCount int, otherAttributes item.Item) (*Service, *chunkReadCounter) {
	store := &chunkReadCounter{Store: storeWithoutBulkReader{teststore.NewModel(t)}}
	globalKey, localKey, included := makeKeySchema(1, "kind:S", "ordinal:N"), makeKeySchema(1, "payer:S", "ordinal:N"), []string{"summary"}
	storeDescriptor(t, store, "documents", makeKeySchema(1, "payer:S", "id:N"),
		&catalog.Index{Name: "global-include", KeySchema: globalKey, Projection: catalog.ProjectInclude, NonKeyAttributes: included},
		&catalog.Index{Name: "global-all", KeySchema: globalKey, Projection: catalog.ProjectAll},
		&catalog.Index{Name: "local-include", IsLocal: true, KeySchema: localKey, Projection: catalog.ProjectInclude, NonKeyAttributes: included},
		&catalog.Index{Name: "local-keys", IsLocal: true, KeySchema: localKey, Projection: catalog.ProjectKeysOnly})
	service := NewService(Config{Store: store})
	for id := range itemCount {
		projected := makeItem("payer", "a", "id", id, "kind", "a", "ordinal", id, "summary", strings.Repeat("s", 2100))
		mustWrite(t, service, makeSingleWrite(Action{TableName: "documents", Item: item.New(slices.Concat(projected, otherAttributes)...)}))
	}
	return service, store
}

// maxItemsReadPerPage of 400 kB cover 8 MiB, the item that ends the page, and 1 MiB of read-ahead.
const maxItemsReadPerPage = 25

func TestIndexPageReadsBoundedChunks(t *testing.T) {
	teststore.RunOnStoreClock(t, func(t *testing.T) {
		const itemCount = 60
		service, store := newSummaryService(t, itemCount, makeItem("body", generateBytes(rand.New(rand.NewPCG(1, 1)), 400_000)))
		store.chunkCount = 0
		must(service.Scan(t.Context(), &PageRequest{TableName: "documents", Limit: 1}))
		maxChunkCount := maxItemsReadPerPage * store.chunkCount
		requireEqual(t, "chunk reads are counted", maxChunkCount > 0, true)
		byKind, byPayer := compileKeyCondition("kind = :0", "a"), compileKeyCondition("payer = :0", "a")
		for name, request := range map[string]PageRequest{
			"Query":          {IndexName: "global-include", KeyCondition: byKind},
			"descending":     {IndexName: "global-include", KeyCondition: byKind, Descending: true},
			"Scan":           {IndexName: "global-include"},
			"filter":         {IndexName: "global-include", Filter: compileCondition("begins_with(summary, :0)", "s")},
			"projection":     {IndexName: "global-include", Projection: compileProjection("id")},
			"ALL":            {IndexName: "global-all", KeyCondition: byKind},
			"local":          {IndexName: "local-include", KeyCondition: byPayer},
			"local fetching": {IndexName: "local-keys", KeyCondition: byPayer, Projection: compileProjection("id, summary")},
		} {
			request.TableName = "documents"
			readPage, ids := service.Query, map[item.Value]int{}
			if request.KeyCondition == nil {
				readPage = service.Scan
			}
			for hasMore := true; hasMore; hasMore = request.ExclusiveStartKey != nil {
				store.chunkCount = 0
				page := must(readPage(t.Context(), &request))
				if store.chunkCount > maxChunkCount || (page.Count == 0 && page.LastEvaluatedKey != nil) {
					t.Fatalf("%s: a page of %d items read %d chunks, expected at most %d", name, page.Count, store.chunkCount, maxChunkCount)
				}
				for _, returned := range page.Items {
					id, _ := returned.Get("id")
					ids[id]++
				}
				request.ExclusiveStartKey = page.LastEvaluatedKey
			}
			for id := range itemCount {
				requireEqual(t, fmt.Sprint(name, ": occurrences of item ", id), ids[toValue(id)], 1)
			}
		}

		// PartiQL reads several ranges in one page.
		var requests []PageRequest
		for ordinal := range itemCount {
			requests = append(requests, PageRequest{TableName: "documents", IndexName: "global-include", KeyCondition: compileKeyCondition("kind = :0 AND ordinal = :1", "a", ordinal)})
		}
		store.chunkCount = 0
		page, _, err := service.QueryRanges(t.Context(), requests)
		if err != nil || store.chunkCount > maxChunkCount || page.Count == 0 || page.LastEvaluatedKey == nil {
			t.Errorf("a page of %d items read %d chunks, expected at most %d and a cursor; error %v", page.Count, store.chunkCount, maxChunkCount, err)
		}
	})
}

func TestIndexPageKeepsNoArrayOfAWideItem(t *testing.T) {
	var attributes item.Item
	for i := range 5000 {
		attributes = append(attributes, item.Attribute{Name: formatID("a", i), Value: toValue(1)})
	}
	service, _ := newSummaryService(t, 1, attributes)
	entry := must(service.Scan(t.Context(), &PageRequest{TableName: "documents", IndexName: "global-include"})).Items[0]
	if len(entry) != 5 || cap(entry) > 20 {
		t.Errorf("the entry has %d attributes and a capacity of %d, expected 5 and at most 20", len(entry), cap(entry))
	}
}
