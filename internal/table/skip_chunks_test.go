package table

import (
	"context"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

type chunkReadCounter struct {
	kv.Store
	chunkCount int
}

func (c *chunkReadCounter) Get(ctx context.Context, version kv.Version, readKeys [][]byte) ([][]byte, error) {
	if len(readKeys) > 0 && readKeys[0][0] == keys.ChunkPrefix(0)[0] {
		c.chunkCount += len(readKeys)
	}
	return c.Store.Get(ctx, version, readKeys)
}

func TestCallsOnSmallAttributesReadNoChunk(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		store := &chunkReadCounter{Store: teststore.NewModel(t)}
		service, _ := newDocumentService(t, store, 5, 0)
		key, put := makeItem("id", 1), makeDocumentPut(rand.New(rand.NewPCG(1, 1)), 1, 409_500)
		mustWrite(t, service, makeSingleWrite(put))
		setNote := func(size int) error {
			_, err := service.Write(t.Context(), makeSingleWrite(Action{
				Kind: ActionUpdate, TableName: "documents", Item: key,
				Update: compileUpdate("SET note = :0", make([]byte, size)), Condition: compileCondition("kind = :0", "receipt"),
			}))
			return err
		}
		maxNoteSize := item.MaxSize - put.Item.Size() - len("note")
		requireEqual(t, "error at the size limit", setNote(maxNoteSize), nil)
		checkErrorCode(t, setNote(maxNoteSize+1), CodeValidation)
		must(service.Read(t.Context(), &ReadRequest{Gets: []Get{{TableName: "documents", Key: key, Projection: compileProjection("note")}}}))
		for _, request := range []PageRequest{
			{Select: SelectCount},
			{Filter: compileCondition("kind = :0", "invoice")},
			{Projection: compileProjection("note"), IndexName: formatID("index", 0)},
		} {
			request.TableName = "documents"
			requireEqual(t, "scanned count", must(service.Scan(t.Context(), &request)).ScannedCount, 1)
		}
		mustWrite(t, service, makeSingleWrite(Action{Kind: ActionDelete, TableName: "documents", Item: key}))
		requireEqual(t, "chunks read", store.chunkCount, 0)
	})
}

// generateDocumentCall returns a random call whose attributes may or may not be chunked.
func generateDocumentCall(ctx context.Context, random *rand.Rand) func(*Service) (any, error) {
	names := []string{"kind", "note", "body", "extra"}
	pickName := func() string { return pickOne(random, names...) }
	generateValue := func() item.Value { return toValue(generateBytes(random, pickOne(random, 1, 1, 20, 20, 20, 900, 2000))) }
	key := makeItem("id", random.IntN(4))
	condition := pickOne(random, nil, nil, compileCondition("attribute_exists("+pickName()+")"), compileCondition("size("+pickName()+") > :0", 10))
	projection := pickOne(random, nil, compileProjection(pickName()))
	switch random.IntN(4) {
	case 0:
		request := &ReadRequest{ReturnCapacity: CapacityIndexes, Gets: []Get{{TableName: "documents", Key: key, Projection: projection}}}
		return func(service *Service) (any, error) { return service.Read(ctx, request) }
	case 1:
		request := &PageRequest{
			TableName: "documents", IndexName: pickOne(random, "", "all", "include"),
			Filter: condition, Projection: projection, Limit: random.IntN(4), ReturnCapacity: CapacityIndexes,
		}
		if projection == nil && random.IntN(2) == 0 {
			request.Select = SelectCount
		}
		return func(service *Service) (any, error) { return service.Scan(ctx, request) }
	}
	action := Action{
		Kind:      pickOne(random, ActionPut, ActionPut, ActionUpdate, ActionUpdate, ActionUpdate, ActionUpdate, ActionDelete),
		TableName: "documents", Item: key, Condition: condition, ReturnOldOnFailure: random.IntN(8) == 0,
	}
	for _, name := range names {
		if action.Kind == ActionPut && random.IntN(5) > 0 {
			action.Item = action.Item.With(name, generateValue())
		}
	}
	if name := pickName(); action.Kind == ActionUpdate {
		action.Update = pickOne(random, compileUpdate("REMOVE "+name), compileUpdate("SET "+name+" = :0", generateValue()), compileUpdate("SET "+name+" = "+pickName()))
	}
	request := makeSingleWrite(action)
	request.ReturnValues, request.ReturnCapacity = ReturnValues(random.IntN(5)), CapacityIndexes
	return func(service *Service) (any, error) { return service.Write(ctx, request) }
}

func TestChunkedItemsGiveTheAnswersOfUnchunkedItems(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		var services []*Service
		for _, chunkSize := range []record.ChunkSize{2048, 90_000} {
			store := teststore.NewModel(t)
			storeDescriptor(t, store, "documents", makeKeySchema(1, "id:N"),
				&catalog.Index{Name: "all", KeySchema: makeKeySchema(1, "kind:B"), Projection: catalog.ProjectAll},
				&catalog.Index{Name: "include", KeySchema: makeKeySchema(1, "id:N", "kind:B"), Projection: catalog.ProjectInclude, NonKeyAttributes: []string{"note"}})
			services = append(services, NewService(Config{Store: store, ChunkSize: chunkSize}))
		}
		random := rand.New(rand.NewPCG(1, 4))
		for step := range 10_000 {
			call := generateDocumentCall(t.Context(), random)
			actual, actualErr := call(services[0])
			expected, expectedErr := call(services[1])
			if !reflect.DeepEqual(actual, expected) || !reflect.DeepEqual(actualErr, expectedErr) {
				t.Fatalf("step %d returned %v and %v, expected %v and %v", step, actual, actualErr, expected, expectedErr)
			}
		}
	})
}
