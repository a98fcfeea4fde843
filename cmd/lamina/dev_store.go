package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp/fasthttputil"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/localcluster"
	"github.com/beacon-ledger/lamina/internal/pki"
	"github.com/beacon-ledger/lamina/internal/platform/durable"
	"github.com/beacon-ledger/lamina/internal/status"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	devNodeName   = "dev"
	devCacheBytes = 256 << 20
	// devAddressFile holds the address at which operators' commands reach a running `lamina dev`.
	devAddressFile = "address"
	// replayCheckInterval is the longest time between checks that the replay can still finish.
	replayCheckInterval = 3 * time.Second
)

// devStore is a one-node store whose roles and client communicate in memory.
type devStore struct {
	directory  string
	logger     *slog.Logger
	registerer prometheus.Registerer
	// reporter, if set, opens a loopback port, with mutual TLS, for connectToDev.
	reporter *status.Reporter
	// firstVersion is 0 unless a new store is created for a restore.
	firstVersion kv.Version
}

// run opens the store, runs body, and closes the store.
func (s devStore) run(ctx context.Context, body func(context.Context, kv.Store) error) (err error) {
	if nodes, _ := localcluster.ReadStoreNodes(s.directory); len(nodes) > 0 {
		return fmt.Errorf("%s is the data directory of `lamina cluster`; choose another --data-dir", s.directory)
	}
	listener := fasthttputil.NewInmemoryListener()
	dial := func(context.Context, string) (net.Conn, error) { return listener.Dial() }
	node, err := store.Open(store.Config{
		Self:      wire.Node{Name: devNodeName, Zone: devNodeName, Address: devNodeName, Roles: allRoles},
		ClusterID: devNodeName, Listener: listener, Dial: dial,
		FS: vfs.Default, Directory: s.directory, CacheBytes: devCacheBytes,
		WallClock: time.Now, Logger: s.logger, Registerer: s.registerer,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.Close()) }()
	if s.reporter != nil {
		s.reporter.Serve(node.GetServer())
		operatorListener, err := listenForOperators(s.directory)
		if err != nil {
			return err
		}
		defer operatorListener.Close()
		go forwardConnections(operatorListener, listener)
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		<-node.Stopped()
	}()
	addresses := []string{devNodeName}
	connection := store.Connect(dial, addresses, wire.Location{Zone: devNodeName})
	defer connection.Close()
	if err := checkSequencerState(ctx, connection); err != nil {
		return err
	}
	if err := connection.InitializeAndWait(ctx, addresses, s.firstVersion); err != nil {
		return err
	}
	if err := waitForReplay(ctx, connection); err != nil {
		return err
	}
	return body(ctx, connection)
}

// checkSequencerState returns an error if the node has files of a store, but no readable state of its only voter.
func checkSequencerState(ctx context.Context, connection *store.Connection) error {
	description, err := wire.DescribeNode.Call(ctx, connection.Transport, devNodeName, struct{}{})
	if err == nil && description.IsInitialized && len(description.Sequencers) == 0 {
		return errors.New("the store's sequencer directory is missing or damaged, and it has no other copy; restore a backup, or a copy of the whole --data-dir")
	}
	return err
}

// waitForReplay returns once the only replica answers a read. It refuses reads as
// overloaded until its database is open, and then replays the commit log.
func waitForReplay(ctx context.Context, connection *store.Connection) error {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, replayCheckInterval)
		err := kv.RunTransaction(attemptContext, connection, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			_, err := transaction.Get(attemptContext, []byte{0})
			return err
		})
		cancel()
		if (!errors.Is(err, kv.ErrOverloaded) && !errors.Is(err, kv.ErrUnavailable)) || !wait.Sleep(ctx, locator.RetryInterval) {
			return err
		}
		if report, err := callWithTimeout(ctx, replayCheckInterval, connection.GetStatus); err == nil && len(report.Nodes) == 1 && report.Nodes[0].NeedsReset {
			return errors.New("the store's files are damaged or outdated, and it has no other replica; restore a backup, or a copy of the whole --data-dir")
		}
	}
}

func listenForOperators(directory string) (net.Listener, error) {
	identity, err := pki.CreateOrRenew(localcluster.GetCertificateDirectory(directory))
	if err != nil {
		return nil, err
	}
	listener, err := identity.Listen("127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	if err := durable.WritePrivateFile(filepath.Join(directory, devAddressFile), []byte(listener.Addr().String())); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// forwardConnections connects each client of source to destination, until either is closed.
func forwardConnections(source net.Listener, destination *fasthttputil.InmemoryListener) {
	copyAndClose := func(writer, reader net.Conn) {
		defer writer.Close()
		_, _ = io.Copy(writer, reader) // the peer sees an error as a closed connection
	}
	for {
		client, err := source.Accept()
		if err != nil {
			return
		}
		server, err := destination.Dial()
		if err != nil {
			client.Close()
			return
		}
		go copyAndClose(client, server)
		go copyAndClose(server, client)
	}
}

// connectToDev connects to the `lamina dev` that is running in directory.
func connectToDev(directory string) (*store.Connection, error) {
	address, err := os.ReadFile(filepath.Join(directory, devAddressFile))
	if err != nil {
		return nil, err
	}
	identity, err := pki.Load(localcluster.GetCertificateDirectory(directory))
	if err != nil {
		return nil, err
	}
	dial := func(ctx context.Context, _ string) (net.Conn, error) { return identity.Dial(ctx, string(address)) }
	return store.Connect(dial, []string{devNodeName}, wire.Location{Zone: devNodeName}), nil
}
