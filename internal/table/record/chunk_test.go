package record

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

func newTestTable() *catalog.Table {
	return &catalog.Table{ID: 1, KeySchema: catalog.KeySchema{Partition: []catalog.KeyAttribute{{Name: "id", Type: catalog.KeyString}}}}
}

func newTestItem(body []byte) item.Item {
	return item.Item{{Name: "body", Value: item.Binary(body)}, {Name: "id", Value: item.String("a")}}
}

func TestSmallEditsRewriteFewChunks(t *testing.T) {
	const chunkSize = 1024
	table, store, random := newTestTable(), kvtest.NewModel(), rand.New(rand.NewPCG(1, 1))
	source := rand.NewChaCha8([32]byte{})
	body := make([]byte, 40*chunkSize)
	_, _ = source.Read(body)
	key, _ := AppendKey(nil, table, newTestItem(body))
	var stored Record
	for step := range 500 {
		for range 2 {
			inserted, offset := make([]byte, random.IntN(20)), min(random.IntN(len(body)*5/4), len(body)-10)
			_, _ = source.Read(inserted)
			body = slices.Replace(body, offset, offset+random.IntN(10), inserted...)
		}
		image, mutations := ChunkSize(chunkSize).BuildImage(nil, table, key, &stored.Image, newTestItem(body))
		writtenSize := 0
		for _, mutation := range mutations {
			writtenSize += len(mutation.Value)
		}
		// Each edit can touch two chunks, and the length prefix a fifth.
		if (step > 0 && writtenSize > 7*chunkSize) || image.GetChunkCount() > 4*len(body)/chunkSize {
			t.Fatalf("step %d wrote %d bytes and left %d chunks", step, writtenSize, image.GetChunkCount())
		}
		at, _ := store.GetReadVersion(t.Context())
		_, err := store.Commit(t.Context(), &kv.CommitRequest{ReadVersion: at.Version, Mutations: mutations})
		if err == nil {
			stored, err = Decode(table, key, (&Record{Image: image}).AppendHead(nil, table))
		}
		at, _ = store.GetReadVersion(t.Context())
		if err == nil {
			err = Load(t.Context(), store, at.Version, &stored.Image)
		}
		if err != nil || !stored.Item.Equal(newTestItem(body)) {
			t.Fatalf("step %d: the loaded item differs, error %v", step, err)
		}
	}
}

// Two item keys can have one chunk prefix, and the deletion of one item must not take the other's chunks.
func TestRepeatableChunkIDsDependOnTheItemKey(t *testing.T) {
	getFirstChunkID := func(itemKey string) string {
		_, mutations := ChunkSize(1024).BuildRepeatableImage(nil, newTestTable(), []byte(itemKey), newTestItem(make([]byte, 4096)))
		return string(mutations[0].Key[len(mutations[0].Key)-8:])
	}
	first, repeated, other := getFirstChunkID("a"), getFirstChunkID("a"), getFirstChunkID("b")
	if first != repeated || first == other {
		t.Errorf("the chunk ids of the keys a, a and b are %x, %x and %x, expected only the first two to be equal", first, repeated, other)
	}
}

func TestTruncatedHeadIsAnError(t *testing.T) {
	table, it := newTestTable(), newTestItem(make([]byte, 500))
	key, _ := AppendKey(nil, table, it)
	image, _ := ChunkSize(128).BuildImage(nil, table, key, &Image{}, it)
	head := (&Record{Image: image, Buckets: []IndexBucket{{IndexID: 200, Bucket: 5}}}).AppendHead(nil, table)
	if decoded, err := Decode(table, key, head); err != nil || decoded.GetBucket(200) != 5 {
		t.Fatalf("the whole head decodes to %+v, %v", decoded, err)
	}
	for length := range len(head) {
		if _, err := Decode(table, key, head[:length]); err == nil {
			t.Errorf("the first %d of %d bytes decode", length, len(head))
		}
	}
}

func BenchmarkBuildImageAfterSmallUpdate(b *testing.B) {
	table, it := newTestTable(), newTestItem(make([]byte, 400_000))
	previous, _ := DefaultChunkSize.BuildImage(nil, table, nil, &Image{}, it)
	it = it.With("status", item.String("SETTLED"))
	b.ReportAllocs()
	for b.Loop() {
		DefaultChunkSize.BuildImage(nil, table, nil, &previous, it)
	}
}
