package follower_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/follower"
	"github.com/beacon-ledger/lamina/internal/follower/followertest"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// The built-in store's versions, unlike the model's, advance with time.
func TestBurstAfterAQuietTimeIsReadInParallel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := followertest.NewFixtureOn(t, storetest.Start(t, storetest.Options{NodeCount: 1}).Admin)
		f.WriteCall(1, "early")
		time.Sleep(time.Minute)
		for range 100 {
			f.WriteCall(2, strings.Repeat("x", 100_000))
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		f.WriteCall(1, "late")
		calls, err := f.CollectIDs(t.Context(), f.NewConfig("now"), func(count int) {
			if count > 1 && count < 20 {
				f.MaxActiveCount.Store(0)
			}
		})
		laminatest.RequireNoError(t, err)
		laminatest.RequireEqual(t, "calls", calls, f.WrittenIDs)
		if pages, active := f.PageCount.Load(), f.MaxActiveCount.Load(); pages > 150 || active < 3 {
			t.Errorf("the feed took %d pages, at most %d at once; expected at most 150, and 3 at once", pages, active)
		}
	})
}

func TestTransactionOfSeveralPagesIsJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := followertest.NewFixture(t)
		f.WriteCall(1, "small")
		f.WriteCall(9, strings.Repeat("x", 390_000))
		// JSON is six times as large as these, so the page ends during its encoding.
		f.WriteCall(2, strings.Repeat(`\u0001`, 300_000))
		f.WriteCall(6, strings.Repeat(`\u0001`, 300_000))
		f.WriteCall(2, "small")
		calls, err := f.CollectIDs(t.Context(), f.NewConfig("now"), func(int) {})
		laminatest.RequireNoError(t, err)
		laminatest.RequireEqual(t, "calls", calls, f.WrittenIDs)
	})
}

func TestFailedEndpointsCostOnlyLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := followertest.NewFixture(t)
		config := f.NewConfig(
			"",
			follower.Endpoint{
				Name: "paused",
				Call: func(ctx context.Context, _ string, _ []byte, _ *bytes.Buffer) error { <-ctx.Done(); return ctx.Err() },
			},
			follower.Endpoint{
				Name: "down",
				Call: func(context.Context, string, []byte, *bytes.Buffer) error { return errors.New("connection refused") },
			},
			follower.Endpoint{Name: "truncating", Call: func(ctx context.Context, _ string, request []byte, output *bytes.Buffer) error {
				err := f.ServeCall(ctx, "GetTransactions", request, output)
				output.Truncate(output.Len() / 2)
				return err
			}},
		)
		const callCount = 100
		var writer sync.WaitGroup
		writer.Go(func() {
			for range callCount {
				time.Sleep(200 * time.Millisecond)
				f.WriteCall(2, "small")
			}
			f.RequireSuccess("DeleteTable", `{"TableName":"orders"}`)
		})
		ctx, cancel := context.WithTimeout(t.Context(), callCount*200*time.Millisecond+5*follower.HedgeDelay)
		defer cancel()
		calls, err := f.CollectIDs(ctx, config, func(int) {})
		writer.Wait()
		laminatest.RequireEqual(t, "calls", calls, f.WrittenIDs)
		if err == nil || !strings.Contains(err.Error(), "The stream of table orders ended") {
			t.Errorf("the feed ended with %v, expected the end of the stream", err)
		}
	})
}

func TestBlockedSinkStopsTheReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := followertest.NewFixture(t)
		ctx, cancel := context.WithCancel(t.Context())
		config := f.NewConfig("")
		_, err := f.CollectIDs(ctx, config, func(int) {
			for range 20 {
				f.WriteCall(1, "small")
				time.Sleep(time.Second)
			}
			cancel()
		})
		count, maxCount := f.PageCount.Load(), int64((follower.WindowFactor+1)*config.Parallelism)
		if !errors.Is(err, context.Canceled) || count > maxCount {
			t.Errorf("the feed read %d pages and ended with %v, expected few pages and a cancellation", count, err)
		}
	})
}

func TestRecordsHaveTheMembersOfALambdaEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := followertest.NewFixture(t)
		f.WriteCall(1, `line\nbreak`)
		var line []byte
		laminatest.RequireNoError(t, follower.Follow(t.Context(), f.NewConfig("now"), func(batch follower.Batch) error {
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
