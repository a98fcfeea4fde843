package table

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

func joinRecordIDs(records []stream.Record, _ string) string {
	var ids []string
	for _, record := range records {
		ids = append(ids, record.Keys[0].Value.Text())
	}
	return strings.Join(ids, " ")
}

func TestStreamViewsOfSmallAndLargeItems(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		small, large := makeItem("id", "a", "note", "small"), makeItem("id", "a", "note", strings.Repeat("large", 80_000))
		states := []item.Item{nil, small, large, large.With("count", item.Int(1)), small, small.Without("note"), nil}
		eventNames := []string{"INSERT", "MODIFY", "MODIFY", "MODIFY", "MODIFY", "REMOVE"}
		for _, view := range []catalog.StreamView{catalog.ViewKeysOnly, catalog.ViewNewImage, catalog.ViewOldImage, catalog.ViewNewAndOldImages} {
			node := newOrdersNode(t, Config{Store: teststore.Open(t)})
			arn := node.createTable(strings.Replace(bothImagesMember, "NEW_AND_OLD_IMAGES", string(view), 1)).LatestStreamArn
			for _, state := range states[1:] {
				for range 2 { // The repetition changes nothing, so it has no record.
					if state == nil {
						node.deleteOrder("a")
					} else {
						mustWrite(t, node.Service, makeSingleWrite(Action{Kind: ActionPut, TableName: "orders", Item: state}))
					}
				}
			}
			records, _ := node.drainShard(node.openFirstShard(arn, "TRIM_HORIZON"))
			requireEqual(t, "record count", len(records), len(eventNames))
			for i, record := range records {
				var expectedOld, expectedNew item.Item
				if strings.Contains(string(view), "OLD") {
					expectedOld = states[i]
				}
				if strings.Contains(string(view), "NEW") {
					expectedNew = states[i+1]
				}
				if record.EventName != eventNames[i] || !record.Keys.Equal(makeItem("id", "a")) || !record.OldImage.Equal(expectedOld) ||
					!record.NewImage.Equal(expectedNew) || record.SizeBytes != 3+expectedOld.Size()+expectedNew.Size() {
					t.Errorf("view %s: record %d (%s, %d bytes) does not match the change", view, i, record.EventName, record.SizeBytes)
				}
			}
		}
	})
}

func TestIteratorOnNeverWrittenShardGetsFirstRecord(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		stores := teststore.OpenClients(t, 2)
		writer, consumer := newOrdersNode(t, Config{Store: stores[0]}), newOrdersNode(t, Config{Store: stores[1]})
		arn := writer.createTable(bothImagesMember).LatestStreamArn
		start := `"SequenceNumber": "` + consumer.listShards(arn, "")[0].SequenceNumberRange.StartingSequenceNumber + `"`
		iterators := map[string]string{}
		for iteratorType, member := range map[string]string{"LATEST": "", "TRIM_HORIZON": "", "AT_TIMESTAMP": `"Timestamp": 1`, "AT_SEQUENCE_NUMBER": start, "AFTER_SEQUENCE_NUMBER": start} {
			_, iterators[iteratorType] = consumer.drainShard(consumer.openFirstShard(arn, iteratorType, member))
		}
		writer.putOrder("first")
		for iteratorType, iterator := range iterators {
			requireEqual(t, "records from "+iteratorType, joinRecordIDs(consumer.drainShard(iterator)), "first")
		}
	})
}

func TestIteratorTypes(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			node := newOrdersNode(t, Config{Store: teststore.NewModel(t).NewClient()})
			arn := node.createTable(bothImagesMember).LatestStreamArn
			var writeTimes []time.Time
			for i := range 60 {
				time.Sleep(time.Duration(1+i%7*i*20) * time.Millisecond)
				writeTimes = append(writeTimes, time.Now())
				node.putOrder(formatID("order", i))
			}
			records, iterator := node.drainShard(node.openFirstShard(arn, "TRIM_HORIZON"))
			requireEqual(t, "record count", len(records), len(writeTimes))
			for i, record := range records {
				checkSuffix := func(iteratorType, member string, firstIndex int) {
					requireEqual(t, iteratorType, joinRecordIDs(node.drainShard(node.openFirstShard(arn, iteratorType, member))), joinRecordIDs(records[firstIndex:], ""))
				}
				checkSuffix("AT_SEQUENCE_NUMBER", fmt.Sprintf(`"SequenceNumber": "%s"`, record.Position), i)
				checkSuffix("AFTER_SEQUENCE_NUMBER", fmt.Sprintf(`"SequenceNumber": "%s"`, record.Position), i+1)
				checkSuffix("AT_TIMESTAMP", fmt.Sprintf(`"Timestamp": %.3f`, schema.NewEpochSeconds(writeTimes[i])), i)
			}
			for _, sequenceNumber := range []string{"1" + strings.Repeat("0", 30), "100" + strings.Repeat("1", 28), strings.Repeat("9", 40), "x"} {
				_, err := node.requestIterator(arn, node.listShards(arn, "")[0].ShardID, "AT_SEQUENCE_NUMBER", `"SequenceNumber": "`+sequenceNumber+`"`)
				checkErrorCode(t, err, CodeValidation)
			}
			node.requireReadError(iterator[:20], CodeValidation)
			time.Sleep(stream.IteratorLifetime + time.Second)
			node.requireReadError(iterator, CodeExpiredIterator)
		})
	})
}

func TestReenabledStreamIsSeparate(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		node := newOrdersNode(t, Config{Store: teststore.Open(t)})
		firstARN := node.createTable(bothImagesMember).LatestStreamArn
		node.putOrder("first")
		requireEqual(t, "LatestStreamArn", node.updateTable(`"StreamSpecification": {"StreamEnabled": false}`).LatestStreamArn, firstARN)
		node.putOrder("unrecorded")
		secondARN := node.updateTable(bothImagesMember).LatestStreamArn
		node.putOrder("second")
		requireEqual(t, "DeleteTable error", node.deleteTable(), nil)

		request := &schema.ListStreamsRequest{Limit: new(int64(1))}
		for _, expected := range [][2]string{{secondARN, "second"}, {firstARN, "first"}} {
			page := must(node.ListStreams(t.Context(), node.caller, request))
			requireEqual(t, "listed stream", page.Streams[0].StreamArn, expected[0])
			records, nextIterator := node.drainShard(node.openFirstShard(expected[0], "TRIM_HORIZON"))
			requireEqual(t, "records and next iterator", joinRecordIDs(records, "")+nextIterator, expected[1])
			ending := `"SequenceNumber": "` + node.listShards(expected[0], "")[0].SequenceNumberRange.EndingSequenceNumber + `"`
			_, nextIterator = node.drainShard(node.openFirstShard(expected[0], "AFTER_SEQUENCE_NUMBER", ending))
			requireEqual(t, "iterator after the ending sequence number", nextIterator, "")
			request.ExclusiveStartStreamArn = page.LastEvaluatedStreamArn
		}
		requireEqual(t, "LastEvaluatedStreamArn", request.ExclusiveStartStreamArn, "")
	})
}

func TestStreamWritersShareNoKey(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const writerCount = 600
			store := kvtest.NewFaultStore(teststore.NewModel(t))
			node := newOrdersNode(t, Config{Store: store})
			arn := node.createTable(bothImagesMember).LatestStreamArn
			requests := make(chan *kv.CommitRequest, 10*writerCount)
			var writtenKeys sync.Map
			store.SetCommitHook(func(_ context.Context, request *kv.CommitRequest) kvtest.Fault {
				for _, mutation := range request.Mutations {
					if _, isShared := writtenKeys.LoadOrStore(string(mutation.Key), true); isShared && mutation.Kind != kv.KindSetVersionstampedKey {
						t.Errorf("two writers wrote key %x", mutation.Key)
					}
				}
				requests <- request
				time.Sleep(time.Millisecond) // Every writer reads before any commits.
				return kvtest.NoFault
			})
			var writers sync.WaitGroup
			for i := range writerCount {
				writers.Go(func() { node.putOrder(formatID("order", i)) })
			}
			writers.Wait()
			requireEqual(t, "commit attempts", len(requests), writerCount)
			records, _ := node.drainShard(node.openFirstShard(arn, "TRIM_HORIZON"))
			requireEqual(t, "record count", len(records), writerCount)
		})
	})
}

// lineageConsumer follows a stream while it is written. It reads through one
// node, and asks another for a shard's children as soon as the shard ends.
type lineageConsumer struct {
	reader, lister *ordersNode
	arn            string
	iterators      map[string]string
	latestImages   map[string]item.Item
	recordCount    int
}

func (c *lineageConsumer) pollShards() {
	for shardID, iterator := range c.iterators {
		records, nextIterator := c.reader.drainShard(iterator)
		for _, record := range records {
			id := record.Keys[0].Value.Text()
			if !record.OldImage.Equal(c.latestImages[id]) {
				c.reader.t.Fatalf("record %s of item %s does not follow the previous one", record.Position, id)
			}
			c.latestImages[id] = record.NewImage
		}
		c.recordCount += len(records)
		c.iterators[shardID] = nextIterator
		if nextIterator != "" {
			continue
		}
		delete(c.iterators, shardID)
		children := c.lister.listShards(c.arn, shardID)
		requireEqual(c.reader.t, "an ended shard has children", len(children) > 0, true)
		for _, child := range children {
			requireEqual(c.reader.t, "ParentShardId", child.ParentShardID, shardID)
			requireEqual(c.reader.t, "a child's id sorts after its parent's", child.ShardID > shardID, true)
			c.iterators[child.ShardID] = must(c.lister.requestIterator(c.arn, child.ShardID, "TRIM_HORIZON"))
		}
	}
}

func TestItemOrderHoldsAcrossSplitsAndRollovers(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const writerCount, writesPerWriter = 10, 3000 // 5,000 records a second for 6 s.
			model := teststore.NewModel(t)
			var nodes []*ordersNode
			for range 3 {
				nodes = append(nodes, newOrdersNode(t, Config{Store: newSlowStore(model, 2*time.Millisecond)}))
			}
			arn := nodes[0].createTable(bothImagesMember).LatestStreamArn
			splits := &splitRecorder{Store: model}
			newOrdersNode(t, Config{Store: splits, ShardMaxAge: 1500 * time.Millisecond}).start()
			var writers sync.WaitGroup
			defer writers.Wait()
			for writer := range writerCount {
				writers.Go(func() {
					for i := range writesPerWriter {
						nodes[i%len(nodes)].putOrder(formatID("order", writer*100+i%100), "count", i)
					}
				})
			}
			consumer := lineageConsumer{reader: nodes[0], lister: nodes[1], arn: arn, latestImages: map[string]item.Item{}}
			consumer.iterators = map[string]string{nodes[0].listShards(arn, "")[0].ShardID: nodes[0].openFirstShard(arn, "TRIM_HORIZON")}
			for range 200 {
				time.Sleep(100 * time.Millisecond)
				consumer.pollShards()
			}
			requireEqual(t, "record count", consumer.recordCount, writerCount*writesPerWriter)
			open := nodes[0].readDescriptor().Stream
			if shardCount := len(open.ShardStarts); shardCount < 4 || shardCount > 16 || splits.countBoundaries(keys.StreamPrefix(open.ID)) < 4 {
				t.Errorf("%d shards are open, expected 4 to 16 in at least 4 store ranges", shardCount)
			}
		})
	})
}

func TestTrimmingFailsOnlyIteratorsThatMissedARecord(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			model := teststore.NewModel(t)
			node := newOrdersNode(t, Config{Store: model, StreamRetention: 10 * time.Second})
			node.start()
			arn := node.createTable(bothImagesMember).LatestStreamArn
			lagging, horizon := node.openFirstShard(arn, "LATEST"), node.openFirstShard(arn, "TRIM_HORIZON")
			node.putOrders(5)
			model.ShiftClock(48 * time.Hour)
			time.Sleep(9 * time.Second)
			records, current := node.drainShard(lagging)
			requireEqual(t, "record count inside the retention", len(records), 5)

			node.putOrder("recent")
			time.Sleep(5 * time.Second)
			node.requireReadError(lagging, CodeTrimmedData)
			_, err := node.requestIterator(arn, node.listShards(arn, "")[0].ShardID, "AT_SEQUENCE_NUMBER", fmt.Sprintf(`"SequenceNumber": "%s"`, records[4].Position))
			checkErrorCode(t, err, CodeTrimmedData)
			resumed := node.openFirstShard(arn, "AFTER_SEQUENCE_NUMBER", fmt.Sprintf(`"SequenceNumber": "%s"`, records[4].Position))
			for _, iterator := range []string{current, horizon, resumed, node.openFirstShard(arn, "AT_TIMESTAMP", `"Timestamp": 1`)} {
				requireEqual(t, "records after trimming", joinRecordIDs(node.drainShard(iterator)), "recent")
			}
			requireEqual(t, "log row count", countRows(model, keys.StreamPrefix(node.readDescriptor().Stream.ID)), 2)

			requireEqual(t, "DeleteTable error", node.deleteTable(), nil)
			time.Sleep(15 * time.Second)
			requireEqual(t, "stream count", len(must(node.ListStreams(t.Context(), node.caller, &schema.ListStreamsRequest{})).Streams), 0)
			node.requireReadError(current, CodeTrimmedData)
		})
	})
}

func TestIteratorOfTrimmedShardDoesNotEnterItsChild(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			node := newOrdersNode(t, Config{Store: teststore.NewModel(t), StreamRetention: 10 * time.Second, ShardMaxAge: 20 * time.Second})
			node.start()
			arn := node.createTable(bothImagesMember).LatestStreamArn
			parentID, parentIterator := node.listShards(arn, "")[0].ShardID, node.openFirstShard(arn, "TRIM_HORIZON")
			metadataVersion := must(node.config.Store.GetReadVersion(t.Context())).MetadataVersion
			time.Sleep(35 * time.Second)
			node.putOrder("child")
			node.requireReadError(parentIterator, CodeTrimmedData)
			requireEqual(t, "parent of the oldest shard", node.listShards(arn, "")[0].ParentShardID, parentID)
			requireEqual(t, "records of the child", joinRecordIDs(node.drainShard(node.openFirstShard(arn, "TRIM_HORIZON"))), "child")
			requireEqual(t, "metadata version after a rollover", must(node.config.Store.GetReadVersion(t.Context())).MetadataVersion, metadataVersion)
		})
	})
}

// staleStore reports recent as its recent version, and counts the requests for a fresh one.
type staleStore struct {
	kv.Store
	recent            kv.ReadVersion
	freshVersionCount int
}

func (s *staleStore) GetRecentReadVersion(context.Context) (kv.ReadVersion, error) {
	return s.recent, nil
}

func (s *staleStore) GetReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	s.freshVersionCount++
	return s.Store.GetReadVersion(ctx)
}

func TestOnlyFullPagesOfABacklogAreReadAtAStaleVersion(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const recordCount, staleRecordCount, pageSize = 45, 35, 10
			store := &staleStore{Store: teststore.NewModel(t)}
			writer := newOrdersNode(t, Config{Store: store.Store})
			iterator := writer.openFirstShard(writer.createTable(bothImagesMember).LatestStreamArn, "TRIM_HORIZON")
			for i := range recordCount {
				time.Sleep(time.Millisecond)
				if i == staleRecordCount {
					store.recent = must(store.Store.GetReadVersion(t.Context()))
				}
				writer.putOrder(formatID("order", i))
			}
			expected, reader := joinRecordIDs(writer.drainShard(iterator)), stream.NewReader(store, nil)
			var records []stream.Record
			for range recordCount/pageSize + 1 {
				page := must(reader.GetRecords(t.Context(), iterator, pageSize))
				records, iterator = append(records, page.Records...), page.NextShardIterator
			}
			requireEqual(t, "records", joinRecordIDs(records, ""), expected)
			requireEqual(t, "fresh versions, for pages 1, 4 and 5", store.freshVersionCount, 3)
		})
	})
}

// slowRangeStore takes rangeReadDelay for each range read.
type slowRangeStore struct {
	kv.Store
	readCount atomic.Int32
}

const rangeReadDelay = 9 * time.Millisecond

func (s *slowRangeStore) GetRanges(ctx context.Context, version kv.Version, reads []kv.RangeRead) ([]kv.RangeResult, error) {
	s.readCount.Add(1)
	time.Sleep(rangeReadDelay)
	return s.Store.GetRanges(ctx, version, reads)
}

func TestBacklogIsReadAheadForAConsumerThatStaysOnOneNode(t *testing.T) {
	const pageCount, pageSize, consumerDelay = 20, 10, 10 * time.Millisecond
	for _, nodeCount := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			store := &slowRangeStore{Store: teststore.NewModel(t)}
			writer := newOrdersNode(t, Config{Store: store.Store})
			iterator := writer.openFirstShard(writer.createTable(bothImagesMember).LatestStreamArn, "TRIM_HORIZON")
			writer.putOrders((pageCount + 3) * pageSize)
			expected, _ := writer.drainShard(iterator)
			var readers []*stream.Reader
			for range nodeCount {
				readers = append(readers, stream.NewReader(store, nil))
				go readers[len(readers)-1].Run(t.Context())
			}
			var records []stream.Record
			start := time.Now()
			for i := range pageCount {
				page := must(readers[i%nodeCount].GetRecords(t.Context(), iterator, pageSize))
				records, iterator = append(records, page.Records...), page.NextShardIterator
				time.Sleep(consumerDelay)
			}
			requireEqual(t, "records", joinRecordIDs(records, ""), joinRecordIDs(expected[:pageCount*pageSize], ""))
			if nodeCount == 1 {
				requireEqual(t, "duration", time.Since(start), pageCount*consumerDelay+2*rangeReadDelay)
			} else {
				requireEqual(t, "range read count", store.readCount.Load(), pageCount)
			}
		})
	}
}

func TestPagesOfAHotShardKeepDynamoDBsBounds(t *testing.T) {
	for _, limit := range []*int64{nil, new(int64(1000))} {
		synctest.Test(t, func(t *testing.T) {
			node := newOrdersNode(t, Config{Store: teststore.NewModel(t)})
			iterator := node.openFirstShard(node.createTable(bothImagesMember).LatestStreamArn, "TRIM_HORIZON")
			for revision := range 85 {
				request := &WriteRequest{Operation: TransactWriteItems}
				for i := range 100 {
					request.Actions = append(request.Actions, Action{Kind: ActionPut, TableName: "orders", Item: makeItem("id", formatID("order", i), "revision", revision)})
				}
				mustWrite(t, node.Service, request)
			}
			time.Sleep(time.Second)
			var pageSizes []int
			for recordCount := 0; recordCount < 8500 && len(pageSizes) < 10; {
				page := must(node.GetRecords(t.Context(), &schema.GetRecordsRequest{ShardIterator: iterator, Limit: limit}))
				for _, record := range page.Records {
					revision, _ := record.NewImage.Get("revision")
					requireEqual(t, "revision", revision, toValue(recordCount/100))
					recordCount++
				}
				pageSizes, iterator = append(pageSizes, len(page.Records)), page.NextShardIterator
			}
			requireEqual(t, "page sizes", fmt.Sprint(pageSizes), "[1000 1000 1000 1000 1000 1000 1000 1000 500]")
		})
	}
}

func TestReadAheadServesAConsumerThatIsFasterThanAStoreRead(t *testing.T) {
	const pageCount, pageSize, consumerDelay = 60, 10, rangeReadDelay / 3
	synctest.Test(t, func(t *testing.T) {
		store := &slowRangeStore{Store: teststore.NewModel(t)}
		writer := newOrdersNode(t, Config{Store: store.Store})
		iterator := writer.openFirstShard(writer.createTable(bothImagesMember).LatestStreamArn, "TRIM_HORIZON")
		writer.putOrders(pageCount*pageSize - 3)
		expected, _ := writer.drainShard(iterator)
		reader := stream.NewReader(store, nil)
		go reader.Run(t.Context())
		var records []stream.Record
		start := time.Now()
		for range pageCount {
			page := must(reader.GetRecords(t.Context(), iterator, pageSize))
			records, iterator = append(records, page.Records...), page.NextShardIterator
			time.Sleep(consumerDelay)
		}
		requireEqual(t, "records", joinRecordIDs(records, ""), joinRecordIDs(expected, ""))
		// The first three pages and the last two wait for the store.
		if duration, limit := time.Since(start), pageCount*consumerDelay+5*rangeReadDelay; duration > limit {
			t.Errorf("%d pages took %v, expected at most %v", pageCount, duration, limit)
		}
	})
}

func TestRowsThatWereReadAheadForAPartialPageAreNotRepeated(t *testing.T) {
	const pageCount, pageSize, initialRecordCount = 8, 10, 35
	synctest.Test(t, func(t *testing.T) {
		store := teststore.NewModel(t)
		writer := newOrdersNode(t, Config{Store: store})
		firstIterator := writer.openFirstShard(writer.createTable(bothImagesMember).LatestStreamArn, "TRIM_HORIZON")
		writer.putOrders(initialRecordCount)
		for range 2 * pageSize { // Later versions make the last full page part of a backlog.
			must(0, kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
				transaction.Write(kv.Clear(keys.TableDescriptor("absent")))
				return nil
			}))
		}
		reader, iterator := stream.NewReader(store, nil), firstIterator
		go reader.Run(t.Context())
		var records []stream.Record
		for pageIndex := range pageCount {
			time.Sleep(10 * time.Millisecond)
			if pageIndex == initialRecordCount/pageSize {
				for i := range pageCount*pageSize - initialRecordCount {
					writer.putOrder(formatID("later", i))
				}
			}
			page := must(reader.GetRecords(t.Context(), iterator, pageSize))
			records, iterator = append(records, page.Records...), page.NextShardIterator
		}
		requireEqual(t, "records", joinRecordIDs(records, ""), joinRecordIDs(writer.drainShard(firstIterator)))
	})
}
