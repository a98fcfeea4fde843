package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/status"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// pageTimeout is the status page's wait for the store, and then for the nodes.
const pageTimeout = time.Second

func newStatusCommand() *cobra.Command {
	var target targetOptions
	var output outputOptions
	var waitTime time.Duration
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of a cluster with the built-in store; the exit code is 1 unless it is healthy",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return target.runWithCluster(command, func(ctx context.Context, connection *store.Connection) error {
				collector := newCollector(connection, nil, nil)
				collector.Timeout = target.timeout
				deadline := time.Now().Add(waitTime)
				report := collector.Collect(ctx)
				for !report.IsHealthy && time.Now().Before(deadline) && wait.Sleep(ctx, wire.ReportInterval) {
					report = collector.Collect(ctx)
				}
				err := output.printResult(command, report, report.BuildView().String())
				switch {
				case report.IsUnavailable:
					return errors.Join(errors.New("the cluster is unavailable or not running"), err)
				case !report.IsHealthy:
					return errors.Join(errors.New("the cluster is not healthy"), err)
				}
				return err
			})
		},
	}
	target.addFlags(command)
	output.addFlags(command)
	command.Flags().DurationVar(&waitTime, "wait", 0, "wait up to this long for the cluster to become healthy")
	return command
}

// newCollector returns a Collector for the status page. peers reaches the API nodes
// on FoundationDB. It and local may be nil.
func newCollector(backend kv.Store, peers *rpc.Client, local *status.Reporter) *status.Collector {
	collector := &status.Collector{Store: backend, Transport: peers, Local: local, Timeout: pageTimeout}
	if connection, isBuiltIn := backend.(*store.Connection); isBuiltIn {
		collector.Transport = connection.Transport
		collector.Seeds = connection.Seeds
		collector.Checks = append(collector.Checks, checkBackups, checkClock)
	}
	return collector
}
