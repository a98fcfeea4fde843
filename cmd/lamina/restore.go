package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const restoreProgressInterval = 5 * time.Second

type restoreOptions struct {
	backupReadOptions
	cluster       clusterOptions
	dataDirectory string
	timeout       time.Duration
}

func newRestoreCommand() *cobra.Command {
	var options restoreOptions
	command := &cobra.Command{
		Use:   "restore",
		Short: "Create a cluster from a backup, in place of `lamina init`",
		Long: "Create a cluster from a backup, with its items, indexes, streams and tokens at one second.\n\n" +
			"Give --join with all of the new, empty store nodes, or --data-dir for a new `lamina dev`. The cluster\n" +
			"serves nothing until the restore is complete. Run the same command again to resume it, or on\n" +
			"several machines to share the work.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.run(command) },
	}
	options.addFlags(command)
	options.cluster.addFlags(command)
	command.Flags().StringVar(&options.dataDirectory, "data-dir", "", "restore into this new data directory of `lamina dev` instead of --join")
	command.Flags().DurationVar(&options.timeout, "timeout", 30*time.Second, "time to wait for the nodes")
	return command
}

func (o *restoreOptions) run(command *cobra.Command) error {
	selection, err := o.getSelection()
	if err != nil {
		return err
	}
	if (o.dataDirectory == "") == (len(o.cluster.seeds) == 0) {
		return errors.New("give either --join with the new store nodes, or --data-dir for a new `lamina dev`")
	}
	// The files are found first, so that a wrong URL or time leaves the nodes empty.
	return o.usePlan(command.Context(), selection, func(plan *restore.Plan) error {
		return o.useCluster(command, plan.ChooseFirstVersion(time.Now()), func(ctx context.Context, cluster restore.Cluster) error {
			switch started, err := restore.ReadProgress(ctx, cluster); {
			case err != nil:
				return err
			case started != nil && started.IsComplete:
				return fmt.Errorf("the cluster already holds a complete restore to %v; another restore needs empty data directories", started.Point.Time)
			case started != nil && selection.Time == 0:
				// The source may still be running, so "latest" is fixed by the process that came first.
				resumed := restore.Selection{Time: started.Point.Time, Source: selection.Source, ChainID: started.Point.Chain.ID}
				return o.usePlan(ctx, resumed, func(plan *restore.Plan) error { return runRestore(ctx, command, cluster, plan) })
			default:
				return runRestore(ctx, command, cluster, plan)
			}
		})
	})
}

// useCluster creates the cluster above firstVersion, unless it exists.
func (o *restoreOptions) useCluster(command *cobra.Command, firstVersion kv.Version, use func(context.Context, restore.Cluster) error) error {
	if o.dataDirectory != "" {
		if err := store.CheckDirectoryOwner(o.dataDirectory); err != nil {
			return err
		}
		local := devStore{directory: o.dataDirectory, logger: newWarningLogger(), firstVersion: firstVersion}
		return local.run(command.Context(), func(ctx context.Context, backend kv.Store) error {
			return use(ctx, backend.(*store.Connection))
		})
	}
	connection, err := o.cluster.connect(wire.Location{})
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(command.Context(), o.timeout)
	defer cancel()
	if err := connection.InitializeAndWait(ctx, o.cluster.seeds, firstVersion); err != nil {
		return err
	}
	return use(command.Context(), connection)
}

func runRestore(ctx context.Context, command *cobra.Command, cluster restore.Cluster, plan *restore.Plan) error {
	printing := rate.Sometimes{Interval: restoreProgressInterval}
	progress, err := plan.Restore(ctx, cluster, func(progress *restore.Progress) {
		printing.Do(func() {
			command.PrintErrf("Restoring to %v: %d of %d parts\n", plan.Point.Time, progress.FinishedPartCount, progress.PartCount)
		})
	})
	printWarnings(command, plan.ListWarnings())
	if err != nil {
		return err
	}
	command.Printf("Restored %s rows (%s) as of %v.\n", humanize.Comma(progress.RowCount), humanize.IBytes(uint64(progress.ByteCount)), plan.Point.Time)
	command.Printf("Retries with the source's tokens are recognized until at least %s.\n", progress.TokenDeadline.Format(time.RFC3339))
	return nil
}
