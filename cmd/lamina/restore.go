package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/beacon-ledger/lamina/internal/backup/restore"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store"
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
	var firstVersion kv.Version
	err = o.usePlan(command.Context(), selection, func(plan *restore.Plan) error {
		firstVersion = restore.ChooseFirstVersion(plan.Point, time.Now())
		return nil
	})
	if err != nil {
		return err
	}
	if o.dataDirectory != "" {
		local := devStore{directory: o.dataDirectory, logger: newWarningLogger(), firstVersion: firstVersion}
		return local.run(command.Context(), func(ctx context.Context, backend kv.Store) error {
			return o.restoreInto(ctx, command, backend.(*store.Connection), selection)
		})
	}
	connection, err := o.cluster.connect("")
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(command.Context(), o.timeout)
	defer cancel()
	if err := connection.InitializeAndWait(ctx, o.cluster.seeds, firstVersion); err != nil {
		return err
	}
	return o.restoreInto(command.Context(), command, connection, selection)
}

func (o *restoreOptions) restoreInto(ctx context.Context, command *cobra.Command, cluster restore.Cluster, selection restore.Selection) error {
	// The source may still be running, so "latest" is fixed by the process that came first.
	if started, err := restore.ReadProgress(ctx, cluster); err != nil {
		return err
	} else if started != nil && started.IsComplete {
		return fmt.Errorf("the cluster already holds a complete restore to %v; another restore needs empty data directories", started.Point.Time)
	} else if started != nil && selection.Time == 0 {
		selection = restore.Selection{Time: started.Point.Time, Source: started.Point.Chain.Source}
	}
	return o.usePlan(ctx, selection, func(plan *restore.Plan) error {
		printing := rate.Sometimes{Interval: restoreProgressInterval}
		progress, err := plan.Restore(ctx, cluster, func(progress *restore.Progress) {
			printing.Do(func() {
				command.PrintErrf("Restoring to %v: %d of %d parts\n", plan.Point.Time, progress.FinishedPartCount, progress.PartCount)
			})
		})
		if err != nil {
			return err
		}
		command.Printf("Restored %s rows (%s) as of %v.\n", humanize.Comma(progress.RowCount), humanize.IBytes(uint64(progress.ByteCount)), plan.Point.Time)
		command.Printf("Retries with the source's tokens are recognized until at least %s.\n", progress.TokenDeadline.Format(time.RFC3339))
		return nil
	})
}
