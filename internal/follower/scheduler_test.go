package follower

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

const callLatency time.Duration = 20 * time.Millisecond

// modelFeed serves one transaction at each of versions, in pages of a random length and latency.
type modelFeed struct {
	versions []kv.Version
	mutex    sync.Mutex
	random   *rand.Rand
}

func (m *modelFeed) serveCall(ctx context.Context, _ string, body []byte, output *bytes.Buffer) error {
	var request schema.GetTransactionsRequest
	if err := json.Unmarshal(body, &request); err != nil {
		return err
	}
	m.mutex.Lock()
	latency, limit := time.Duration(m.random.ExpFloat64()*float64(callLatency)), 1+m.random.IntN(8)
	m.mutex.Unlock()
	if !wait.Sleep(ctx, latency) {
		return ctx.Err()
	}
	cursor, _ := stream.ParseFeedCursor(request.From)
	until, hasUntil := stream.ParseSequenceNumber(request.Until)
	output.WriteString(pagePrefix)
	hasMore := false
	if hasUntil {
		findIndexAfter := func(position stream.Position) int {
			return sort.Search(len(m.versions),
				func(index int) bool { return m.versions[index] > position.GetVersion() })
		}
		selected := m.versions[findIndexAfter(cursor.Position):findIndexAfter(until)]
		cursor.Position, hasMore = until, len(selected) > limit
		if hasMore {
			selected = selected[:limit]
			cursor.Position = stream.GetLastPosition(selected[limit-1])
		}
		for _, version := range selected {
			fmt.Fprintf(output, "\n%d,", version)
		}
	}
	fmt.Fprintf(output, "\n"+`],"Cursor":"%s","HasMore":%t,"LatestSequenceNumber":"%s"}`,
		cursor, hasMore, stream.GetLastPosition(m.versions[len(m.versions)-1]))
	return nil
}

func TestIntervalsCoverEachTransactionOnceAtAnyDensity(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			feed, version := &modelFeed{random: random}, kv.Version(1)
			for range 10 {
				maxGap := uint64(1) << random.IntN(30)
				for range 1 + random.IntN(100) {
					version += 1 + kv.Version(random.Uint64N(maxGap))
					feed.versions = append(feed.versions, version)
				}
			}
			config := Config{
				Endpoints: []Endpoint{{Call: feed.serveCall}}, From: formatCursor(1), Until: schema.FromNow,
				Parallelism: 1 + random.IntN(16), StartTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler),
			}
			var actual []kv.Version
			err := Follow(t.Context(), config, func(batch Batch) error {
				for _, line := range batch.Transactions {
					number, _ := strconv.Atoi(string(line))
					actual = append(actual, kv.Version(number))
				}
				time.Sleep(time.Duration(seed%3) * callLatency) // A slow sink lets the pages pile up.
				return nil
			})
			if err != nil || !slices.Equal(actual, feed.versions) {
				t.Fatalf("seed %d: %d of %d transactions arrived, error %v", seed, len(actual), len(feed.versions),
					err)
			}
		})
	}
}

func TestUniformlySlowEndpointGetsNoHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &modelFeed{random: rand.New(rand.NewPCG(1, 0))}
		for index := range kv.Version(200) {
			feed.versions = append(feed.versions, 1000*(1+index))
		}
		var abandonedCount atomic.Int64
		call := func(ctx context.Context, _ string, body []byte, output *bytes.Buffer) error {
			if !wait.Sleep(ctx, 2*hedgeDelay) && bytes.Contains(body, []byte("Until")) {
				abandonedCount.Add(1)
			}
			return feed.serveCall(ctx, getTransactions, body, output)
		}
		config := Config{
			Endpoints: []Endpoint{{Call: call}}, From: formatCursor(1), Until: schema.FromNow,
			Parallelism: 1, StartTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler),
		}
		err := Follow(t.Context(), config, func(Batch) error { return nil })
		if err != nil || abandonedCount.Load() > 0 {
			t.Errorf("%d calls were abandoned, error %v; expected none", abandonedCount.Load(), err)
		}
	})
}

// A page is sent only after all earlier ones, so the calls after a slow one must not wait for it.
func TestCallsContinueBehindASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const parallelism = 4
		feed := &modelFeed{random: rand.New(rand.NewPCG(1, 0))}
		for index := range kv.Version(2000) {
			feed.versions = append(feed.versions, 1000*(1+index))
		}
		var callCount, overtakingCount atomic.Int64
		call := func(ctx context.Context, _ string, body []byte, output *bytes.Buffer) error {
			if callCount.Add(1) == 50 {
				wait.Sleep(ctx, hedgeDelay/2)
				overtakingCount.Store(callCount.Load() - 50)
			}
			return feed.serveCall(ctx, getTransactions, body, output)
		}
		config := Config{
			Endpoints: []Endpoint{{Call: call}}, From: formatCursor(1), Until: schema.FromNow,
			Parallelism: parallelism, StartTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler),
		}
		err := Follow(t.Context(), config, func(Batch) error { return nil })
		if count := overtakingCount.Load(); err != nil || count < 2*parallelism {
			t.Errorf("%d calls started during a slow one, error %v; expected at least %d", count, err, 2*parallelism)
		}
	})
}
