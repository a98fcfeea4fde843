package main

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const defaultDevDirectory = "lamina-data"

type devOptions struct {
	process       processOptions
	serve         serveOptions
	dataDirectory string
}

func newDevCommand() *cobra.Command {
	var options devOptions
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run the API and a durable store with one copy in one process",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return options.run(command.Context()) },
	}
	options.process.addFlags(command.Flags())
	options.serve.addFlags(command.Flags())
	command.Flags().StringVar(&options.dataDirectory, "data-dir", defaultDevDirectory, "directory for the data, and without --backup-url for on-demand backups too")
	return command
}

func (o *devOptions) run(ctx context.Context) error {
	if err := o.serve.validate(&o.process); err != nil {
		return err
	}
	hasBackupURL := o.serve.backup.locationURL != ""
	o.serve.backup.setLocalDefault(o.dataDirectory)
	logger := o.process.startProcess(devNodeName, wire.Location{Zone: devNodeName})
	defer o.process.stopProcess()
	defer o.serve.closeLoops()
	if err := o.serve.startLoops(eventloop.New); err != nil {
		return err
	}
	local := devStore{directory: o.dataDirectory, logger: logger, registerer: prometheus.DefaultRegisterer, reporter: o.process.reporter}
	return local.run(ctx, func(ctx context.Context, backend kv.Store) error {
		clusterID, err := resolveDevClusterID(ctx, backend, o.dataDirectory, hasBackupURL)
		if err == nil && !hasBackupURL {
			err = createLocalBackupDirectory(ctx, o.dataDirectory)
		}
		if err != nil {
			return err
		}
		o.serve.backup.clusterID = clusterID
		return o.serve.serveAPI(ctx, &o.process, backend, nil, logger)
	})
}
