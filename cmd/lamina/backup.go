package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/restore"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// backupReadOptions select a state in a backup, for the commands that need no running cluster.
type backupReadOptions struct {
	locationURL, time, source, scratchDirectory string
	concurrency                                 int
}

func (o *backupReadOptions) addLocationFlag(command *cobra.Command) {
	command.Flags().StringVar(&o.locationURL, "backup-url", "", "directory or s3://BUCKET/PREFIX that holds the backup (required)")
	requireFlags(command, "backup-url")
}

func (o *backupReadOptions) addFlags(command *cobra.Command) {
	o.addLocationFlag(command)
	flags := command.Flags()
	flags.StringVar(&o.time, "time", "latest", "the second to restore, such as 2027-01-08T14:30:00Z, or latest")
	flags.StringVar(&o.source, "source", "", "the source that `lamina backup list` shows, if several clusters share the location")
	flags.StringVar(&o.scratchDirectory, "scratch-dir", os.TempDir(), "directory for temporary files")
	flags.IntVar(&o.concurrency, "concurrency", min(runtime.GOMAXPROCS(0), 16), "number of key ranges to read at one time; each takes up to 200 MB of memory")
}

func (o *backupReadOptions) listWindows(ctx context.Context) (blob.Location, []restore.Window, error) {
	location, err := blob.Open(ctx, o.locationURL)
	if err != nil {
		return nil, nil, fmt.Errorf("--backup-url: %w", err)
	}
	windows, err := restore.ListWindows(ctx, location)
	return location, windows, err
}

func (o *backupReadOptions) getSelection() (restore.Selection, error) {
	selection := restore.Selection{Source: o.source}
	if o.concurrency < 1 {
		return selection, errors.New("--concurrency must be at least 1")
	}
	if strings.EqualFold(o.time, "latest") {
		return selection, nil
	}
	parsed, err := time.Parse(time.RFC3339, strings.ToUpper(strings.Replace(strings.TrimSpace(o.time), " ", "T", 1)))
	if err != nil || parsed.Unix() <= 0 {
		return selection, fmt.Errorf("--time expects latest, or a time with its zone such as 2027-01-08T14:30:00Z, not %q", o.time)
	}
	selection.Time = archive.GetSecond(parsed)
	return selection, nil
}

// usePlan calls use with the plan of the selected state, and then removes its temporary files.
func (o *backupReadOptions) usePlan(ctx context.Context, selection restore.Selection, use func(*restore.Plan) error) error {
	location, windows, err := o.listWindows(ctx)
	if err != nil {
		return err
	}
	point, err := restore.ChoosePoint(windows, selection)
	if err != nil {
		return fmt.Errorf("%s: %w", location, err)
	}
	scratchDirectory, err := os.MkdirTemp(o.scratchDirectory, "lamina-restore-")
	if err != nil {
		return fmt.Errorf("--scratch-dir: %w", err)
	}
	defer os.RemoveAll(scratchDirectory)
	config := restore.Config{Location: location, Scratch: blob.NewDirectory(vfs.Default, scratchDirectory), Concurrency: o.concurrency, Logger: newWarningLogger()}
	plan, err := restore.NewPlan(ctx, config, point)
	if err != nil {
		return err
	}
	return use(plan)
}

func newWarningLogger() *slog.Logger {
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
}

func newBackupCommand() *cobra.Command {
	var options backupReadOptions
	list := &cobra.Command{
		Use:   "list",
		Short: "Show the times that a backup can restore, and its on-demand backups",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return options.listBackups(command) },
	}
	options.addLocationFlag(list)
	verify := &cobra.Command{
		Use:   "verify",
		Short: "Read all that a restore would, and check its items and indexes and the on-demand backups",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return options.verifyBackup(command) },
	}
	options.addFlags(verify)
	command := &cobra.Command{Use: "backup", Short: "Inspect a backup, without a cluster"}
	command.AddCommand(list, verify)
	return command
}

func (o *backupReadOptions) listBackups(command *cobra.Command) error {
	location, windows, err := o.listWindows(command.Context())
	if err != nil {
		return err
	}
	if len(windows) == 0 {
		command.Printf("%s holds no continuous backup with a complete snapshot.\n", location)
	}
	for _, window := range windows {
		command.Printf("Restorable: %v\n", window)
	}
	return printTableBackups(command, location, "On-demand backup", backup.ReadManifest)
}

func printTableBackups(command *cobra.Command, location blob.Location, label string, read func(context.Context, blob.Location, string) (backup.Manifest, error)) error {
	ids, err := backup.ListBackupIDs(command.Context(), location)
	for _, id := range ids {
		manifest, readError := read(command.Context(), location, id)
		if err = errors.Join(err, readError); readError == nil {
			command.Printf("%s %s (%s): table %s at %v, %s items\n", label, manifest.BackupName, id, manifest.Table.Name, manifest.Time, humanize.Comma(manifest.ItemCount))
		}
	}
	return err
}

func (o *backupReadOptions) verifyBackup(command *cobra.Command) error {
	ctx := command.Context()
	selection, err := o.getSelection()
	if err != nil {
		return err
	}
	location, windows, err := o.listWindows(ctx)
	if err != nil {
		return err
	}
	tableBackupError := printTableBackups(command, location, "Verified on-demand backup", restore.VerifyTableBackup)
	if ids, _ := backup.ListBackupIDs(ctx, location); len(windows) == 0 && len(ids) > 0 && selection == (restore.Selection{}) {
		return tableBackupError // the on-demand backups have outlived the continuous one
	}
	return errors.Join(tableBackupError, o.usePlan(ctx, selection, func(plan *restore.Plan) error {
		reports, err := plan.Verify(ctx)
		if err != nil {
			return err
		}
		for _, report := range reports {
			command.Printf("Table %s: %s items, %s index entries\n", report.Name, humanize.Comma(report.ItemCount), humanize.Comma(report.EntryCount))
		}
		command.Printf("The backup restores to %v.\n", plan.Point.Time)
		return nil
	}))
}
