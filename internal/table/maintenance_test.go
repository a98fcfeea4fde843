package table

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// repeatUntilStopped calls step with 0, 1, 2 and so on, on another goroutine.
func repeatUntilStopped(step func(int)) (stop func()) {
	var isStopped atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for i := 0; !isStopped.Load(); i++ {
			step(i)
		}
	})
	return func() {
		isStopped.Store(true)
		running.Wait()
	}
}

// changeRandomOrder puts or deletes one of 200 orders, some of which are large,
// lack an index key or expire.
func (n *ordersNode) changeRandomOrder(random *rand.Rand) {
	id, note := formatID("order", random.IntN(200)), strings.Repeat(formatID("note", random.IntN(5)), 1+random.IntN(2)*1500)
	switch random.IntN(4) {
	case 0:
		n.deleteOrder(id)
	case 1:
		n.putOrder(id, "note", note)
	default:
		n.putOrder(id, "note", note, "color", formatID("color", random.IntN(3)), "expires", int(time.Now().Unix())+random.IntN(20))
	}
}

// sumMetric returns the sum of a counter or gauge over its labels.
func sumMetric(registry *prometheus.Registry, name string) (sum float64) {
	for _, family := range must(registry.Gather()) {
		for _, metric := range family.GetMetric() {
			if family.GetName() == name {
				sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
	}
	return sum
}

// withoutReservations is a store that, like FoundationDB, ignores ReservationID.
type withoutReservations struct{ kv.Store }

func (s withoutReservations) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	plain := *request
	plain.ReservationID = 0
	return s.Store.Commit(ctx, &plain)
}

func TestBackfillCompletesWhileOneItemIsUpdated500TimesASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := teststore.NewModel(t)
		writer := newOrdersNode(t, Config{Store: newSlowStore(model, 2*time.Millisecond)})
		writer.createTable()
		writer.putOrders(300, "color", "red")
		writer.putOrder("invalid", "color", 7)
		// The updates leave the entry unchanged, so only the backfilling state makes them write it.
		defer repeatUntilStopped(func(i int) { writer.putOrder(formatID("order", 0), "color", "red", "count", i) })()

		builder := newOrdersNode(t, Config{Store: withoutReservations{newSlowStore(model, 20*time.Millisecond)}})
		builder.updateTable(colorIndexMember)
		checkErrorCode(t, builder.deleteTable(), CodeResourceInUse)
		builder.start()
		builder.waitUntilIndexActive(5 * time.Second)
		requireEqual(t, "entry count", builder.countItems("by_color"), 300)
		builder.requireNoDamage()
	})
}

func TestIndexesMatchTableAfterBackfillUnderTrafficAndFaults(t *testing.T) {
	for seed := range uint64(5) {
		synctest.Test(t, func(t *testing.T) {
			model, random := teststore.NewModel(t), rand.New(rand.NewPCG(seed, 0))
			writer := newOrdersNode(t, Config{Store: newSlowStore(model, 10*time.Millisecond)})
			writer.createTable(bothImagesMember)
			writer.putOrders(400, "color", "red", "expires", 4_000_000_000)
			defer repeatUntilStopped(func(int) { writer.changeRandomOrder(random) })()
			for range 3 {
				store, commitCount := kvtest.NewFaultStore(model.NewClient()), new(atomic.Uint64)
				store.SetCommitHook(func(ctx context.Context, _ *kv.CommitRequest) kvtest.Fault {
					time.Sleep(100 * time.Millisecond)
					store.CommitDelayed(ctx)
					if count := commitCount.Add(1) + seed; count%5 == 0 {
						return kvtest.Fault(count / 5 % uint64(kvtest.Unavailable+1))
					}
					return kvtest.NoFault
				})
				newOrdersNode(t, Config{Store: store}).start()
			}
			writer.setTimeToLive(true)
			writer.updateTable(colorIndexMember)
			writer.waitUntilIndexActive(time.Minute)
			writer.requireNoDamage()
		})
	}
}

func TestBackfillResumesAfterItsNodeDies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const itemCount = 5000
		model, firstMetrics, secondMetrics := teststore.NewModel(t), prometheus.NewRegistry(), prometheus.NewRegistry()
		survivor := newOrdersNode(t, Config{Store: model, Registerer: secondMetrics})
		survivor.createTable(`"AttributeDefinitions": [{}, {"AttributeName": "line", "AttributeType": "N"}], "KeySchema": [{}, {"AttributeName": "line", "KeyType": "RANGE"}]`)
		for line := range itemCount { // One partition is one job.
			survivor.putOrder("only", "line", line, "color", "red")
		}
		survivor.updateTable(colorIndexMember)
		failingStore := newSlowStore(model, 400*time.Millisecond)
		newOrdersNode(t, Config{Store: failingStore, Registerer: firstMetrics}).start()
		for sumMetric(firstMetrics, "lamina_backfill_items_total") < 0.8*itemCount {
			time.Sleep(100 * time.Millisecond)
		}
		failingStore.SetError(kv.ErrUnavailable)

		survivor.start()
		survivor.waitUntilIndexActive(15 * time.Second)
		requireEqual(t, "entry count", survivor.requireNoDamage().EntryCount, itemCount)
		if count := sumMetric(secondMetrics, "lamina_backfill_items_total"); count == 0 || count > 0.6*itemCount {
			t.Errorf("the survivor processed %v of %d items, expected only those after the stored cursor", count, itemCount)
		}
	})
}

func TestDroppingAnIndexDuringItsBackfillLeavesNoKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model, metrics := teststore.NewModel(t), prometheus.NewRegistry()
		node := newOrdersNode(t, Config{Store: model})
		node.createTable()
		node.putOrders(200, "color", "red")
		node.updateTable(colorIndexMember)
		indexID := node.readDescriptor().Indexes[0].ID
		newOrdersNode(t, Config{Store: newSlowStore(model, 400*time.Millisecond), Registerer: metrics}).start()
		time.Sleep(8 * time.Second)
		if progress := sumMetric(metrics, "lamina_backfill_progress_ratio"); progress <= 0 || progress >= 1 {
			t.Fatalf("backfill progress is %v, expected a partial backfill", progress)
		}
		node.updateTable(`"GlobalSecondaryIndexUpdates": [{"Delete": {"IndexName": "by_color"}}]`)
		time.Sleep(time.Minute)
		requireEqual(t, "entry and job count", countRows(model, keys.IndexPrefix(indexID))+countRows(model, keys.IndexJobPrefix(indexID)), 0)
		requireEqual(t, "backfill progress", sumMetric(metrics, "lamina_backfill_progress_ratio"), 0)
		requireEqual(t, "failure count", sumMetric(metrics, "lamina_maintenance_failures_total"), 0)
	})
}

func TestTimeToLiveDeletesOnlyExpiredItems(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		metrics := prometheus.NewRegistry()
		node := newOrdersNode(t, Config{Store: teststore.NewModel(t), Registerer: metrics})
		node.start()
		arn := node.createTable(bothImagesMember).LatestStreamArn
		node.updateTable(colorIndexMember)
		now := int(time.Now().Unix())
		node.putOrders(150, "expires", now-1, "color", "red")
		retained := map[string]any{"future": now + 3600, "text": "1", "ancient": now - 6*365*24*3600, "negative": -5, "milliseconds": now * 1000}
		for id, expires := range retained {
			node.putOrder(id, "expires", expires)
		}
		node.setTimeToLive(true)
		time.Sleep(5 * time.Second)
		requireEqual(t, "item count", node.countItems(""), len(retained))
		requireEqual(t, "entry count", node.countItems("by_color"), 0)

		node.putOrder("later", "expires", now+10)
		iterator := node.openFirstShard(arn, "LATEST")
		time.Sleep(10 * time.Second)
		if records, _ := node.drainShard(iterator); len(records) != 1 || !records[0].IsExpiry || records[0].EventName != "REMOVE" {
			t.Fatalf("records are %v, expected one expiry", records)
		}
		requireEqual(t, "expired item count", sumMetric(metrics, "lamina_ttl_expired_items_total"), 151)
		node.requireNoDamage()

		node.setTimeToLive(false)
		node.putOrder("disabled", "expires", now)
		time.Sleep(time.Minute)
		requireEqual(t, "item count after disabling", node.countItems(""), len(retained)+1)
	})
}

func TestItemRenewedDuringSweepSurvives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := teststore.NewModel(t)
		writer := newOrdersNode(t, Config{Store: model})
		writer.createTable()
		writer.setTimeToLive(true)
		writer.putOrder("session", "expires", int(time.Now().Unix())-1)
		itemPrefix := keys.ItemPrefix(writer.readDescriptor().ID)

		store, deletionCount := kvtest.NewFaultStore(model.NewClient()), new(atomic.Int32)
		store.SetCommitHook(func(_ context.Context, request *kv.CommitRequest) kvtest.Fault {
			deletesItem := func(mutation kv.Mutation) bool { return bytes.HasPrefix(mutation.Key, itemPrefix) }
			if slices.ContainsFunc(request.Mutations, deletesItem) && deletionCount.Add(1) == 1 {
				writer.putOrder("session", "expires", int(time.Now().Unix())+3600)
			}
			return kvtest.NoFault
		})
		newOrdersNode(t, Config{Store: store}).start()
		time.Sleep(time.Minute)
		requireEqual(t, "attempted deletions", deletionCount.Load(), 1)
		requireEqual(t, "item count", writer.requireNoDamage().ItemCount, 1)
	})
}

func TestCoordinatorFailsOverAndTokensExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := teststore.NewModel(t)
		failingStore := kvtest.NewFaultStore(model)
		newOrdersNode(t, Config{Store: failingStore}).start()
		time.Sleep(token.BucketSpan - time.Second)
		node := newOrdersNode(t, Config{Store: model})
		node.start()
		node.createTable()
		request := makeSingleWrite(Action{Kind: ActionPut, TableName: "orders", Item: makeItem("id", "a")})
		for i := range 1000 {
			request.Identity.ClientToken = formatID("token", i)
			mustWrite(t, node.Service, request)
		}
		failingStore.SetError(kv.ErrUnavailable)

		tokenPrefix := keys.TokenShardPrefix(0)[:1]
		time.Sleep(token.Window)
		requireEqual(t, "IsReplay at the end of the window", mustWrite(t, node.Service, request).IsReplay, true)
		time.Sleep(token.BucketSpan - token.Window + time.Minute)
		if count := countRows(model, tokenPrefix); count == 0 || count >= 1000 {
			t.Errorf("%d tokens remain a minute after their bucket expired, expected paced expiry", count)
		}
		time.Sleep(2 * time.Minute)
		requireEqual(t, "token count", countRows(model, tokenPrefix), 0)
	})
}

func TestChunksOutliveTheirLastReferenceAndNothingLeaks(t *testing.T) {
	for _, retention := range []time.Duration{time.Minute, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			model, note := teststore.NewModel(t), strings.Repeat("large", 20_000)
			node := newOrdersNode(t, Config{Store: model, StreamRetention: retention})
			node.start()
			arn := node.createTable(bothImagesMember).LatestStreamArn
			node.updateTable(colorIndexMember)
			node.setTimeToLive(true)
			chunkPrefix := keys.ChunkPrefix(node.readDescriptor().ID)
			checkOldestImage := func() {
				records, _ := node.drainShard(node.openFirstShard(arn, "TRIM_HORIZON"))
				actual, _ := records[0].NewImage.Get("note")
				requireEqual(t, "the oldest image is whole", actual.Text() == note, true)
			}
			node.putOrder("deleted", "note", note)
			deletion := makeSingleWrite(Action{Kind: ActionDelete, TableName: "orders", Item: makeItem("id", "deleted")})
			deletion.ReturnValues, deletion.Identity.ClientToken = ReturnAllOld, "deletion"
			mustWrite(t, node.Service, deletion)
			time.AfterFunc(retention-time.Second, checkOldestImage)
			time.Sleep(token.Window)
			requireEqual(t, "the replayed item is whole", mustWrite(t, node.Service, deletion).Attributes.Equal(makeItem("id", "deleted", "note", note)), true)
			time.Sleep(retention + token.MaxLifetime)
			requireEqual(t, "chunk count", countRows(model, chunkPrefix), 0)

			node.putOrder("dropped with the table", "note", note, "color", "red", "expires", 4_000_000_000)
			requireEqual(t, "DeleteTable error", node.deleteTable(), nil)
			time.AfterFunc(retention-time.Second, checkOldestImage)
			time.Sleep(2*max(retention, token.MaxLifetime) + 10*time.Minute)
			requireEqual(t, "retention announcements", countRows(model, keys.StreamRetention(retention)), 1)
			permanentCount := countRows(model, keys.LastID()) + countRows(model, keys.Checkpoint(0)[:2]) + countRows(model, keys.IndexJobPrefix(0)) + countRows(model, keys.TokenRetention()) + 1
			requireEqual(t, "row count", countRows(model, nil), permanentCount)
			requireEqual(t, "checkpoints are bounded", permanentCount < 11*int(token.MaxLifetime/time.Minute), true)
		})
	}
}

func TestStatisticsAreExactForSmallTablesAndSampledForLargeOnes(t *testing.T) {
	for itemCount, tolerance := range map[int]float64{40: 0, 3000: 0, 60_000: 0.03} {
		synctest.Test(t, func(t *testing.T) {
			node := newOrdersNode(t, Config{Store: teststore.NewModel(t)})
			node.createTable()
			node.updateTable(colorIndexMember)
			for i := range itemCount {
				node.putOrder(formatID("order", i), [2]string{"color", "other"}[i%2], "red")
			}
			node.start()
			time.Sleep(time.Millisecond)
			description, itemSize := node.describeTable(), makeItem("id", formatID("order", 0), "color", "red").Size()
			index := description.GlobalSecondaryIndexes[0]
			for name, ratio := range map[string]float64{
				"ItemCount":            float64(description.ItemCount) / float64(itemCount),
				"TableSizeBytes":       float64(description.TableSizeBytes) / float64(itemCount*itemSize),
				"index ItemCount":      float64(index.ItemCount) / float64(itemCount/2),
				"index IndexSizeBytes": float64(index.IndexSizeBytes) / float64(itemCount/2*itemSize),
			} {
				if math.Abs(ratio-1) > tolerance {
					t.Errorf("%s of %d items is %.4f times the true value", name, itemCount, ratio)
				}
			}
		})
	}
}

func TestIdleNodesCommitOnlyForTheCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, commitCount := kvtest.NewFaultStore(teststore.NewModel(t)), new(atomic.Int32)
		node := newOrdersNode(t, Config{Store: store})
		node.createTable(bothImagesMember)
		node.setTimeToLive(true)
		for range 400 {
			newOrdersNode(t, Config{Store: store}).start()
		}
		time.Sleep(10 * time.Second)
		store.SetCommitHook(func(context.Context, *kv.CommitRequest) kvtest.Fault {
			commitCount.Add(1)
			return kvtest.NoFault
		})
		time.Sleep(time.Minute)
		if count := commitCount.Load(); count > 35 {
			t.Errorf("400 idle nodes made %d commits in a minute, expected at most 35", count)
		}
	})
}
