package table

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

const (
	refundsMember       = `"TableName": "refunds"`
	disableStreamMember = `"StreamSpecification": {"StreamEnabled": false}`
)

// feedReader follows GetTransactions, and describes each call by the ids of its records.
type feedReader struct {
	node    *ordersNode
	request schema.GetTransactionsRequest
}

func (n *ordersNode) openFeed(from string, tableNames ...string) *feedReader {
	return &feedReader{n, schema.GetTransactionsRequest{TableNames: tableNames, From: from}}
}

func (f *feedReader) readPage() (*stream.FeedPage, error) {
	page, err := f.node.GetTransactions(f.node.t.Context(), must(f.request.Validate(f.node.caller.Account)))
	if err == nil {
		f.request.From = page.Cursor.String()
	}
	return page, err
}

// readCalls reads until a page has no more, or an error.
func (f *feedReader) readCalls() (calls []string, err error) {
	var ids []string
	for {
		page, err := f.readPage()
		if err != nil {
			return calls, err
		}
		for _, record := range page.Records {
			ids = append(ids, record.Keys[0].Value.Text())
			if record.EndsCall {
				calls, ids = append(calls, strings.Join(ids, "+")), nil
			}
		}
		if !page.HasMore {
			return calls, nil
		}
	}
}

// requireCalls also requires the error that follows the calls, if expectedCode is not empty.
func (f *feedReader) requireCalls(expected string, expectedCode ErrorCode) {
	f.node.t.Helper()
	calls, err := f.readCalls()
	if expectedCode != "" {
		checkErrorCode(f.node.t, err, expectedCode)
	} else {
		requireEqual(f.node.t, "error", err, nil)
	}
	requireEqual(f.node.t, "calls", strings.Join(calls, " "), expected)
}

func (f *feedReader) getSequenceNumber() string {
	number, _, _ := strings.Cut(f.request.From, "-")
	return number
}

func newFeedNode(t *testing.T, config Config) *ordersNode {
	node := newOrdersNode(t, config)
	node.createTable(bothImagesMember)
	node.createTable(bothImagesMember, refundsMember)
	return node
}

// putBoth writes the item "o"+id to orders and "r"+id to refunds, in one transaction.
func (n *ordersNode) putBoth(id string, pairs ...any) {
	mustWrite(n.t, n.Service, &WriteRequest{Operation: TransactWriteItems, Actions: []Action{
		{Kind: ActionPut, TableName: "orders", Item: makeItem(append(pairs, "id", "o"+id)...)},
		{Kind: ActionPut, TableName: "refunds", Item: makeItem("id", "r"+id)},
	}})
}

func TestFeedFollowsSplitsAndRolloversThroughFullPages(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		node := newFeedNode(t, Config{Store: teststore.Open(t)})
		live := node.openFeed("now", "orders", "refunds")
		live.requireCalls("", "")
		var expected []string
		for step := range 4 {
			for index := range 200 {
				// Half of the records are in one log, which needs several reads for a page.
				id := fmt.Sprint(index % 2 * (step*200 + index))
				mustWrite(t, node.Service, makeSingleWrite(Action{
					Kind: ActionPut, TableName: "orders",
					Item: makeItem("id", id, "note", strings.Repeat(fmt.Sprintf("%03d", index), 1500)),
				}))
				node.putBoth(formatID("", len(expected)))
				expected = append(expected, id, fmt.Sprintf("o%[1]s+r%[1]s", formatID("", len(expected))))
			}
			live.requireCalls(strings.Join(expected[step*400:], " "), "")
			node.updateTable(fmt.Sprintf(`"WarmThroughput": {"WriteUnitsPerSecond": %d}`, 6000<<(2*step)))
			must(
				0,
				kv.RunTransaction(t.Context(), node.config.Store, kv.PriorityDefault, func(tx *kv.Transaction) error {
					return stream.RollOver(t.Context(), tx, node.readDescriptor(), 0)
				}),
			)
		}
		backlog := node.openFeed("oldest", "refunds", "orders")
		first := must(backlog.readPage())
		if count := len(first.Records); !first.HasMore || count < 300 || !first.Records[count-1].EndsCall {
			t.Fatalf("the first page has %d records, expected a full page of whole calls", count)
		}
		node.openFeed("oldest", "orders", "refunds").requireCalls(strings.Join(expected, " "), "")
	})
}

func TestFeedSeparatesTheCallsOfAGroupAtAnyIntervalBoundary(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const callCount = 150
			node := newFeedNode(t, Config{Store: newSlowStore(teststore.NewModel(t), 5*time.Millisecond)})
			var writers sync.WaitGroup
			for index := range callCount {
				writers.Go(func() {
					request := &WriteRequest{Operation: TransactWriteItems, Actions: []Action{
						{Kind: ActionPut, TableName: "orders", Item: makeItem("id", "hot", "writer", index)},
					}}
					for part := range 1 + index%5 {
						key := makeItem("id", fmt.Sprintf("%d.%d", index, part))
						request.Actions = append(request.Actions,
							Action{Kind: ActionPut, TableName: "refunds", Item: key})
					}
					mustWrite(t, node.Service, request)
				})
			}
			writers.Wait()
			whole := must(node.openFeed("oldest", "orders", "refunds").readPage())
			calls := must(node.openFeed("oldest", "orders", "refunds").readCalls())
			requireEqual(t, "call count", len(calls), callCount)
			commitIDs := map[string]bool{}
			for _, record := range whole.Records {
				commitIDs[getCommitID(record.Position.String())] = true
			}
			requireEqual(t, "calls have shared commits", len(commitIDs) < callCount/2, true)
			for _, call := range calls {
				var index int
				must(fmt.Sscanf(call, "hot+%d.", &index))
				requireEqual(t, "parts of "+call, strings.Count(call, fmt.Sprintf("+%d.", index)), 1+index%5)
			}
			// A call's first record is in the table that this feed lacks.
			node.openFeed("oldest", "refunds").
				requireCalls(strings.ReplaceAll(strings.Join(calls, " "), "hot+", ""), "")

			random := rand.New(rand.NewPCG(1, 2))
			var joined []string
			for from, index := "oldest", 0; index < len(whole.Records); {
				index += random.IntN(9)
				interval := node.openFeed(from, "orders", "refunds")
				from = whole.Records[min(index, len(whole.Records)-1)].Position.String()
				interval.request.Until, interval.request.Limit = from, new(1+random.Int64N(3))
				joined = append(joined, must(interval.readCalls())...)
			}
			requireEqual(t, "the intervals have each call once", slices.Equal(joined, calls), true)
		})
	})
}

func TestFeedDividesOnlyACallThatExceedsAPage(t *testing.T) {
	node := newFeedNode(t, Config{Store: teststore.Open(t)})
	request, note := &WriteRequest{Operation: TransactWriteItems}, strings.Repeat("large", 80_000)
	var ids []string
	for index := range 100 {
		ids = append(ids, formatID("order", index))
		node.putOrder(ids[index], "note", note)
		request.Actions = append(request.Actions, Action{
			Kind: ActionUpdate, TableName: "orders", Item: makeItem("id", ids[index]),
			Update: compileUpdate("SET color = :0", "red"),
		})
	}
	feed := node.openFeed("now", "orders", "refunds")
	feed.requireCalls("", "")
	node.putBoth("1")
	mustWrite(t, node.Service, request)
	node.putBoth("2")
	pages := *feed
	feed.requireCalls("o1+r1 "+strings.Join(ids, "+")+" o2+r2", "")
	requireEqual(t, "records before the large call", len(must(pages.readPage()).Records), 2)
	page := must(pages.readPage())
	requireEqual(t, "records of 800 kB in a page", len(page.Records), 3)
	requireEqual(t, "the cursor is partial", page.Cursor.IsPartial, true)
	requireEqual(t, "size of the old image", page.Records[2].OldImage.Size() > len(note), true)
}

func TestFeedStartsAtATimeAndAdvancesWhileIdle(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			beforeCreation := time.Now().Add(-time.Second).Format(time.RFC3339Nano)
			node := newFeedNode(t, Config{Store: teststore.NewModel(t).NewClient()})
			var times, calls []string
			for index := range 30 {
				time.Sleep(time.Duration(1+index%7*index*40) * time.Millisecond)
				times, calls = append(times, time.Now().Format(time.RFC3339Nano)), append(
					calls,
					fmt.Sprintf("o%d+r%[1]d", index),
				)
				node.putBoth(fmt.Sprint(index))
			}
			for index, from := range times {
				node.openFeed(from, "orders", "refunds").requireCalls(strings.Join(calls[index:], " "), "")
			}
			node.openFeed(beforeCreation, "orders").requireCalls("", CodeTrimmedData)
			node.openFeed(time.Now().Add(time.Minute).Format(time.RFC3339), "orders").requireCalls("", CodeValidation)
			node.openFeed("1"+strings.Repeat("0", 2)+strings.Repeat("1", 28), "orders").
				requireCalls("", CodeValidation)

			feed := node.openFeed("now", "orders")
			feed.requireCalls("", "")
			before := feed.request.From
			time.Sleep(2 * stream.IteratorLifetime)
			node.createTable(`"TableName": "other"`)
			feed.requireCalls("", "")
			requireEqual(t, "the cursor has advanced", feed.request.From > before, true)
		})
	})
}

func TestFeedFailsIfATableWasTrimmedBeyondItsPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newFeedNode(t, Config{Store: teststore.NewModel(t).NewClient()})
		start := node.openFeed("now", "orders", "refunds")
		start.requireCalls("", "")
		node.putBoth("1")
		interval := *start
		interval.request.Until = must(node.openFeed("now", "orders").readPage()).Latest.String()
		node.putBoth("2")
		current := node.openFeed("now", "orders", "refunds")
		current.requireCalls("", "")
		// The only trim marker replaces r2, so a page that ends with o1 does not reach it.
		must(0, kv.RunTransaction(t.Context(), node.config.Store, kv.PriorityDefault, func(tx *kv.Transaction) error {
			return must(stream.ListDescriptors(t.Context(), tx, "refunds", nil, 1))[0].Trim(t.Context(), tx,
				tx.At.Version)
		}))
		node.putBoth("3")
		interval.requireCalls("", CodeTrimmedData)
		node.openFeed(start.getSequenceNumber(), "orders", "refunds").requireCalls("", CodeTrimmedData)
		start.requireCalls("", CodeTrimmedData)
		current.requireCalls("o3+r3", "")
		node.openFeed("oldest", "orders", "refunds").requireCalls("o3+r3", "")
	})
}

func TestFeedFromATimeFailsOnlyIfLaterRecordsMayBeTrimmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newFeedNode(t, Config{Store: teststore.NewModel(t).NewClient(), StreamRetention: time.Minute})
		node.start()
		time.Sleep(time.Second)
		trimmedTime := time.Now().Format(time.RFC3339Nano)
		node.putBoth("1")
		time.Sleep(3 * time.Minute)
		node.putBoth("2")
		node.openFeed(trimmedTime, "orders", "refunds").requireCalls("", CodeTrimmedData)
		node.openFeed(time.Now().Add(-50*time.Second).Format(time.RFC3339), "orders", "refunds").
			requireCalls("o2+r2", "")
	})
}

func TestOldestStartIsNotOvertakenByTheNextTrim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retention, trimInterval = 30 * time.Second, 3 * time.Second
		node := newFeedNode(t, Config{Store: teststore.NewModel(t).NewClient(), StreamRetention: retention})
		node.start()
		var feeds []*feedReader
		// Each second has one call and one new feed, and each feed reads two calls.
		for second := range 2 * int(retention/time.Second) {
			node.putBoth(fmt.Sprint(second))
			feed := node.openFeed("oldest", "orders", "refunds")
			feed.request.Limit = new(int64(2))
			var firstSecond int
			must(fmt.Sscanf(must(feed.readPage()).Records[0].Keys[0].Value.Text(), "o%d", &firstSecond))
			if age := time.Duration(second-firstSecond+1) * time.Second; firstSecond > 0 && age < retention {
				t.Fatalf("the feed skipped a call of age %v, expected only ages from %v", age, retention)
			}
			time.Sleep(time.Second)
			for _, earlier := range feeds[max(len(feeds)-3*int(trimInterval/time.Second), 0):] {
				_, err := earlier.readPage()
				requireEqual(t, "error of a feed at twice the write rate", err, nil)
			}
			feeds = append(feeds, feed)
		}
		first := must(node.openFeed("oldest", "orders", "refunds").readPage()).Records[0]
		requireEqual(t, "the first call has expired", first.Keys[0].Value.Text() != "o0", true)
	})
}

func TestFeedEndsWithAStreamAndNeverCrossesTheGap(t *testing.T) {
	for name, replaceStream := range map[string]func(node *ordersNode){
		"disabled": func(node *ordersNode) {
			node.updateTable(disableStreamMember)
			node.putBoth("unrecorded")
			node.updateTable(bothImagesMember)
		},
		"recreated": func(node *ordersNode) {
			must(0, node.deleteTable())
			node.createTable()
			node.putBoth("unrecorded")
			node.updateTable(bothImagesMember)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node := newFeedNode(t, Config{Store: teststore.NewModel(t).NewClient(), StreamRetention: time.Minute})
				feed := node.openFeed("oldest", "orders", "refunds")
				feed.requireCalls("", "")
				stopped, startNumber := *feed, feed.getSequenceNumber()
				node.putBoth("1")
				replaceStream(node)
				node.putBoth("2")
				feed.requireCalls("o1+r1", CodeResourceNotFound)
				node.openFeed(startNumber, "orders", "refunds").requireCalls("o1+r1", CodeResourceNotFound)
				node.openFeed(feed.request.From, "refunds").requireCalls("", CodeValidation)
				node.openFeed(feed.getSequenceNumber(), "refunds").requireCalls("runrecorded r2", "")
				node.openFeed("oldest", "orders", "refunds").requireCalls("o2+r2", "")

				node.start()
				time.Sleep(3 * time.Minute)
				stopped.requireCalls("", CodeTrimmedData)
				node.openFeed(startNumber, "orders").requireCalls("", CodeTrimmedData)
			})
		})
	}
}

func TestOldestStartIncludesTheTimeBeforeATableWasCreated(t *testing.T) {
	node := newOrdersNode(t, Config{Store: teststore.Open(t)})
	node.createTable(bothImagesMember)
	node.putOrder("early")
	node.openFeed("oldest", "orders", "refunds").requireCalls("", CodeResourceNotFound)
	node.createTable(bothImagesMember, refundsMember)
	node.putBoth("1")
	feed := node.openFeed("oldest", "orders", "refunds")
	feed.request.Limit = new(int64(1))
	feed.requireCalls("early o1+r1", "")
}

func TestConcurrentFeedCallsShareOneLoadOfManyTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newOrdersNode(t, Config{Store: teststore.NewModel(t).NewClient()})
		var tableNames []string
		for index := range 20 {
			tableNames = append(tableNames, fmt.Sprint("table-", index))
			node.createTable(bothImagesMember, fmt.Sprintf(`"TableName": %q`, tableNames[index]))
		}
		cursor := must(node.openFeed("now", tableNames...).readPage()).Cursor
		store := &slowRangeStore{Store: node.config.Store}
		reader := stream.NewReader(store, nil)
		request := &stream.FeedRequest{
			TableNames: slices.Sorted(slices.Values(tableNames)), Start: stream.FeedStart{Cursor: &cursor},
		}
		var calls sync.WaitGroup
		for range 16 {
			calls.Go(func() { must(reader.GetTransactions(t.Context(), request)) })
		}
		calls.Wait()
		requireEqual(t, "store calls", store.readCount.Load(), 2)
	})
}
