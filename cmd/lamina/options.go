package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/beacon-ledger/lamina/internal/admin"
	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/localcluster"
	"github.com/beacon-ledger/lamina/internal/pki"
	"github.com/beacon-ledger/lamina/internal/platform/congestion"
	"github.com/beacon-ledger/lamina/internal/platform/logbuffer"
	"github.com/beacon-ledger/lamina/internal/status"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

func requireOneArgument(command *cobra.Command, arguments []string) error {
	if len(arguments) != 1 {
		return fmt.Errorf("expected 1 argument, got %d; usage: %s", len(arguments), command.UseLine())
	}
	return nil
}

// minSizeFlag rejects a size whose unit was omitted.
const minSizeFlag byteSize = 1 << 20

// byteSize is a flag value such as 512MiB.
type byteSize uint64

// String returns "0" for 0, which the help then omits as a default.
func (s *byteSize) String() string {
	if *s == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(*s))
}

func (s *byteSize) Type() string { return "size" }
func (s *byteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil {
		return fmt.Errorf("expected a size such as 512MiB: %w", err)
	}
	*s = byteSize(size)
	return nil
}

// clusterOptions tell a command how to reach the other nodes.
type clusterOptions struct {
	seeds                []string
	certificateDirectory string
	congestionControl    string
	// loop runs the connection to the store. Without one, the connection has its own.
	loop *eventloop.Loop
}

func (o *clusterOptions) addFlags(command *cobra.Command) {
	command.Flags().StringSliceVar(&o.seeds, "join", nil, "HOST:PORT of some store nodes, separated by commas")
	command.Flags().StringVar(&o.certificateDirectory, "certs-dir", "", "directory with the cluster's ca.crt and node.pem")
	command.Flags().StringVar(&o.congestionControl, "tcp-congestion-control", string(congestion.Default), "algorithm for connections between nodes on Linux; empty for the system's default")
}

func (o *clusterOptions) validateSeeds() error {
	if len(o.seeds) == 0 {
		return errors.New("--join is required; give the HOST:PORT of some store nodes")
	}
	for _, seed := range o.seeds {
		if _, _, err := net.SplitHostPort(seed); err != nil {
			return fmt.Errorf("--join expects HOST:PORT: %w", err)
		}
	}
	return nil
}

func (o *clusterOptions) loadIdentity() (*pki.Identity, error) {
	if o.certificateDirectory == "" {
		return nil, errors.New("--certs-dir is required; `lamina certs create` writes that directory")
	}
	identity, err := pki.Load(o.certificateDirectory)
	if err != nil {
		return nil, err
	}
	identity.ConfigureSocket = congestion.Algorithm(o.congestionControl).ConfigureSocket
	return identity, nil
}

func (o *clusterOptions) connect(location wire.Location) (*store.Connection, error) {
	if err := o.validateSeeds(); err != nil {
		return nil, err
	}
	identity, err := o.loadIdentity()
	if err != nil {
		return nil, err
	}
	if o.loop != nil {
		return store.ConnectOnLoop(o.loop, identity.Dial, o.seeds, location), nil
	}
	return store.Connect(identity.Dial, o.seeds, location), nil
}

// processOptions are common to the commands that run a node.
type processOptions struct {
	nodeName string
	admin    admin.Access
	logLevel slog.Level
	logsJSON bool
	log      *logbuffer.Writer
	reporter *status.Reporter
	// apiMetrics holds the API's and the table layer's metrics apart, because the status samples them every second.
	apiMetrics *prometheus.Registry
}

func (o *processOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.admin.Address, "admin-listen", "", "HOST:PORT for the status page, health, metrics and profiles (default: none)")
	flags.StringVar(&o.admin.TokenFile, "admin-token-file", "", "file with the tokens for --admin-listen, one per line; without it, loopback only")
	flags.StringVar(&o.admin.TLSCertificateFile, "admin-tls-cert", "", "PEM certificate for HTTPS on --admin-listen")
	flags.StringVar(&o.admin.TLSKeyFile, "admin-tls-key", "", "PEM private key for HTTPS on --admin-listen")
	flags.BoolVar(&o.admin.AllowsPlainHTTP, "allow-plain-http", false, "serve HTTP without TLS on addresses other than loopback; for a network that is itself encrypted")
	flags.TextVar(&o.logLevel, "log-level", slog.LevelInfo, "debug, info, warn or error")
	flags.BoolVar(&o.logsJSON, "log-json", false, "write logs as JSON lines")
}

// startProcess waits for the start gate, if there is one, and returns the node's logger.
// The caller calls stopProcess after its last use of that.
func (o *processOptions) startProcess(name string, location wire.Location) *slog.Logger {
	if os.Getenv(localcluster.StartGateVariable) != "" {
		_, _ = io.Copy(io.Discard, os.Stdin) // an error also ends the wait
	}
	o.nodeName = name
	o.reporter = status.NewReporter(name, location, describeBuild().Version)
	o.apiMetrics = prometheus.NewRegistry()
	o.log = logbuffer.NewWriter(os.Stderr)
	o.reporter.AddCheck(o.listLogProblems)
	o.apiMetrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "lamina_log_dropped_entries_total", Help: "Log entries, audit entries included, that were lost because the standard error was blocked or failed.",
	}, func() float64 {
		count, _ := o.log.GetDrops()
		return float64(count)
	}))
	options := &slog.HandlerOptions{Level: o.logLevel}
	var handler slog.Handler = slog.NewTextHandler(o.log, options)
	if o.logsJSON {
		handler = slog.NewJSONHandler(o.log, options)
	}
	return slog.New(handler).With("node", name)
}

func (o *processOptions) stopProcess() { o.log.Close() }

func (o *processOptions) listLogProblems() []health.Problem {
	count, lastTime := o.log.GetDrops()
	if time.Since(lastTime) > 10*time.Minute {
		return nil
	}
	return []health.Problem{{
		Message: fmt.Sprintf("%d log entries were lost, because the standard error was blocked or failed", count),
		Action:  "Repair the program or the disk that takes this node's log. Audit entries may be missing.",
	}}
}

// runWithAdmin serves the admin endpoints while run executes. The caller sets config's callbacks.
func (o *processOptions) runWithAdmin(config admin.Config, logger *slog.Logger, run func() error) error {
	if o.admin.Address != "" {
		o.reporter.AddCheck(o.admin.ListProblems)
		config.Access = o.admin
		config.NodeName = o.nodeName
		config.Gatherer = prometheus.Gatherers{prometheus.DefaultGatherer, o.apiMetrics}
		server, err := admin.Start(config)
		if err != nil {
			return err
		}
		scheme := "http://"
		if o.admin.UsesTLS() {
			scheme = "https://"
		}
		logger.Info("serving the status page and metrics", "url", scheme+server.Addr)
		defer server.Close()
	}
	return run()
}

// memberOptions identify a node within a cluster.
type memberOptions struct {
	processOptions
	clusterOptions
	name, advertisedAddress string
	location                wire.Location
}

func (o *memberOptions) addFlags(command *cobra.Command) {
	o.processOptions.addFlags(command.Flags())
	o.clusterOptions.addFlags(command)
	hostname, _ := os.Hostname() // without one, --name has no default
	command.Flags().StringVar(&o.name, "name", hostname, "name of this node, unique in the cluster")
	command.Flags().StringVar(&o.location.Region, "region", "", "region of this node, in a cluster that spans regions")
	command.Flags().StringVar(&o.location.Zone, "zone", "", "failure zone of this node")
	command.Flags().StringVar(&o.advertisedAddress, "advertise", "", "HOST:PORT at which other nodes reach this one (default: the listening address, or the host name if that is a wildcard)")
}

func (o *memberOptions) getAdvertisedAddress(listener net.Listener) string {
	if o.advertisedAddress != "" {
		return o.advertisedAddress
	}
	address := listener.Addr().(*net.TCPAddr)
	if hostname, err := os.Hostname(); err == nil && address.IP.IsUnspecified() {
		return net.JoinHostPort(hostname, fmt.Sprint(address.Port))
	}
	return address.String()
}
