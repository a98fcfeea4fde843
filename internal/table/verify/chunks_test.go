package verify

import (
	"strconv"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/internal/table/walk"
)

func TestChunkCheckGivesTheSameResultInSeveralPasses(t *testing.T) {
	const itemCount, chunksPerItem = 60, 3
	store := teststore.Open(t)
	table := &catalog.Table{ID: 1, Name: "orders", KeySchema: catalog.KeySchema{Partition: []catalog.KeyAttribute{{Name: "id", Type: catalog.KeyString}}}}
	err := kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		for i := range itemCount {
			it := item.Item{}.With("id", item.String(strconv.Itoa(i))).With("note", item.String(strings.Repeat("x", 40_000)))
			key, _ := record.AppendKey(nil, table, it)
			image, mutations := record.DefaultChunkSize.BuildImage(nil, table, key, &record.Image{}, it)
			switch i % 3 { // Every third item leaves only its chunks.
			case 0:
				mutations = append(mutations, kv.Set(key, (&record.Record{Image: image}).AppendHead(nil, table)))
			case 1:
				mutations = record.AppendDroppedChunks(mutations, table.ID, &image, &record.Image{}, 0, new(uint16(i)))
			}
			transaction.Write(mutations...)
		}
		return catalog.Write(transaction, table)
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, maxChunkCount := range []int{1, 100, maxChunksPerPass} {
		v := &verifier{walker: walk.Walker{Store: store, Catalog: catalog.NewCache(store)}, table: table}
		err := v.checkChunks(t.Context(), maxChunkCount)
		if err != nil || v.report.ChunkCount != itemCount*chunksPerItem || v.report.ProblemCount != itemCount/3*chunksPerItem {
			t.Errorf("maxChunkCount %d: %d chunks, %d problems, error %v", maxChunkCount, v.report.ChunkCount, v.report.ProblemCount, err)
		}
	}
}
