package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/bench"
	"github.com/beacon-ledger/lamina/internal/bench/bulk"
	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

// bulkWorkload runs the load of --bulk with no payments.
const bulkWorkload = "bulk"

// prepareBulkLoad gives the load its own connections, as another application would have.
// The caller calls cleanUp, which drops the load's tables.
func (o *benchOptions) prepareBulkLoad(ctx context.Context) (runner *bulk.Runner, cleanUp func() error, err error) {
	client, err := wire.NewClient(o.client)
	if err != nil {
		return nil, nil, err
	}
	runner, err = bulk.NewRunner(client, fmt.Sprint(o.config.TablePrefix, "-", o.config.GeneratorIndex), o.bulkLoad)
	if err == nil {
		err = runner.Prepare(ctx)
	}
	if err != nil {
		client.Close()
		return nil, nil, err
	}
	return runner, func() error {
		defer client.Close()
		return runner.DropTables(ctx)
	}, nil
}

func (o *benchOptions) runBulkAlone(command *cobra.Command) (err error) {
	runner, cleanUp, err := o.prepareBulkLoad(command.Context())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cleanUp()) }()
	result, err := runner.Run(command.Context(), o.config.Steps[0].Duration)
	if err != nil {
		return err
	}
	return o.printReport(command.OutOrStdout(), result, result.WriteText)
}

// addBulkStep repeats the last step of config, with the load of runner beside it.
func addBulkStep(config *bench.Config, runner *bulk.Runner, output io.Writer) {
	last, delay := config.Steps[len(config.Steps)-1], config.Warmup
	for _, step := range config.Steps {
		delay += step.Duration
	}
	config.Steps = append(config.Steps, last)
	config.RunBeside = func(ctx context.Context, start time.Time) error {
		wait.Sleep(ctx, time.Until(start.Add(delay)))
		result, err := runner.Run(ctx, last.Duration)
		if err != nil {
			return err
		}
		return result.WriteText(output)
	}
}
