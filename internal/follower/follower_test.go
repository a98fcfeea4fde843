package follower

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/wait"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

const callLatency time.Duration = 20 * time.Millisecond

// fixture is an API node with the table "orders". It must be used in a bubble.
type fixture struct {
	t       *testing.T
	handler *protocol.Handler
	// writtenIDs has the id of each call that the test has made.
	writtenIDs []string
	// pageCount counts the calls that read an interval, and activeCount those in progress.
	pageCount, activeCount, maxActiveCount atomic.Int64
}

func newFixture(t *testing.T) *fixture { return newFixtureOn(t, teststore.NewModel(t).NewClient()) }

func newFixtureOn(t *testing.T, store kv.Store) *fixture {
	f := &fixture{t: t, handler: protocol.NewHandler(table.NewService(table.Config{Store: store}))}
	f.requireSuccess("CreateTable", `{"TableName":"orders","BillingMode":"PAY_PER_REQUEST",
		"KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],
		"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"}],
		"StreamSpecification":{"StreamEnabled":true,"StreamViewType":"NEW_AND_OLD_IMAGES"}}`)
	return f
}

func (f *fixture) sendCall(ctx context.Context, operation string, body []byte) protocol.Response {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	request := &protocol.Request{Operation: operation, Body: body, Region: "eu-west-1", Rights: auth.GrantAll()}
	return f.handler.Handle(ctx, request, nil)
}

func (f *fixture) requireSuccess(operation, body string) {
	if response := f.sendCall(f.t.Context(), operation, []byte(body)); response.ErrorCode != "" {
		f.t.Fatalf("%s returned %s", operation, response.Body)
	}
}

// writeCall puts itemCount items in one transaction. note is JSON text.
func (f *fixture) writeCall(itemCount int, note string) {
	var ids, actions []string
	for index := range itemCount {
		ids = append(ids, fmt.Sprint(len(f.writtenIDs), ".", index))
		actions = append(actions,
			fmt.Sprintf(`{"Put":{"TableName":"orders","Item":{"id":{"S":%q},"note":{"S":"%s"}}}}`, ids[index], note))
	}
	f.requireSuccess("TransactWriteItems", `{"TransactItems":[`+strings.Join(actions, ",")+`]}`)
	f.writtenIDs = append(f.writtenIDs, strings.Join(ids, "+"))
}

func (f *fixture) serveCall(ctx context.Context, request []byte, output *bytes.Buffer) error {
	if bytes.Contains(request, []byte("Until")) {
		f.pageCount.Add(1)
		count := f.activeCount.Add(1)
		defer f.activeCount.Add(-1)
		for highest := f.maxActiveCount.Load(); count > highest; highest = f.maxActiveCount.Load() {
			f.maxActiveCount.CompareAndSwap(highest, count)
		}
	}
	if !wait.Sleep(ctx, callLatency) {
		return ctx.Err()
	}
	response := f.sendCall(ctx, "GetTransactions", request)
	switch {
	case response.RetryAfter > 0:
		return errors.New(string(response.Body))
	case response.ErrorCode != "":
		return &RefusalError{errors.New(string(response.Body))}
	case len(response.Body) > 12<<20 || !json.Valid(response.Body):
		f.t.Errorf("a page has %d bytes, or is not JSON", len(response.Body))
	}
	output.Write(response.Body)
	return nil
}

func (f *fixture) newConfig(until string, otherEndpoints ...Endpoint) Config {
	return Config{
		Endpoints: append(otherEndpoints, Endpoint{"healthy", f.serveCall}), TableNames: []string{"orders"},
		From: "oldest", Until: until, Parallelism: 4, StartTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler),
	}
}

// collectIDs returns the ids of each transaction, and calls afterBatch with their count so far.
func (f *fixture) collectIDs(
	ctx context.Context, config Config, afterBatch func(count int),
) (calls []string, err error) {
	err = Follow(ctx, config, func(batch Batch) error {
		for _, line := range batch.Transactions {
			var transaction struct {
				Records []struct {
					DynamoDB struct {
						Keys struct{ ID struct{ S string } }
					}
				}
			}
			if err := json.Unmarshal(line, &transaction); err != nil {
				return err
			}
			var ids []string
			for _, record := range transaction.Records {
				ids = append(ids, record.DynamoDB.Keys.ID.S)
			}
			calls = append(calls, strings.Join(ids, "+"))
		}
		afterBatch(len(calls))
		return nil
	})
	return calls, err
}

// The built-in store's versions, unlike the model's, advance with time.
func TestBurstAfterAQuietTimeIsReadInParallel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureOn(t, storetest.Start(t, storetest.Options{NodeCount: 1}).Admin)
		f.writeCall(1, "early")
		time.Sleep(time.Minute)
		for range 100 {
			f.writeCall(2, strings.Repeat("x", 100_000))
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		f.writeCall(1, "late")
		calls, err := f.collectIDs(t.Context(), f.newConfig("now"), func(count int) {
			if count > 1 && count < 20 {
				f.maxActiveCount.Store(0)
			}
		})
		laminatest.RequireNoError(t, err)
		laminatest.RequireEqual(t, "calls", calls, f.writtenIDs)
		if pages, active := f.pageCount.Load(), f.maxActiveCount.Load(); pages > 150 || active < 3 {
			t.Errorf("the feed took %d pages, at most %d at once; expected at most 150, and 3 at once", pages, active)
		}
	})
}

func TestTransactionOfSeveralPagesIsJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.writeCall(1, "small")
		f.writeCall(9, strings.Repeat("x", 390_000))
		// JSON is six times as large as these, so the page ends during its encoding.
		f.writeCall(2, strings.Repeat(`\u0001`, 300_000))
		f.writeCall(6, strings.Repeat(`\u0001`, 300_000))
		f.writeCall(2, "small")
		calls, err := f.collectIDs(t.Context(), f.newConfig("now"), func(int) {})
		laminatest.RequireNoError(t, err)
		laminatest.RequireEqual(t, "calls", calls, f.writtenIDs)
	})
}

func TestFailedEndpointsCostOnlyLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		config := f.newConfig(
			"",
			Endpoint{
				"paused",
				func(ctx context.Context, _ []byte, _ *bytes.Buffer) error { <-ctx.Done(); return ctx.Err() },
			},
			Endpoint{
				"down",
				func(context.Context, []byte, *bytes.Buffer) error { return errors.New("connection refused") },
			},
			Endpoint{"truncating", func(ctx context.Context, request []byte, output *bytes.Buffer) error {
				err := f.serveCall(ctx, request, output)
				output.Truncate(output.Len() / 2)
				return err
			}},
		)
		const callCount = 100
		var writer sync.WaitGroup
		writer.Go(func() {
			for range callCount {
				time.Sleep(200 * time.Millisecond)
				f.writeCall(2, "small")
			}
			f.requireSuccess("DeleteTable", `{"TableName":"orders"}`)
		})
		ctx, cancel := context.WithTimeout(t.Context(), callCount*200*time.Millisecond+5*hedgeDelay)
		defer cancel()
		calls, err := f.collectIDs(ctx, config, func(int) {})
		writer.Wait()
		laminatest.RequireEqual(t, "calls", calls, f.writtenIDs)
		if err == nil || !strings.Contains(err.Error(), "The stream of table orders ended") {
			t.Errorf("the feed ended with %v, expected the end of the stream", err)
		}
	})
}

func TestBlockedSinkStopsTheReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		ctx, cancel := context.WithCancel(t.Context())
		config := f.newConfig("")
		_, err := f.collectIDs(ctx, config, func(int) {
			for range 20 {
				f.writeCall(1, "small")
				time.Sleep(time.Second)
			}
			cancel()
		})
		count, maxCount := f.pageCount.Load(), int64((windowFactor+1)*config.Parallelism)
		if !errors.Is(err, context.Canceled) || count > maxCount {
			t.Errorf("the feed read %d pages and ended with %v, expected few pages and a cancellation", count, err)
		}
	})
}

func TestRecordsHaveTheMembersOfALambdaEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.writeCall(1, `line\nbreak`)
		var line []byte
		laminatest.RequireNoError(t, Follow(t.Context(), f.newConfig("now"), func(batch Batch) error {
			line = slices.Concat(append(batch.Transactions, line)...)
			return nil
		}))
		var event struct {
			Cursor  string
			Records []map[string]any
		}
		laminatest.RequireNoError(t, json.Unmarshal(line, &event))
		record := event.Records[0]
		change := record["dynamodb"].(map[string]any)
		sequenceNumber, _, _ := strings.Cut(event.Cursor, "-")
		key := map[string]any{"S": "0.0"}
		laminatest.RequireEqual(t, "record", record, map[string]any{
			"eventID": record["eventID"].(string), "eventName": "INSERT", "eventVersion": "1.1",
			"eventSource": "aws:dynamodb", "awsRegion": "eu-west-1",
			"eventSourceARN": "arn:aws:dynamodb:eu-west-1:000000000000:table/orders/stream/2000-01-01T00:00:00.000",
			"dynamodb": map[string]any{
				"ApproximateCreationDateTime": change["ApproximateCreationDateTime"].(float64),
				"SequenceNumber":              sequenceNumber, "SizeBytes": 24.0,
				"StreamViewType": "NEW_AND_OLD_IMAGES",
				"Keys": map[string]any{
					"id": key,
				}, "NewImage": map[string]any{"id": key, "note": map[string]any{"S": "line\nbreak"}},
			},
		})
	})
}
