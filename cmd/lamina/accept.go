package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func newAcceptCommand() *cobra.Command {
	var target targetOptions
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "accept-outdated NAME",
		Short: "Restore the ranges that have no current replica from the outdated one on a store node",
		Long: `Restore the ranges that have no current replica from the outdated one on the named store
node. The writes that it has missed are lost, and the other replicas are replaced by copies
of it. Without --yes, the command only lists the ranges.

Use it only if the other replicas' disks are gone for good and no backup can be restored.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			return target.runWithCluster(command, func(ctx context.Context, connection *store.Connection) error {
				request := wire.AcceptRequest{NodeName: names[0], IsConfirmed: isConfirmed}
				return acceptOutdated(ctx, command, connection, request, target.timeout)
			})
		},
	}
	target.addFlags(command)
	command.Flags().BoolVar(&isConfirmed, "yes", false, "give up the missed writes; this cannot be undone")
	return command
}

func acceptOutdated(ctx context.Context, command *cobra.Command, connection *store.Connection, request wire.AcceptRequest, timeout time.Duration) error {
	response, err := changeRequest[wire.AcceptRequest, wire.AcceptResponse]{
		method: wire.AcceptOutdated, request: request, isDryRun: !request.IsConfirmed,
		checkResponse: func(response wire.AcceptResponse) error {
			if len(response.Ranges) == 0 {
				return fmt.Errorf("no lost range has a replica on %s; `lamina status` lists the ranges with no current replica", request.NodeName)
			}
			return nil
		},
	}.sendToLeader(ctx, connection.Locator, timeout)
	if err != nil {
		return err
	}
	printRanges(ctx, command, connection, response.Ranges)
	if response.HasMissingKeys {
		command.Printf("%s has not finished a full copy of these ranges. It may lack rows and writes of any age.\n", request.NodeName)
	} else {
		command.Printf("%s lacks their writes of up to the last %v.\n", request.NodeName, response.MaxAge.Truncate(time.Second)+time.Second)
	}
	if !request.IsConfirmed {
		return errors.New("nothing was changed; add --yes to give up those writes for good")
	}
	command.Printf("Ranges accepted: %d. Once `lamina status` shows them as available, restart the API nodes, then run `lamina verify`.\n", len(response.Ranges))
	return nil
}
