package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func newLeaderRegionsCommand() *cobra.Command {
	var target targetOptions
	command := &cobra.Command{
		Use:   "leader-regions [REGION...]",
		Short: "Show or set the order of the regions in which the sequencer's leader runs",
		RunE: func(command *cobra.Command, regions []string) error {
			return target.runWithCluster(command, func(ctx context.Context, connection *store.Connection) error {
				change := changeRequest[[]string, []string]{
					method: wire.SetLeaderRegions, request: regions, isDryRun: len(regions) == 0,
				}
				order, err := change.sendToLeader(ctx, connection.Locator, target.timeout)
				if err != nil {
					return err
				}
				command.Printf("Leader regions, in order of preference: %s\n", strings.Join(order, ", "))
				return nil
			})
		},
	}
	target.addFlags(command)
	return command
}
