package follower

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

// modelPageBytes stands for a page of the target size.
const modelPageBytes float64 = 8192

// liveFeed is a cluster that is written at a constant rate, and whose version is the time in microseconds.
type liveFeed struct {
	pagesPerSecond float64
	// A page takes a log-normal time around medianLatency, and one of workerCount workers for serviceTime.
	medianLatency, serviceTime time.Duration
	workerCount                int
	// Every stallInterval-th page takes 2 s more, unless that is 0.
	stallInterval int
	// sinkDelay is the sink's time for each page.
	sinkDelay time.Duration

	epoch   time.Time
	workers chan struct{}
	mutex   sync.Mutex
	random  *rand.Rand
	// pageCount and timeoutCount count the calls that read an interval.
	pageCount, timeoutCount int
	// maxUndeliveredCount is the most pages that were requested, but not yet accepted by the sink.
	maxUndeliveredCount int
}

func (f *liveFeed) getVersion() kv.Version { return kv.Version(time.Since(f.epoch).Microseconds()) }

func (f *liveFeed) serveCall(ctx context.Context, _ string, body []byte, output *bytes.Buffer) error {
	var request schema.GetTransactionsRequest
	if err := json.Unmarshal(body, &request); err != nil {
		return err
	}
	cursor, _ := stream.ParseFeedCursor(request.From)
	until, hasUntil := stream.ParseSequenceNumber(request.Until)
	hasMore, line := false, ""
	if hasUntil {
		if err := f.spendTime(ctx); err != nil {
			return err
		}
		from, versionsPerPage := cursor.Position.GetVersion(), 1e6/f.pagesPerSecond
		end := min(until.GetVersion(), from+kv.Version(1.5*versionsPerPage))
		cursor.Position, hasMore = stream.GetLastPosition(end), end < until.GetVersion()
		line = fmt.Sprintf("\n%*d", int(float64(end-from)/versionsPerPage*modelPageBytes), end)
	}
	fmt.Fprintf(output, "%s%s\n"+`],"Cursor":"%s","HasMore":%t,"LatestSequenceNumber":"%s"}`,
		pagePrefix, line, cursor, hasMore, stream.GetLastPosition(f.getVersion()))
	return nil
}

// spendTime fails like an API node after 5 s. The worker's time is spent in any case.
func (f *liveFeed) spendTime(ctx context.Context) error {
	startTime := time.Now()
	f.mutex.Lock()
	latency := time.Duration(float64(f.medianLatency) * math.Exp(0.45*f.random.NormFloat64()))
	f.pageCount++
	if f.stallInterval > 0 && f.pageCount%f.stallInterval == 0 {
		latency += 2 * time.Second
	}
	f.mutex.Unlock()
	f.workers <- struct{}{}
	time.Sleep(f.serviceTime)
	<-f.workers
	if !wait.Sleep(ctx, latency) {
		return ctx.Err()
	}
	if time.Since(startTime) > 5*time.Second {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.timeoutCount++
		return errors.New("timeout")
	}
	return nil
}

// measureLags follows f for duration, from backlog ago. It returns the highest lag of each second.
func (f *liveFeed) measureLags(t *testing.T, backlog, duration time.Duration) []time.Duration {
	f.epoch, f.workers = time.Now().Add(-backlog), make(chan struct{}, f.workerCount)
	f.random = rand.New(rand.NewPCG(1, 0))
	client := NewClient(Config{Endpoints: []Endpoint{{Call: f.serveCall}}, Logger: slog.New(slog.DiscardHandler)})
	defer client.Close()
	client.targetPageBytes = modelPageBytes
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	lags, startTime, delivered := make([]time.Duration, duration/time.Second+1), time.Now(), kv.Version(0)
	recordLag := func() {
		second := min(int(time.Since(startTime)/time.Second), len(lags)-1)
		lags[second] = max(lags[second], time.Duration(f.getVersion()-delivered)*time.Microsecond)
	}
	deliveredCount := 0
	first, err := client.resolveStart(ctx, formatCursor(0))
	if err == nil {
		err = client.followFrom(ctx, first, nil, DefaultParallelism, func(batch Batch) error {
			time.Sleep(time.Duration(len(batch.Transactions)) * f.sinkDelay)
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.maxUndeliveredCount = max(f.maxUndeliveredCount, f.pageCount-deliveredCount)
			deliveredCount += len(batch.Transactions)
			recordLag()
			cursor, _ := stream.ParseFeedCursor(batch.Cursor)
			delivered = cursor.Position.GetVersion()
			return nil
		})
	}
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the feed ended with %v", err)
	}
	recordLag()
	f.mutex.Lock() // Calls run until client.Close returns.
	defer f.mutex.Unlock()
	t.Logf("%d pages, %d timeouts, lags %v", f.pageCount, f.timeoutCount, lags)
	return lags
}

// The rate and the latencies are those of 150,000 transactions a second on 40 API nodes.
func TestFeedOfALargeClusterCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &liveFeed{pagesPerSecond: 250, medianLatency: 110 * time.Millisecond, workerCount: 1000}
		lags := feed.measureLags(t, 5*time.Second, 10*time.Second)
		if lag := slices.Max(lags[6:]); lag > time.Second {
			t.Errorf("the simulated lag after 6 s reaches %v, expected at most 1 s", lag)
		}
	})
}

func TestFeedFollowsALargeClusterWhosePagesSometimesStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &liveFeed{
			pagesPerSecond: 250, medianLatency: 200 * time.Millisecond, workerCount: 1000, stallInterval: 50,
		}
		lags := feed.measureLags(t, 0, 20*time.Second)
		if lag := slices.Max(lags[15:]); lag > 3*time.Second {
			t.Errorf("the simulated lag after 15 s reaches %v, expected at most 3 s", lag)
		}
	})
}

// The cluster can serve 10 pages a second, however small, as with thousands of shards on a few cores.
func TestFeedOfAnOverloadedClusterSendsFewCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &liveFeed{pagesPerSecond: 1, serviceTime: 100 * time.Millisecond, workerCount: 1}
		lags := feed.measureLags(t, 3*time.Minute, 40*time.Second)
		if lag := slices.Max(lags[35:]); lag > 500*time.Millisecond || feed.timeoutCount > 0 {
			t.Errorf("the simulated lag after 35 s reaches %v with %d timeouts, expected at most 500 ms and none",
				lag, feed.timeoutCount)
		}
	})
}

func TestFeedReadsFewPagesAheadOfASlowSink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &liveFeed{
			pagesPerSecond: 50, medianLatency: 40 * time.Millisecond, workerCount: 1000, sinkDelay: 8 * time.Millisecond,
		}
		lags := feed.measureLags(t, 15*time.Second, 14*time.Second)
		// The sink has a batch, and the scheduler a window. The second batch allows for hedges and partial pages.
		maxCount := 2*int(maxBatchPages) + DefaultParallelism + maxReadAheadCount
		t.Logf("up to %d undelivered pages", feed.maxUndeliveredCount)
		if lag := slices.Max(lags[12:]); lag > time.Second || feed.maxUndeliveredCount > maxCount {
			t.Errorf("the simulated lag after 12 s is %v with up to %d undelivered pages, expected at most 1 s and %d",
				lag, feed.maxUndeliveredCount, maxCount)
		}
	})
}

func TestRareStalledPageIsHedgedEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &liveFeed{pagesPerSecond: 100, medianLatency: 50 * time.Millisecond, workerCount: 1000, stallInterval: 200}
		lags := feed.measureLags(t, 0, 10*time.Second)
		if lag := slices.Max(lags[3:]); lag > 700*time.Millisecond {
			t.Errorf("the simulated lag after 3 s reaches %v, expected at most 700 ms", lag)
		}
	})
}
