// Package follower is the client of GetTransactions. It reads consecutive intervals of the commit
// order in parallel from several API nodes, and hands their transactions to a sink in order.
//
// It keeps no durable state. A sink that stores Batch.Cursor atomically with the batch, and
// starts from that cursor again, gets each transaction exactly once. Deliver drives such a Sink.
package follower

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

// DefaultParallelism is for a feed of the peak, with room to catch up.
const DefaultParallelism int = 128

// Config describes one feed.
type Config struct {
	Endpoints  []Endpoint
	TableNames []string
	// From is as in schema.GetTransactionsRequest.
	From string
	// ReplacedCursor makes Deliver start at From if the sink has saved exactly this cursor.
	ReplacedCursor string
	// Until is a sequence number, schema.FromNow, or empty for no end.
	Until string
	// Parallelism bounds the concurrent calls, whose number adapts. Five times as many pages, and one batch, can be in memory.
	Parallelism int
	// StartTimeout bounds the retries of the first call. Later calls are retried without limit.
	StartTimeout time.Duration
	Logger       *slog.Logger
}

// Batch is consecutive whole transactions. It has none if only the cursor has advanced.
type Batch struct {
	// Transactions holds JSON objects without line breaks. They are valid until the sink returns.
	Transactions [][]byte
	// Cursor follows Transactions.
	Cursor string
	// Lag is at least the age of the first transaction, or 0 if there is none.
	Lag time.Duration
	// Concurrency is the present limit on the calls. CallLatencies has the time of each page, retries included.
	Concurrency   int
	CallLatencies []time.Duration
}

// Follow calls sink with one batch after another, until config.Until or an error. The first batch is empty.
func Follow(ctx context.Context, config Config, sink func(Batch) error) error {
	client := NewClient(config)
	defer client.Close()
	startContext, cancel := context.WithTimeout(ctx, config.StartTimeout)
	defer cancel()
	first, err := client.resolveStart(startContext, config.From)
	if err != nil {
		return err
	}
	until, err := resolveEnd(config.Until, first)
	if err != nil {
		return err
	}
	return client.followFrom(ctx, first, until, config.Parallelism, sink)
}

// resolveStart returns a page without transactions, whose cursor is at from.
func (c *Client) resolveStart(ctx context.Context, from string) (*page, error) {
	first, err := c.fetchPage(ctx, from, "", 0)
	if err == nil && first.cursor.IsPartial {
		return nil, RefusalErrorf("the cursor %s is inside a transaction", first.cursor)
	}
	return first, err
}

// resolveEnd returns the position of a Config.Until, or nil for no end.
func resolveEnd(until string, first *page) (*stream.Position, error) {
	position, isSequenceNumber := stream.ParseSequenceNumber(until)
	switch {
	case isSequenceNumber:
		return &position, nil
	case until == schema.FromNow:
		return &first.latest, nil
	case until == "":
		return nil, nil
	}
	return nil, fmt.Errorf("the end %q is neither %q nor a sequence number of 31 digits", until, schema.FromNow)
}

func (c *Client) followFrom(
	ctx context.Context, first *page, until *stream.Position, parallelism int, sink func(Batch) error,
) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	plan := newScheduler(c, &tasks, parallelism, first)
	plan.until = until
	pages, planError := make(chan []*page), make(chan error, 1)
	tasks.Go(func() { planError <- plan.sendPages(ctx, pages) })

	var joiner transactionJoiner
	for next := []*page{first}; ; {
		if batch := joiner.addPages(next); batch.Cursor != "" {
			if err := sink(batch); err != nil {
				return err
			}
		}
		for _, used := range next {
			c.releasePage(used)
		}
		select {
		case next = <-pages:
		case err := <-planError:
			return err
		}
	}
}
