package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/follower"
	"github.com/beacon-ledger/lamina/internal/table/schema"

	json "github.com/go-json-experiment/json/v1"
)

// feedCrashInterval is the number of batches after which the feed's sink fails, as if its process was killed.
// It grows by one with each pass in a row that fails: a pass starts with short intervals, so on a slow network
// passes of a fixed length would never reach the present.
const feedCrashInterval int = 7

var errFeedCrash = errors.New("the feed's sink has crashed")

// readFeed follows both tables in passes, each from the cursor of the last stored batch,
// until a pass has begun after the last write.
func (r *Run) readFeed() error {
	config := follower.Config{
		TableNames: []string{r.getTableName(accountsTable), r.getTableName(paymentsTable)},
		From:       schema.FromOldest, Until: schema.FromNow, Parallelism: 4, StartTimeout: math.MaxInt64,
		Logger: slog.New(slog.DiscardHandler),
	}
	for nodeIndex := range r.nodeCount {
		call := func(ctx context.Context, _ string, request []byte, output *bytes.Buffer) error {
			return r.sendFeedCall(ctx, nodeIndex, request, output)
		}
		config.Endpoints = append(config.Endpoints,
			follower.Endpoint{Name: fmt.Sprint("node ", nodeIndex), Call: call})
	}
	for batchCount, crashInterval := 1, feedCrashInterval; ; {
		isQuiescent := r.isQuiescent.Load()
		config.Endpoints = append(config.Endpoints[1:], config.Endpoints[0])
		err := follower.Follow(r.ctx, config, func(batch follower.Batch) error {
			batchCount++
			if batchCount >= crashInterval {
				return errFeedCrash
			}
			config.From = batch.Cursor
			return r.appendFeedBatch(batch)
		})
		switch {
		case errors.Is(err, errFeedCrash):
			batchCount, crashInterval = 0, crashInterval+1
		case err != nil:
			return fmt.Errorf("follow the feed: %w", err)
		case isQuiescent:
			return nil
		case !wait.Sleep(r.ctx, r.getPollInterval()):
			return r.ctx.Err()
		default:
			crashInterval = feedCrashInterval
		}
	}
}

func (r *Run) sendFeedCall(ctx context.Context, nodeIndex int, request []byte, output *bytes.Buffer) error {
	response, err := r.transport.Send(ctx, nodeIndex, Request{Operation: "GetTransactions", Body: request})
	switch {
	case err != nil:
	case response.Status == http.StatusOK:
		output.Write(response.Body)
	case response.HasRetryAfter && response.Status != http.StatusInternalServerError:
		err = errors.New(string(response.Body))
	default:
		err = &follower.RefusalError{Cause: errors.New(string(response.Body))}
	}
	return err
}

func (r *Run) appendFeedBatch(batch follower.Batch) error {
	for _, line := range batch.Transactions {
		var body responseBody
		if err := json.Unmarshal(line, &body); err != nil {
			return err
		}
		var records []StreamRecord
		for _, record := range body.Records {
			table := accountsTable
			if strings.Contains(record.EventSourceARN, r.getTableName(paymentsTable)) {
				table = paymentsTable
			}
			records = append(records, record.convert(table))
		}
		r.feed = append(r.feed, records)
	}
	return nil
}

// checkFeed replays the feed on empty tables. Each transaction must be all changes of one write, applied
// to the state that its predecessors left, so every prefix of the feed conserves money.
func (c *checker) checkFeed() {
	if c.history.Feed == nil {
		return
	}
	appliedCounts, latestStartTime := map[Key]int{}, c.history.LoadStart
	var balance, depositSum int64
	for index, records := range c.history.Feed {
		c.Report[StreamOrder].CheckCount++
		var writers []*transaction
		for _, record := range records {
			key := record.New.Key
			appliedCounts[key]++
			versions, count := c.getChain(key), appliedCounts[key]
			if count >= len(versions) || versions[count-1].item != record.Old || versions[count].item != record.New {
				c.addViolation(StreamOrder, "feed transaction %d has %+v, which is not change %d of its item",
					index, record, count)
				return
			}
			writers = append(writers, versions[count].writer)
			if key.Table == accountsTable {
				balance += record.New.Balance - record.Old.Balance
			}
		}
		writers = slices.Compact(writers)
		if len(writers) != 1 || writers[0] == nil || len(writers[0].produced) != len(records) {
			c.addViolation(StreamOrder, "feed transaction %d is not all changes of one write: %+v", index, records)
			return
		}
		writer := writers[0]
		for _, action := range writer.Write.Actions { // The deltas of a payment sum to 0.
			if action.Key.Table == accountsTable {
				depositSum += action.Delta
			}
		}
		if balance != depositSum {
			c.addViolation(StreamOrder, "after feed transaction %d the balances sum to %d, expected %d", index,
				balance, depositSum)
			return
		}
		if writer.endTime < latestStartTime {
			c.addViolation(StreamOrder, "write %d ended at %v, but follows one that began at %v in the feed",
				writer.ID, writer.endTime, latestStartTime)
		}
		latestStartTime = max(latestStartTime, writer.startTime)
	}
	for _, key := range c.keys {
		if expected := len(c.chains[key]) - 1; appliedCounts[key] != expected {
			c.addViolation(StreamOrder, "the feed has %d of the %d changes of %v", appliedCounts[key], expected, key)
		}
	}
}
