package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/bench"
	"github.com/beacon-ledger/lamina/internal/bench/wire"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store"
)

// historyWorkload writes --history straight to the store, for later runs with --reuse-history.
const historyWorkload = "history"

const (
	rangePollInterval = time.Second
	// After maxRangeWait the load starts anyway, and the store moves ranges as they fill.
	maxRangeWait = 5 * time.Minute
)

func (o *benchOptions) ingestHistory(command *cobra.Command, client *wire.Client) error {
	config := o.config
	config.Workload = bench.Peak
	return o.target.runWithStore(command, func(ctx context.Context, backend kv.Store) error {
		waitForRanges := func(ctx context.Context) {
			waitWhileRangesMove(ctx, backend.(*store.Connection), command.ErrOrStderr())
		}
		return bench.IngestHistory(ctx, client, bench.HistoryStore{Store: backend, WaitForRanges: waitForRanges}, config, command.ErrOrStderr())
	})
}

func waitWhileRangesMove(ctx context.Context, connection *store.Connection, progress io.Writer) {
	ctx, cancel := context.WithTimeout(ctx, maxRangeWait)
	defer cancel()
	for wait.Sleep(ctx, rangePollInterval) {
		switch status, err := connection.GetStatus(ctx); {
		case err != nil:
		case status.MovingRangeCount == 0:
			return
		default:
			fmt.Fprintf(progress, "Waiting for %d of %d ranges to move\n", status.MovingRangeCount, status.RangeCount)
		}
	}
}
