package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const drainPollInterval = time.Second

func newDrainCommand() *cobra.Command {
	var target targetOptions
	var skipsWait bool
	command := &cobra.Command{
		Use:   "drain NAME...",
		Short: "Move all data and roles off store nodes, up or down, and remove them from the cluster",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			return target.runWithCluster(command, func(ctx context.Context, connection *store.Connection) error {
				for _, name := range names {
					if err := startDrain(ctx, connection, name, target.timeout); err != nil {
						return fmt.Errorf("%s: %w", name, err)
					}
					command.Printf("Draining %s. The drain continues if this command ends.\n", name)
				}
				for i := 0; i < len(names) && !skipsWait; i++ {
					if err := waitForRemoval(ctx, command, connection, names[i], target.timeout); err != nil {
						return fmt.Errorf("the drain continues, but this command has stopped waiting for it: %w", err)
					}
				}
				return nil
			})
		},
	}
	target.addFlags(command)
	command.Flags().BoolVar(&skipsWait, "no-wait", false, "return once the drain has started")
	return command
}

func startDrain(ctx context.Context, connection *store.Connection, name string, timeout time.Duration) error {
	_, err := changeRequest[string, struct{}]{method: wire.Drain, request: name}.sendToLeader(ctx, connection.Locator, timeout)
	return err
}

func waitForRemoval(ctx context.Context, command *cobra.Command, connection *store.Connection, name string, timeout time.Duration) error {
	for printedCount := -1; wait.Sleep(ctx, drainPollInterval); {
		status, err := callWithTimeout(ctx, timeout, connection.GetStatus)
		if err != nil {
			return describeUnavailability(err)
		}
		index := slices.IndexFunc(status.Nodes, func(node wire.NodeStatus) bool { return node.Name == name })
		if index < 0 {
			command.Printf("%s has left the cluster. Stop it and delete its data directory.\n", name)
			return nil
		}
		if count := status.Nodes[index].ReplicaCount; count != printedCount {
			command.Printf("Replicas left: %d\n", count)
			printedCount = count
		}
	}
	return ctx.Err()
}
