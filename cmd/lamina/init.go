package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func newInitCommand() *cobra.Command {
	var options clusterOptions
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a cluster from the empty store nodes listed in --join",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			connection, err := options.connect(wire.Location{})
			if err != nil {
				return err
			}
			defer connection.Close()
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			if err := store.Initialize(ctx, connection.Transport, options.seeds); err != nil {
				return err
			}
			if _, err := connection.GetReadVersion(ctx); err != nil {
				return err
			}
			if len(options.seeds) == 1 {
				command.Println("Created a cluster without replication. It keeps one copy of the data, even if more nodes join.")
			} else {
				command.Printf("Created a cluster of %d store nodes.\n", len(options.seeds))
			}
			regions, err := locator.CallLeader(ctx, connection.Locator, wire.SetRegions, wire.RegionsRequest{})
			if err == nil && len(regions) > 0 { // the cluster exists in any case
				command.Println(describeRegions(regions))
			}
			return nil
		},
	}
	options.addFlags(command)
	command.Flags().DurationVar(&timeout, "timeout", 30*time.Second, "time to wait for the nodes")
	return command
}
