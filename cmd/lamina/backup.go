package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// listReadLimit bounds the bytes that `lamina backup list` reads without --read-all.
const listReadLimit = 1 << 30

// backupReadOptions select a state in a backup, for the commands that need no running cluster.
type backupReadOptions struct {
	locationURL, time, source, scratchDirectory string
	concurrency                                 int
	readsAllFiles                               bool
}

func (o *backupReadOptions) addLocationFlag(command *cobra.Command) {
	command.Flags().StringVar(&o.locationURL, "backup-url", "", "directory or s3://BUCKET/PREFIX that holds the backup (required)")
	requireFlags(command, "backup-url")
}

func (o *backupReadOptions) addTimeFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.time, "time", "latest", "the second to restore, such as 2027-01-08T14:30:00Z, or latest")
	command.Flags().StringVar(&o.scratchDirectory, "scratch-dir", os.TempDir(), "directory for temporary files")
}

func (o *backupReadOptions) addFlags(command *cobra.Command) {
	o.addLocationFlag(command)
	o.addTimeFlags(command)
	flags := command.Flags()
	flags.StringVar(&o.source, "source", "", `the source that "lamina backup list" shows, if several clusters share the location`)
	flags.IntVar(&o.concurrency, "concurrency", min(runtime.GOMAXPROCS(0), 16), "number of key ranges to read at one time; each takes up to 300 MB of memory")
}

func (o *backupReadOptions) openLocation(ctx context.Context) (blob.Location, error) {
	location, err := blob.Open(ctx, o.locationURL)
	if err != nil {
		return nil, fmt.Errorf("--backup-url: %w", err)
	}
	return location, nil
}

// parseTime returns 0 for the latest.
func (o *backupReadOptions) parseTime() (archive.Second, error) {
	if strings.EqualFold(o.time, "latest") {
		return 0, nil
	}
	parsed, err := time.Parse(time.RFC3339, strings.ToUpper(strings.Replace(strings.TrimSpace(o.time), " ", "T", 1)))
	if err != nil || parsed.Unix() <= 0 {
		return 0, fmt.Errorf("--time expects latest, or a time with its zone such as 2027-01-08T14:30:00Z, not %q", o.time)
	}
	return archive.GetSecond(parsed), nil
}

func (o *backupReadOptions) getSelection() (restore.Selection, error) {
	if o.concurrency < 1 {
		return restore.Selection{}, errors.New("--concurrency must be at least 1")
	}
	second, err := o.parseTime()
	return restore.Selection{Time: second, Source: o.source}, err
}

// useLocations calls use with the backup and a directory for temporary files, which it then removes.
func (o *backupReadOptions) useLocations(ctx context.Context, use func(location, scratch blob.Location) error) error {
	location, err := o.openLocation(ctx)
	if err != nil {
		return err
	}
	scratchDirectory, err := os.MkdirTemp(o.scratchDirectory, "lamina-restore-")
	if err != nil {
		return fmt.Errorf("--scratch-dir: %w", err)
	}
	defer os.RemoveAll(scratchDirectory)
	return use(location, blob.NewDirectory(vfs.Default, scratchDirectory))
}

// usePlan calls use with the plan of the selected state.
func (o *backupReadOptions) usePlan(ctx context.Context, selection restore.Selection, use func(*restore.Plan) error) error {
	return o.useLocations(ctx, func(location, scratch blob.Location) error {
		plan, err := restore.NewPlan(ctx, restore.Config{Location: location, Scratch: scratch, Concurrency: o.concurrency, Logger: newWarningLogger()}, selection)
		if err != nil {
			return fmt.Errorf("%s: %w", location, err)
		}
		return plan.ExplainExpiry(ctx, use(plan))
	})
}

func printWarnings(command *cobra.Command, warnings []string) {
	for _, warning := range warnings {
		command.PrintErrf("Warning: %s\n", warning)
	}
}

func newWarningLogger() *slog.Logger {
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
}

func newBackupCommand() *cobra.Command {
	var options backupReadOptions
	list := &cobra.Command{
		Use:   "list",
		Short: "Show the times that a backup can restore, those that it has lost, and its on-demand backups",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return options.listBackups(command) },
	}
	options.addLocationFlag(list)
	list.Flags().BoolVar(&options.readsAllFiles, "read-all", false, "verify the checksums of every file, instead of the newest 1 GiB")
	verify := &cobra.Command{
		Use:   "verify",
		Short: "Read all that a restore would, and check its items and indexes and the on-demand backups",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return options.verifyBackup(command) },
	}
	options.addFlags(verify)
	command := &cobra.Command{Use: "backup", Short: "Prepare or inspect a backup, start a snapshot, or restore one table"}
	command.AddCommand(newBackupInitCommand(), list, verify, newSnapshotCommand(), newRestoreTableCommand(), newAdoptCommand())
	return command
}

func (o *backupReadOptions) listBackups(command *cobra.Command) error {
	location, err := o.openLocation(command.Context())
	if err != nil {
		return err
	}
	readLimit := int64(listReadLimit)
	if o.readsAllFiles {
		readLimit = math.MaxInt64
	}
	listing, err := restore.ListBackups(command.Context(), location, readLimit)
	if err != nil {
		return err
	}
	if len(listing.Windows) == 0 {
		command.Printf("%s holds no continuous backup that can be restored.\n", location)
	}
	for _, window := range listing.Windows {
		command.Printf("Restorable: %s\n", restore.DescribeWindow(window))
	}
	for _, saved := range listing.TableBackups {
		printTableBackup(command, "On-demand backup", saved)
	}
	for _, problem := range listing.Problems {
		command.Printf("Problem: %s\n", problem)
	}
	if listing.UnreadFileCount > 0 {
		command.Printf("%s files exist but were not read; --read-all verifies their checksums too.\n", humanize.Comma(int64(listing.UnreadFileCount)))
	}
	return nil
}

func printTableBackup(command *cobra.Command, label string, saved restore.TableBackup) {
	command.Printf("%s %s (%s): table %s at %v, %s items\n", label, saved.BackupName, saved.ID, saved.Table.Name, saved.Time, humanize.Comma(saved.ItemCount))
}

// verifyTableBackups reports whether the newest one is from a cluster that keeps a chain only at times.
func verifyTableBackups(command *cobra.Command, location blob.Location) (mayLackChain bool, err error) {
	ids, err := backup.ListBackupIDs(command.Context(), location)
	for _, id := range ids {
		manifest, verifyError := restore.VerifyTableBackup(command.Context(), location, id)
		if errors.Is(verifyError, archive.ErrDamaged) { // DeleteBackup removes the manifest first.
			if remainingIDs, listError := backup.ListBackupIDs(command.Context(), location); listError == nil && !slices.Contains(remainingIDs, id) {
				command.Printf("On-demand backup %s was deleted meanwhile.\n", id)
				continue
			}
		}
		err, mayLackChain = errors.Join(err, verifyError), !manifest.IsContinuous
		if verifyError == nil {
			printTableBackup(command, "Verified on-demand backup", restore.TableBackup{ID: id, Manifest: manifest})
		}
	}
	return mayLackChain, err
}

func (o *backupReadOptions) verifyBackup(command *cobra.Command) error {
	ctx := command.Context()
	selection, err := o.getSelection()
	if err != nil {
		return err
	}
	location, err := o.openLocation(ctx)
	if err != nil {
		return err
	}
	mayLackChain, tableBackupError := verifyTableBackups(command, location)
	err = o.usePlan(ctx, selection, func(plan *restore.Plan) error {
		reports, err := plan.Verify(ctx)
		printWarnings(command, plan.ListWarnings())
		if err != nil {
			return err
		}
		for _, report := range reports {
			command.Printf("Table %s: %s items, %s index entries\n", report.Name, humanize.Comma(report.ItemCount), humanize.Comma(report.EntryCount))
		}
		command.Printf("The backup restores to %v.\n", plan.Point.Time)
		listing, err := restore.ListBackups(ctx, location, 0)
		if err == nil {
			printWarnings(command, listing.Problems)
		}
		return err
	})
	if errors.Is(err, restore.ErrNoChain) && mayLackChain && selection == (restore.Selection{}) {
		command.Printf("%s holds only on-demand backups.\n", location)
		return tableBackupError
	}
	return errors.Join(tableBackupError, err)
}
