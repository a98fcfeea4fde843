package follower_test

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/follower"
	"github.com/beacon-ledger/lamina/internal/follower/followertest"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/stream"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// memorySink fails while isDown is set.
type memorySink struct {
	t            *testing.T
	isDown       atomic.Bool
	cursor       string
	ids          []string
	acquireCount int
}

func (s *memorySink) ReadCursor(context.Context) (string, error) {
	if s.isDown.Load() {
		return "", errors.New("connection refused")
	}
	return s.cursor, nil
}

func (s *memorySink) Acquire(ctx context.Context) (string, error) {
	s.acquireCount++
	return s.ReadCursor(ctx)
}

func (s *memorySink) WriteBatch(ctx context.Context, batch follower.Batch) error {
	if _, err := s.ReadCursor(ctx); err != nil {
		return err
	}
	for _, transaction := range batch.Transactions {
		s.ids = append(s.ids, followertest.DecodeIDs(s.t, transaction))
	}
	s.cursor = batch.Cursor
	return nil
}

func (s *memorySink) GetPendingCursor() string { return "" }

func (s *memorySink) Close() error { return nil }

func TestSinkThatIsDownCostsOnlyLagWhichTheStatusAndTheMetricShow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage = 5 * time.Minute
		store := teststore.NewModel(t).NewClient()
		f, sink := followertest.NewFixtureOn(t, store), &memorySink{t: t}
		feed := followertest.StartInstance(t, f.NewConfig(""), sink)
		time.Sleep(time.Second)
		sink.isDown.Store(true)
		f.WriteCall(1, "small")
		time.Sleep(outage)

		laminatest.RequireNoError(t, f.Service.Consumers.SaveReads(t.Context(), store))
		var consumers []*stream.Consumer
		laminatest.RequireNoError(t, kv.RunTransaction(t.Context(), store, kv.PriorityDefault,
			func(transaction *kv.Transaction) (err error) {
				consumers, err = stream.ListConsumers(t.Context(), transaction)
				return err
			}))
		if lag := consumers[0].Lags[0].Lag; (outage - lag).Abs() > stream.ConsumerLagWindow {
			t.Errorf("the status has the lag %v, expected about %v", lag, outage)
		}
		families, err := f.Metrics.Gather()
		laminatest.RequireNoError(t, err)
		var lagSum float64
		for _, family := range families {
			if family.GetName() == "lamina_stream_consumer_lag_seconds" {
				lagSum = family.GetMetric()[0].GetHistogram().GetSampleSum()
			}
		}
		if lagSum < 10*outage.Seconds() {
			t.Errorf("the metric's observations sum to %.0f s, expected many of up to %v", lagSum, outage)
		}

		sink.isDown.Store(false)
		f.WriteCall(1, "small")
		time.Sleep(10 * time.Second)
		laminatest.RequireNoError(t, feed.Stop())
		laminatest.RequireEqual(t, "calls", sink.ids, f.WrittenIDs)
	})
}

func TestOutageBeyondTheRetentionIsAnErrorAndNoGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := teststore.NewModel(t).NewClient()
		f, sink := followertest.NewFixtureOn(t, store), &memorySink{t: t}
		feed := followertest.StartInstance(t, f.NewConfig(""), sink)
		time.Sleep(time.Second)
		sink.isDown.Store(true)
		f.WriteCall(1, "trimmed")
		time.Sleep(time.Minute)
		laminatest.RequireNoError(t, kv.RunTransaction(t.Context(), store, kv.PriorityDefault,
			func(transaction *kv.Transaction) error {
				descriptors, err := stream.ListDescriptors(t.Context(), transaction, "orders", nil, 1)
				laminatest.RequireNoError(t, err)
				return descriptors[0].Trim(t.Context(), transaction, transaction.At.Version)
			}))
		f.WriteCall(1, "retained")
		sink.isDown.Store(false)
		err := feed.Wait()
		followertest.RequireError(t, err, "TrimmedDataAccessException")
		followertest.RequireError(t, err, "stopped at cursor "+sink.cursor)
		laminatest.RequireEqual(t, "calls", len(sink.ids), 0)
	})
}

func TestCursorOfOtherTablesIsRefusedBeforeFencingAndCanBeReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, sink := followertest.NewFixture(t), &memorySink{t: t}
		f.CreateTable("refunds")
		f.WriteCall(1, "small")
		config := f.NewConfig("now")
		laminatest.RequireNoError(t, follower.Deliver(t.Context(), config, sink))
		f.WriteCall(1, "small")

		config.TableNames = []string{"orders", "refunds"}
		err := follower.Deliver(t.Context(), config, sink)
		followertest.RequireError(t, err, "another set of tables")
		followertest.RequireError(t, err, sink.cursor)
		laminatest.RequireEqual(t, "acquisitions", sink.acquireCount, 1)

		config.ReplacedCursor = sink.cursor
		config.From, _, _ = strings.Cut(sink.cursor, "-")
		for range 2 { // The second run has another saved cursor, so it repeats nothing.
			laminatest.RequireNoError(t, follower.Deliver(t.Context(), config, sink))
		}
		laminatest.RequireEqual(t, "calls", sink.ids, f.WrittenIDs)
	})
}

func TestCancellationEndsAFeedWhoseOutputIsBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, cursorPath := followertest.NewFixture(t), filepath.Join(t.TempDir(), "cursor")
		f.WriteCall(1, "small")
		reader, writer := io.Pipe()
		defer reader.Close()
		sink, err := follower.OpenLineSink(writer, "", cursorPath)
		laminatest.RequireNoError(t, err)
		feed := followertest.StartInstance(t, f.NewConfig(""), sink)
		time.Sleep(time.Minute)
		laminatest.RequireNoError(t, feed.Stop())

		var output strings.Builder
		sink, err = follower.OpenLineSink(&output, "", cursorPath)
		laminatest.RequireNoError(t, err)
		laminatest.RequireNoError(t, followertest.StartInstance(t, f.NewConfig("now"), sink).Wait())
		laminatest.RequireEqual(t, "line", followertest.DecodeIDs(t, []byte(output.String())), f.WrittenIDs[0])
	})
}

func TestOutputRefusesAReplacementThatWouldRepeatItsLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, path := followertest.NewFixture(t), filepath.Join(t.TempDir(), "feed.jsonl")
		f.CreateTable("refunds")
		config := f.NewConfig("now")
		runFeed := func() error {
			sink, err := follower.OpenLineSink(nil, path, "")
			laminatest.RequireNoError(t, err)
			return followertest.StartInstance(t, config, sink).Wait()
		}
		f.WriteCall(1, "small")
		laminatest.RequireNoError(t, runFeed())
		f.WriteCall(1, "small")

		config.TableNames = []string{"orders", "refunds"}
		config.ReplacedCursor = strings.TrimSpace(laminatest.ReadFile(t, path+".cursor"))
		followertest.RequireError(t, runFeed(), "already has the transactions up to")
		config.From, _, _ = strings.Cut(config.ReplacedCursor, "-")
		laminatest.RequireNoError(t, runFeed())
		var ids []string
		for line := range strings.Lines(laminatest.ReadFile(t, path)) {
			ids = append(ids, followertest.DecodeIDs(t, []byte(line)))
		}
		laminatest.RequireEqual(t, "calls", ids, f.WrittenIDs)
	})
}
