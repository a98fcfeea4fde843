package table

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/internal/table/verify"
)

// buildDamage stores a table with one large, indexed, expiring item and one
// deleted large item, and returns mutations that each cause one kind of problem.
func buildDamage(model *kvtest.Model, node *ordersNode) map[verify.ProblemKind][]kv.Mutation {
	node.createTable()
	node.updateTable(colorIndexMember)
	node.setTimeToLive(true)
	stop := node.start()
	time.Sleep(5 * time.Second)
	stop()
	for _, id := range []string{"deleted", "live"} {
		node.putOrder(id, "color", "red", "note", "projected", "expires", 4_000_000_000, "bulk", strings.Repeat("x", 10_000))
	}
	node.deleteOrder("deleted")

	table := node.readDescriptor()
	getRow := func(prefix []byte) kv.Row { return model.ListRows(kv.PrefixRange(prefix))[0] }
	head, entry, expiryEntry := getRow(keys.ItemPrefix(table.ID)), getRow(keys.IndexPrefix(table.Indexes[0].ID)), getRow(keys.ExpiryPrefix(table.TimeToLive.IndexID))
	queued, live := getRow(keys.DroppedChunksPrefix(table.ID)), must(record.Decode(table, head.Key, head.Value))
	otherBucketKey := slices.Clone(entry.Key)
	otherBucketKey[keys.GetIndexBucketOffset(table.Indexes[0].ID)] = 200
	deletedKey, _ := record.AppendKey(nil, table, makeItem("id", "deleted"))
	return map[verify.ProblemKind][]kv.Mutation{
		verify.CorruptItem:        {kv.Set(deletedKey, []byte{0xFF})},
		verify.MissingEntry:       {kv.Clear(entry.Key), kv.Clear(expiryEntry.Key)},
		verify.WrongProjection:    {kv.Set(entry.Key, []byte{})},
		verify.OrphanEntry:        {kv.Set(otherBucketKey, entry.Value), kv.Set(keys.ExpiryEntry(table.TimeToLive.IndexID, 3, 1, deletedKey), []byte{})},
		verify.CorruptEntry:       {kv.Set(entry.Key[:4], entry.Value)},
		verify.MissingChunk:       {kv.Clear(live.AppendChunkKeys(nil)[0])},
		verify.OrphanChunk:        {kv.Clear(queued.Key)},
		verify.QueuedLiveChunk:    record.AppendDroppedChunks(nil, table.ID, &live.Image, &record.Image{}, 0, new(uint16)),
		verify.MissingQueuedChunk: {kv.Clear(must(record.DecodeDroppedChunks(queued.Value)).ChunkKeys[0])},
		verify.CorruptQueueEntry:  {kv.Set(kv.KeyAfter(queued.Key), []byte{})},
	}
}

func TestVerifyDetectsEachKindOfDamage(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			model := teststore.NewModel(t)
			node := newOrdersNode(t, Config{Store: model})
			damage := buildDamage(model, node)
			report := node.requireNoDamage()
			requireEqual(t, "item, entry and chunk counts", [3]int{report.ItemCount, report.EntryCount, report.ChunkCount}, [3]int{1, 2, 2})
			intactRows := model.ListRows(kv.PrefixRange(nil))
			for kind, mutations := range damage {
				for _, mutation := range mutations {
					must(0, kv.RunTransaction(t.Context(), model, kv.PriorityDefault, func(transaction *kv.Transaction) error {
						transaction.Write(kv.ClearRange(kv.PrefixRange(nil)))
						for _, row := range intactRows {
							transaction.Write(kv.Set(row.Key, row.Value))
						}
						transaction.Write(mutation)
						return nil
					}))
					if problems := must(node.Verify(t.Context(), []string{"orders"}))[0].Problems; len(problems) != 1 || problems[0].Kind != kind {
						t.Errorf("problems are %v, expected one %q", problems, kind)
					}
				}
			}
			_, err := node.Verify(t.Context(), []string{"absent"})
			checkErrorCode(t, err, CodeResourceNotFound)
		})
	})
}

// slowReadStore lets writes commit between any two reads.
type slowReadStore struct{ kv.Store }

func (s slowReadStore) Get(ctx context.Context, version kv.Version, pointKeys [][]byte) ([][]byte, error) {
	time.Sleep(30 * time.Millisecond)
	return s.Store.Get(ctx, version, pointKeys)
}

func (s slowReadStore) GetRanges(ctx context.Context, version kv.Version, reads []kv.RangeRead) ([]kv.RangeResult, error) {
	time.Sleep(30 * time.Millisecond)
	return s.Store.GetRanges(ctx, version, reads)
}

func TestVerifyReportsNoFalseProblemUnderLiveTraffic(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			model, random := teststore.NewModel(t), rand.New(rand.NewPCG(1, 0))
			writer := newOrdersNode(t, Config{Store: newSlowStore(model, 10*time.Millisecond)})
			writer.createTable()
			writer.setTimeToLive(true)
			writer.updateTable(colorIndexMember)
			newOrdersNode(t, Config{Store: model, StreamRetention: time.Second}).start()
			defer repeatUntilStopped(func(i int) {
				writer.changeRandomOrder(random)
				if i%150 == 0 {
					model.AdvanceStoreTime(time.Hour) // Ends the verifier's snapshots, and makes chunks collectable.
				}
			})()
			verifier, chunkCount := newOrdersNode(t, Config{Store: slowReadStore{model}}), 0
			for range 20 {
				chunkCount += verifier.requireNoDamage().ChunkCount
			}
			requireEqual(t, "chunks were checked", chunkCount > 1000, true)
		})
	})
}
