package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/localcluster"
	"github.com/beacon-ledger/lamina/internal/pki"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// targetOptions select the store of an operator's command: a cluster, FoundationDB,
// or the data directory of `lamina cluster` or `lamina dev`.
type targetOptions struct {
	cluster       clusterOptions
	backend       backendOptions
	dataDirectory string
	timeout       time.Duration
	// opensStoppedStore lets the command open the directory of a stopped `lamina dev`.
	opensStoppedStore bool
}

// addFlags adds the flags that select a built-in store.
func (o *targetOptions) addFlags(command *cobra.Command) {
	o.cluster.addFlags(command)
	command.Flags().StringVar(&o.dataDirectory, "data-dir", "", `data directory of "lamina dev" or "lamina cluster", instead of --join (default "`+defaultDevDirectory+`")`)
	command.Flags().DurationVar(&o.timeout, "timeout", 5*time.Second, "time to wait for the store to answer")
}

// runWithStore runs body once the store has answered, unless a restore is still filling it.
func (o *targetOptions) runWithStore(command *cobra.Command, body func(context.Context, kv.Store) error) error {
	return o.openTarget(command, func(ctx context.Context, target kv.Store) error {
		if _, err := callWithTimeout(ctx, o.timeout, target.GetReadVersion); err != nil {
			// err is only a timeout. A call to the leader has the cause, such as another protocol version.
			if connection, isBuiltIn := target.(*store.Connection); isBuiltIn {
				_, cause := callWithTimeout(ctx, locator.RetryInterval, connection.GetStatus)
				err = cmp.Or(cause, err)
			}
			return describeUnavailability(err)
		}
		checkContext, cancel := context.WithTimeout(ctx, o.timeout)
		defer cancel()
		switch err := cmp.Or(catalog.CheckFormat(checkContext, target), restore.CheckComplete(checkContext, target)); {
		case errors.Is(err, catalog.ErrNewerFormat) || errors.Is(err, restore.ErrIncomplete):
			return err
		case err != nil:
			return describeUnavailability(err)
		}
		return body(ctx, target)
	})
}

// runWithCluster is for the commands that have no --fdb-cluster-file.
func (o *targetOptions) runWithCluster(command *cobra.Command, body func(context.Context, *store.Connection) error) error {
	return o.openTarget(command, func(ctx context.Context, target kv.Store) error { return body(ctx, target.(*store.Connection)) })
}

func (o *targetOptions) openTarget(command *cobra.Command, body func(context.Context, kv.Store) error) error {
	logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelError}))
	cluster := o.cluster
	if len(cluster.seeds) == 0 && o.backend.foundationDBClusterFile == "" && (o.dataDirectory != "" || cluster.certificateDirectory == "") {
		directory := cmp.Or(o.dataDirectory, defaultDevDirectory)
		nodes, err := localcluster.ReadStoreNodes(directory)
		if err != nil {
			return err
		}
		if len(nodes) == 0 {
			return o.openDevDirectory(command.Context(), directory, logger, body)
		}
		return openClusterDirectory(command.Context(), directory, nodes, body)
	} else if o.dataDirectory != "" {
		return errors.New("--data-dir, --join and --fdb-cluster-file each select a store; set one of them, as a flag or a LAMINA_ variable")
	}
	target, closeTarget, err := o.backend.openStore(&cluster, wire.Location{}, false, logger)
	if err != nil {
		return err
	}
	defer closeTarget()
	return body(command.Context(), target)
}

func openClusterDirectory(ctx context.Context, directory string, nodes []localcluster.Node, body func(context.Context, kv.Store) error) error {
	identity, err := pki.Load(localcluster.GetCertificateDirectory(directory))
	if err != nil {
		return err
	}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		if err := localcluster.CheckRunning(directory, nodes); err != nil {
			return nil, err
		}
		return identity.Dial(ctx, address)
	}
	connection := store.Connect(dial, localcluster.ListAddresses(nodes), wire.Location{})
	defer connection.Close()
	return body(ctx, connection)
}

func (o *targetOptions) openDevDirectory(ctx context.Context, directory string, logger *slog.Logger, body func(context.Context, kv.Store) error) error {
	switch owner, err := store.ReadIdentity(vfs.Default, directory); {
	case errors.Is(err, os.ErrNotExist):
		return fmt.Errorf("%s is not a data directory; pass the --data-dir of `lamina dev` or `lamina cluster`, or --join and --certs-dir", directory)
	case err != nil:
		return err
	case owner.ClusterID != devNodeName:
		return fmt.Errorf("%s holds only node %q of a cluster; pass the --data-dir of `lamina cluster`, or --join and --certs-dir", directory, owner.Name)
	}
	lock, lockErr := store.LockDirectory(vfs.Default, directory)
	if lockErr != nil {
		connection, err := connectToDev(directory)
		if err != nil {
			return errors.Join(lockErr, err)
		}
		defer connection.Close()
		return body(ctx, connection)
	}
	if err := lock.Close(); err != nil {
		return err
	}
	if !o.opensStoppedStore {
		return fmt.Errorf("the store in %s is not running; start it with `lamina dev --data-dir %[1]s`, or check its data with `lamina verify`", directory)
	}
	if err := store.CheckDirectoryOwner(directory); err != nil {
		return err
	}
	return devStore{directory: directory, logger: logger}.run(ctx, body)
}

func callWithTimeout[Result any](ctx context.Context, timeout time.Duration, call func(context.Context) (Result, error)) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return call(ctx)
}

func describeUnavailability(err error) error {
	return fmt.Errorf("the cluster is unavailable or not running: %w", err)
}

// outputOptions choose between text and JSON.
type outputOptions struct{ printsJSON bool }

func (o *outputOptions) addFlags(command *cobra.Command) {
	command.Flags().BoolVar(&o.printsJSON, "json", false, "print JSON instead of text")
}

func (o *outputOptions) printResult(command *cobra.Command, result any, text string) error {
	if o.printsJSON {
		return json.NewEncoder(command.OutOrStdout()).Encode(result)
	}
	_, err := io.WriteString(command.OutOrStdout(), text)
	return err
}
