// Package follower is the client of GetTransactions. It reads consecutive intervals of the commit
// order in parallel from several API nodes, and hands their transactions to a sink in order.
//
// It keeps no durable state. A sink that stores Batch.Cursor atomically with the batch, and
// starts from that cursor again, gets each transaction exactly once.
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

// Config describes one feed.
type Config struct {
	Endpoints  []Endpoint
	TableNames []string
	// From is as in schema.GetTransactionsRequest.
	From string
	// Until is a sequence number, schema.FromNow, or empty for no end.
	Until string
	// Parallelism bounds the concurrent calls. At most five times as many pages are in memory.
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
}

// Follow calls sink with one batch after another, until config.Until or an error. The first batch is empty.
func Follow(ctx context.Context, config Config, sink func(Batch) error) error {
	until, hasUntil := stream.ParseSequenceNumber(config.Until)
	if !hasUntil && config.Until != "" && config.Until != schema.FromNow {
		return fmt.Errorf("the end %q is neither %q nor a sequence number of 31 digits", config.Until, schema.FromNow)
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := newEndpointPool(config, &tasks)

	startContext, cancelStart := context.WithTimeout(ctx, config.StartTimeout)
	defer cancelStart()
	first, err := nodes.fetchPage(startContext, config.From, "", false)
	if err != nil {
		return err
	}
	if first.cursor.IsPartial {
		return fmt.Errorf("the cursor %s is inside a transaction", first.cursor)
	}
	plan := newScheduler(nodes, &tasks, config.Parallelism, first)
	if config.Until == schema.FromNow {
		plan.until = &first.latest
	} else if hasUntil {
		plan.until = &until
	}
	pages, planError := make(chan *page), make(chan error, 1)
	tasks.Go(func() { planError <- plan.sendPages(ctx, pages) })

	var joiner transactionJoiner
	for next := first; ; {
		if batch, isWhole := joiner.addPage(next); isWhole {
			if err := sink(batch); err != nil {
				return err
			}
		}
		nodes.releasePage(next)
		select {
		case next = <-pages:
		case err := <-planError:
			return err
		}
	}
}
