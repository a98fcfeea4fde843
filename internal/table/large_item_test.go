package table

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// newDocumentService returns a service with the table "documents", which has
// indexCount ALL projections and both stream images, and its last commit.
func newDocumentService(t *testing.T, base kv.Store, indexCount int, chunkSize record.ChunkSize) (*Service, *kv.CommitRequest) {
	store := kvtest.NewFaultStore(base)
	var indexes []*catalog.Index
	for i := range indexCount {
		indexes = append(indexes, &catalog.Index{Name: formatID("index", i), KeySchema: makeKeySchema(1, "kind:S"), Projection: catalog.ProjectAll})
	}
	storeDescriptor(t, store, "documents", makeKeySchema(1, "id:N"), indexes...)
	return NewService(Config{Store: store, ChunkSize: chunkSize}), captureCommits(store)
}

func generateBytes(random *rand.Rand, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(random.Uint32()), byte(random.Uint32())}).Read(data)
	return data
}

func makeDocumentPut(random *rand.Rand, id, size int) Action {
	parts := item.List(toValue(generateBytes(random, size/2)), toValue("middle"), toValue(generateBytes(random, size/2)))
	return Action{TableName: "documents", Item: makeItem("id", id, "kind", "receipt", "parts", parts)}
}

func countWrittenBytes(request *kv.CommitRequest) (byteCount int) {
	for _, mutation := range request.Mutations {
		byteCount += len(mutation.Key) + len(mutation.Value)
	}
	return byteCount
}

func TestLargePutIsStoredOnce(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		service, commit := newDocumentService(t, teststore.Open(t), 5, 0)
		for _, size := range []int{10_000, 50_000, 409_500} {
			put := makeDocumentPut(rand.New(rand.NewPCG(1, uint64(size))), 1, size)
			mustWrite(t, service, makeSingleWrite(put))
			t.Logf("an item of %d bytes wrote %d bytes in %d keys", put.Item.Size(), countWrittenBytes(commit), len(commit.Mutations))
			if countWrittenBytes(commit) > size*12/10 {
				t.Errorf("that is over 1.2 times its size")
			}
			page := must(service.Query(t.Context(), &PageRequest{TableName: "documents", IndexName: formatID("index", 4), KeyCondition: compileKeyCondition("kind = :0", "receipt")}))
			if len(page.Items) != 1 || !page.Items[0].Equal(put.Item) {
				t.Errorf("the index does not return the item of %d bytes", size)
			}
		}
	})
}

func TestLargeTransactionsFitInOneCommit(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		teststore.RunOnStoreClock(t, checkLargeTransactions)
	})
}

func checkLargeTransactions(t *testing.T) {
	service, commit := newDocumentService(t, teststore.Open(t), 5, 0)
	random := rand.New(rand.NewPCG(1, 2))
	transact := func(name string, count, maxByteCount int, makeAction func(i int) Action) {
		request := &WriteRequest{Operation: TransactWriteItems}
		for i := range count {
			request.Actions = append(request.Actions, makeAction(i))
		}
		mustWrite(t, service, request)
		t.Logf("%s wrote %d bytes", name, countWrittenBytes(commit))
		if countWrittenBytes(commit) > maxByteCount || len(commit.Mutations) < 2*count {
			t.Errorf("expected at most %d bytes, and all %d actions in the commit", maxByteCount, count)
		}
	}
	for batch := range 10 {
		transact("a 4 MB transaction", 10, 4_800_000, func(i int) Action { return makeDocumentPut(random, 10*batch+i, 409_000) })
	}
	for _, test := range []struct {
		text         string
		value        any
		maxByteCount int
	}{
		{"SET stage = :0", "SETTLED", 100_000},
		{"SET parts[1] = :0", "a longer middle element", 6_000_000},
		{"SET parts = list_append(parts, :0)", item.List(toValue("end")), 4_000_000},
	} {
		transact(test.text, 100, test.maxByteCount, func(i int) Action {
			return Action{Kind: ActionUpdate, TableName: "documents", Item: makeItem("id", i), Update: compileUpdate(test.text, test.value)}
		})
	}

	gets := make([]Get, 100)
	for i := range gets {
		gets[i] = Get{TableName: "documents", Key: makeItem("id", i)}
	}
	if count := len(must(service.Read(t.Context(), &ReadRequest{Operation: BatchGetItem, Gets: gets})).Items); count != 41 {
		t.Errorf("BatchGetItem returned %d items, expected the 41 that fit in 16 MiB", count)
	}
	_, err := service.Read(t.Context(), &ReadRequest{Operation: TransactGetItems, Gets: gets[:11]})
	_ = requireErrorCode(t, err, CodeValidation)
	for _, indexName := range []string{"", formatID("index", 0)} {
		if page := must(service.Scan(t.Context(), &PageRequest{TableName: "documents", IndexName: indexName})); page.Count != 3 || page.LastEvaluatedKey == nil {
			t.Errorf("a page of index %q has %d items, expected 3 and a cursor", indexName, page.Count)
		}
	}
	transact("100 deletes", 100, 100_000, func(i int) Action { return Action{Kind: ActionDelete, TableName: "documents", Item: makeItem("id", i)} })
}

func TestBatchReturnsWhatDoesNotFitAsUnprocessed(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		service, _ := newDocumentService(t, teststore.Open(t), 5, 0)
		request := &WriteRequest{Operation: BatchWriteItem}
		request.Identity.InvocationID = "i"
		for i := range 25 {
			request.Actions = append(request.Actions, makeDocumentPut(rand.New(rand.NewPCG(1, 2)), i, 409_000))
		}
		for range 2 {
			if count := mustWrite(t, service, request).UnprocessedCount; count != 1 {
				t.Errorf("%d actions are unprocessed, expected 1", count)
			}
		}
		if mustGetItem(t, service, "documents", makeItem("id", 23)) == nil || mustGetItem(t, service, "documents", makeItem("id", 24)) != nil {
			t.Error("expected item 23 to exist and item 24 not to")
		}
	})
}

// measureExcessSize sends a transaction of about 10 MB to a new store, and returns
// by how many bytes it exceeds the limit, according to the commit or the refusal.
func measureExcessSize(t *testing.T, indexCount, paddingSize int) (excessSize int) {
	// Fake time, and no stream for the chunked item, make stream load samples repeatable.
	synctest.Test(t, func(t *testing.T) {
		store := teststore.NewModel(t)
		service, commit := newDocumentService(t, store, indexCount, 96_000)
		storeDescriptor(t, store, "padding", makeKeySchema(1, "id:N"))
		removeStream(t, store, "padding")
		padding := generateBytes(rand.New(rand.NewPCG(1, 1)), paddingSize) // incompressible
		request := &WriteRequest{Operation: TransactWriteItems, Actions: []Action{{TableName: "padding", Item: makeItem("id", 0, "body", padding)}}}
		for i := range 99 {
			body := make([]byte, 9_750_000/99/(indexCount+2)-80)
			request.Actions = append(request.Actions, Action{TableName: "documents", Item: makeItem("id", i, "kind", "receipt", "body", body)})
		}
		_, err := service.Write(t.Context(), request)
		size := commit.Size()
		if err != nil {
			must(fmt.Sscanf(requireErrorCode(t, err, CodeValidation).Message, "The write takes %d bytes", &size))
		}
		excessSize = size - kv.MaxTransactionSize
		if isApplied := mustGetItem(t, service, "padding", makeItem("id", 0)) != nil; isApplied != (excessSize <= 0) || isApplied != (err == nil) {
			t.Errorf("a write of %d bytes has error %v, and isApplied is %t", size, err, isApplied)
		}
	})
	return excessSize
}

func TestSizeCheckIsExact(t *testing.T) {
	for seed := range uint64(4) {
		indexCount := 12 + rand.New(rand.NewPCG(seed, 3)).IntN(13)
		// The second step corrects for a change in the number of chunks.
		paddingSize := 400_000 - measureExcessSize(t, indexCount, 400_000)
		paddingSize -= measureExcessSize(t, indexCount, paddingSize)
		if atLimit, overLimit := measureExcessSize(t, indexCount, paddingSize), measureExcessSize(t, indexCount, paddingSize+1); atLimit != 0 || overLimit != 1 {
			t.Errorf("seed %d: excess sizes are %d and %d, expected 0 and 1", seed, atLimit, overLimit)
		}
	}
}

func TestLargestKeysFitInTheStore(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		store := teststore.Open(t)
		storeDescriptor(t, store, "wide", makeKeySchema(1, "a:B", "b:B"),
			&catalog.Index{Name: "other", KeySchema: makeKeySchema(1, "c:B", "d:B"), Projection: catalog.ProjectKeysOnly})
		service := NewService(Config{Store: store})
		// Zero bytes take the most space in a sort key.
		expected := makeItem("a", make([]byte, 2048), "b", make([]byte, 1024), "c", make([]byte, 2048), "d", make([]byte, 1024))
		mustWrite(t, service, makeSingleWrite(Action{TableName: "wide", Item: expected}))
		if page := must(service.Scan(t.Context(), &PageRequest{TableName: "wide", IndexName: "other"})); len(page.Items) != 1 || !page.Items[0].Equal(expected) {
			t.Errorf("the index has %d items, or the wrong one", len(page.Items))
		}
	})
}
