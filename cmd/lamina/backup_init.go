package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/store"
)

func newBackupInitCommand() *cobra.Command {
	var options backupReadOptions
	command := &cobra.Command{
		Use:   "init",
		Short: "Prepare a directory for a backup; run it once, with the volume mounted, as the API nodes' user",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			location, err := options.openLocation(command.Context())
			if err != nil {
				return err
			}
			if directory := location.String(); !blob.IsS3(location) {
				if err := store.CheckOwner(directory, directory); err != nil {
					return err
				}
			}
			if err := archive.InitializeLocation(command.Context(), location); err != nil {
				return err
			}
			command.Printf("%s is ready for a backup.\n", location)
			return nil
		},
	}
	options.addLocationFlag(command)
	return command
}

// createLocalBackupDirectory prepares the default location in a data directory. It
// leaves a path that exists to `lamina backup init`, because that may be a mount point.
func createLocalBackupDirectory(ctx context.Context, dataDirectory string) error {
	path := filepath.Join(dataDirectory, localBackupDirectory)
	if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return archive.InitializeLocation(ctx, blob.NewDirectory(vfs.Default, path))
}
