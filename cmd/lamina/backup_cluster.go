package main

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/control"
)

func newSnapshotCommand() *cobra.Command {
	var target targetOptions
	command := &cobra.Command{
		Use:   "snapshot",
		Short: "Have a running cluster start a new snapshot",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			err := target.runWithStore(command, requestSnapshot)
			if err == nil {
				command.Println("Requested a snapshot. `lamina status` shows when it is complete.")
			}
			return err
		},
	}
	target.addFlags(command)
	return command
}

func requestSnapshot(ctx context.Context, backend kv.Store) error {
	return kv.RunTransaction(ctx, backend, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		status, err := capture.ReadStatus(ctx, transaction)
		if err == nil && !status.IsRunning() {
			return errors.New("the cluster has no continuous backup; start every API node with --backup-url")
		}
		capture.RequestSnapshot(transaction)
		return err
	})
}

type restoreTableOptions struct {
	backupReadOptions
	target  targetOptions
	request control.OperatorRestore
}

func newRestoreTableCommand() *cobra.Command {
	var options restoreTableOptions
	command := &cobra.Command{
		Use:   "restore-table",
		Short: "Restore one table in a running cluster, even if it had no point-in-time recovery",
		Long: "Restore one table in a running cluster: to any time that the cluster's backup has, even if the table had\n" +
			"no point-in-time recovery, or from any on-demand backup in the location. The API nodes do the\n" +
			"work, and continue if the command is interrupted.",
		Example: "  lamina backup restore-table --table accounts --time 2027-01-08T14:30:00Z --target-table accounts-restored",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.request.Time, err = options.parseTime()
			if err != nil {
				return err
			}
			return options.target.runWithStore(command, func(ctx context.Context, backend kv.Store) error { return options.restoreTable(ctx, command, backend) })
		},
	}
	options.target.addFlags(command)
	options.addTimeFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.locationURL, "backup-url", "", "the cluster's backup location, if this machine reaches it by another URL than the API nodes")
	flags.StringVar(&options.request.SourceName, "table", "", "name that the table had at --time")
	flags.StringVar(&options.request.BackupID, "backup-id", "", `id of an on-demand backup that "lamina backup list" shows, instead of --table`)
	flags.StringVar(&options.request.TargetName, "target-table", "", "name of the table to create (required)")
	requireFlags(command, "target-table")
	command.MarkFlagsOneRequired("table", "backup-id")
	command.MarkFlagsMutuallyExclusive("table", "backup-id")
	command.MarkFlagsMutuallyExclusive("time", "backup-id")
	return command
}

func (o *restoreTableOptions) restoreTable(ctx context.Context, command *cobra.Command, backend kv.Store) error {
	status, err := capture.GetStatus(ctx, backend)
	if err != nil {
		return err
	}
	o.locationURL = cmp.Or(o.locationURL, status.Location)
	if o.locationURL == "" {
		return errors.New("the cluster has never had a continuous backup; give --backup-url to restore an on-demand backup")
	}
	return o.useLocations(ctx, func(location, scratch blob.Location) error {
		o.request.Store, o.request.Location, o.request.Scratch = backend, location, scratch
		table, err := o.request.Start(ctx)
		if err != nil {
			return err
		}
		command.PrintErrf("Restoring table %s as of %s into %s\n", table.RestoredFrom.TableName, table.RestoredFrom.Time.Format(time.RFC3339), table.Name)
		if err := o.request.WaitUntilActive(ctx, table); err != nil {
			return err
		}
		command.Printf("Table %s is active.\n", table.Name)
		return nil
	})
}
