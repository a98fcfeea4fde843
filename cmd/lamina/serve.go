package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/pflag"

	"github.com/beacon-ledger/lamina/internal/api"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/maintenance"
)

// methodForward carries a write to the API node that groups its hot item.
const methodForward rpc.Method = 128

// peerEndpoint connects an API node to the other API nodes.
type peerEndpoint struct {
	address string
	server  *rpc.Server
	client  *rpc.Client
}

// serveOptions configure the DynamoDB endpoint of `lamina api` and `lamina dev`.
type serveOptions struct {
	listenAddress string
	service       table.Config
	server        api.Config
}

func (o *serveOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.listenAddress, "listen", "127.0.0.1:8000", "HOST:PORT for clients")
	flags.StringVar(&o.server.CredentialsFile, "credentials-file", "", "access keys and their rights; without it, any key is accepted, on loopback only")
	flags.StringVar(&o.server.TLSCertificateFile, "tls-cert", "", "PEM certificate for HTTPS")
	flags.StringVar(&o.server.TLSKeyFile, "tls-key", "", "PEM private key for HTTPS")
	flags.DurationVar(&o.service.StreamRetention, "stream-retention", maintenance.DefaultStreamRetention, "time for which stream records are kept")
	flags.DurationVar(&o.service.ShardMaxAge, "shard-max-age", maintenance.DefaultShardMaxAge, "age at which a stream shard rolls over")
}

// serveAPI serves clients until ctx ends and their calls have drained. peers may be nil.
func (o *serveOptions) serveAPI(ctx context.Context, process *processOptions, store kv.Store, peers *peerEndpoint, logger *slog.Logger) error {
	if o.service.StreamRetention <= 0 || o.service.ShardMaxAge <= 0 {
		return errors.New("--stream-retention and --shard-max-age must be positive durations, such as 24h")
	}
	serviceConfig := o.service
	serviceConfig.Store, serviceConfig.DecodeWrite = store, protocol.NewWriteDecoder()
	serviceConfig.Logger, serviceConfig.Registerer = logger, prometheus.DefaultRegisterer
	if peers != nil {
		serviceConfig.PeerAddress = peers.address
		serviceConfig.Forward = func(ctx context.Context, address string, message []byte) ([]byte, error) {
			return peers.client.Call(ctx, address, methodForward, message)
		}
	}
	service := table.NewService(serviceConfig)
	if peers != nil {
		peers.server.HandleBlocking(methodForward, service.HandleForward)
	}

	listener, err := net.Listen("tcp", o.listenAddress)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	config := o.server
	config.Handler, config.Logger, config.Registerer = protocol.NewHandler(service), logger, prometheus.DefaultRegisterer
	config.CheckReady = func(ctx context.Context) error {
		_, err := store.GetReadVersion(ctx)
		return err
	}
	server, err := api.NewServer(listener, config)
	if err != nil {
		return errors.Join(err, listener.Close())
	}

	// The service outlives ctx, because draining calls still need it.
	serviceContext, stopService := context.WithCancel(context.Background())
	var background sync.WaitGroup
	defer background.Wait()
	defer stopService()
	background.Go(func() { service.Run(serviceContext) })
	return process.runWithAdmin(config.CheckReady, func() error {
		logger.Info("serving the DynamoDB protocol", "address", listener.Addr().String())
		return server.Serve(ctx)
	})
}
