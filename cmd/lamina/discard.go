package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func newDiscardCommand() *cobra.Command {
	var target targetOptions
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "discard-ranges NAME...",
		Short: "Give up the data of the ranges whose replicas were all on the named store nodes",
		Long: `Give up the data of the ranges whose replicas were all on the named store nodes, and
make those ranges empty and available again. A range that still has a current replica is
never discarded. Without --yes, the command only lists the ranges.

Use it only if those nodes' disks are gone for good and no backup can be restored.
If one of them still has its disk, "lamina accept-outdated" loses less.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			return target.runWithCluster(command, func(ctx context.Context, connection *store.Connection) error {
				request := wire.DiscardRequest{NodeNames: names, IsConfirmed: isConfirmed}
				return discardRanges(ctx, command, connection, request, target.timeout)
			})
		},
	}
	target.addFlags(command)
	command.Flags().BoolVar(&isConfirmed, "yes", false, "discard the ranges; this cannot be undone")
	return command
}

func discardRanges(ctx context.Context, command *cobra.Command, connection *store.Connection, request wire.DiscardRequest, timeout time.Duration) error {
	ranges, err := changeRequest[wire.DiscardRequest, []wire.RangeStatus]{
		method: wire.DiscardRanges, request: request, isDryRun: !request.IsConfirmed,
		checkResponse: func(ranges []wire.RangeStatus) error {
			if len(ranges) == 0 {
				return fmt.Errorf("no lost range has all its replicas on %s; `lamina status` lists the ranges with no current replica", strings.Join(request.NodeNames, ", "))
			}
			return nil
		},
	}.sendToLeader(ctx, connection.Locator, timeout)
	if err != nil {
		return err
	}
	printRanges(ctx, command, connection, ranges)
	if !request.IsConfirmed {
		return errors.New("nothing was discarded; add --yes to give up the data of these ranges for good")
	}
	command.Printf("Ranges discarded: %d. Waiting until they have new replicas.\n", len(ranges))
	if err := waitForNewReplicas(ctx, command, connection, timeout); err != nil {
		return fmt.Errorf("the ranges are discarded, but this command has stopped waiting for their replicas: %w", err)
	}
	return nil
}

func waitForNewReplicas(ctx context.Context, command *cobra.Command, connection *store.Connection, timeout time.Duration) error {
	for wait.Sleep(ctx, drainPollInterval) {
		status, err := callWithTimeout(ctx, timeout, connection.GetStatus)
		if err != nil {
			return describeUnavailability(err)
		}
		if status.DiscardedRangeCount == 0 {
			command.Println("They are empty and available. Restart the API nodes, then run `lamina verify`.")
			return nil
		}
	}
	return ctx.Err()
}

func printRanges(ctx context.Context, command *cobra.Command, connection *store.Connection, ranges []wire.RangeStatus) {
	for _, lost := range newCollector(connection, nil, nil).NameRanges(ctx, ranges) {
		command.Printf("Range from key prefix %s, on %s: %s\n", cmp.Or(lost.BeginPrefix, "(first)"), strings.Join(lost.Replicas, " "), lost.Content)
	}
}
