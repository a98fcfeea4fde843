package main

import (
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/localcluster"
)

func newClusterCommand() *cobra.Command {
	var options localcluster.Options
	var backupURL string
	command := &cobra.Command{
		Use:   "cluster",
		Short: "Run a replicated cluster on this machine, with a process per node",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Executable, err = os.Executable()
			if err != nil {
				return err
			}
			options.Directory, err = filepath.Abs(options.Directory)
			if err != nil {
				return err
			}
			if err := addSharedCacheSize(&options); err != nil {
				return err
			}
			options.APIArguments = append(getBackupArguments(options.Directory, backupURL, options.APIArguments), options.APIArguments...)
			if backupURL == "" {
				options.PrepareDirectory = func() error { return createLocalBackupDirectory(command.Context(), options.Directory) }
			}
			return localcluster.Run(command.Context(), options, slog.New(slog.NewTextHandler(os.Stderr, nil)))
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.APINodeCount, "api-nodes", 3, "number of API nodes")
	flags.IntVar(&options.StoreNodeCount, "store-nodes", 6, "number of store nodes")
	flags.IntVar(&options.RegionCount, "regions", 0, "number of regions, 1 or 3 (default: that of the last run, or 1)")
	flags.IntSliceVar(&options.ReplicaCounts, "replicas", nil, "replicas in each of three regions, such as 2,2,2, or 2,2,0 with a witness (default: those of the last run, or 1,1,1)")
	flags.IntVar(&options.BasePort, "base-port", 8000, "API node i listens on 127.0.0.1 at this port plus i")
	flags.StringVar(&options.Directory, "data-dir", "", "directory for data, logs, certificates and nodes.json (required)")
	flags.StringVar(&backupURL, "backup-url", "", "directory or s3://BUCKET/PREFIX for a continuous backup (default: a directory in --data-dir, used once a table asks for it)")
	flags.StringArrayVar(&options.APIArguments, "api-arg", nil, "extra argument for each API node; repeatable")
	flags.StringArrayVar(&options.StoreArguments, "store-arg", nil, "extra argument for each store node; repeatable")
	requireFlags(command, "data-dir")
	return command
}
