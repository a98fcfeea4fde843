package follower

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// An operator continues from the position in the error, so an earlier one would repeat transactions.
func TestRefusalIsAboutTheLastDeliveredCursor(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			feed := &modelFeed{random: rand.New(rand.NewPCG(seed, 0)), versions: []kv.Version{10, 20, 30}}
			refusalTime := time.Now().Add(pollInterval + time.Duration(seed)*callLatency/4)
			call := func(ctx context.Context, operation string, body []byte, output *bytes.Buffer) error {
				if time.Now().Before(refusalTime) {
					return feed.serveCall(ctx, operation, body, output)
				}
				var request schema.GetTransactionsRequest
				if err := json.Unmarshal(body, &request); err != nil {
					return err
				}
				return RefusalErrorf("refused %s", request.From)
			}
			config := Config{
				Endpoints: []Endpoint{{Call: call}}, From: formatCursor(1),
				Parallelism: 4, StartTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler),
			}
			var cursor string
			err := Follow(t.Context(), config, func(batch Batch) error {
				cursor = batch.Cursor
				return nil
			})
			if err == nil || !strings.Contains(err.Error(), "refused "+cursor) {
				t.Errorf("seed %d: the error is %v, expected one about the cursor %s", seed, err, cursor)
			}
		})
	}
}
