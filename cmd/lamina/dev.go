package main

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"github.com/valyala/fasthttp/fasthttputil"

	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	devNodeName   = "dev"
	devCacheBytes = 256 << 20
)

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
	command.Flags().StringVar(&options.dataDirectory, "data-dir", "lamina-data", "directory for the data")
	return command
}

func (o *devOptions) run(ctx context.Context) error {
	logger := o.process.startProcess(devNodeName)
	return runWithDevStore(ctx, o.dataDirectory, logger, func(ctx context.Context, connection *store.Connection) error {
		return o.serve.serveAPI(ctx, &o.process, connection, nil, logger)
	})
}

// runWithDevStore runs body against a one-node store that opens no socket.
func runWithDevStore(ctx context.Context, directory string, logger *slog.Logger, body func(context.Context, *store.Connection) error) error {
	listener := fasthttputil.NewInmemoryListener()
	dial := func(context.Context, string) (net.Conn, error) { return listener.Dial() }
	node, err := store.Open(store.Config{
		Self:      wire.Node{Name: devNodeName, Zone: devNodeName, Address: devNodeName, Roles: allRoles},
		ClusterID: devNodeName, Listener: listener, Dial: dial,
		FS: vfs.Default, Directory: directory, CacheBytes: devCacheBytes,
		WallClock: time.Now, Logger: logger, Registerer: prometheus.DefaultRegisterer,
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		<-node.Stopped()
	}()
	addresses := []string{devNodeName}
	connection := store.Connect(dial, addresses, devNodeName)
	if err = connection.InitializeAndWait(ctx, addresses); err == nil {
		err = body(ctx, connection)
	}
	connection.Close()
	return errors.Join(err, node.Close())
}
