// Package storetest runs a whole built-in store in memory, on a faulty network
// and on disks that drop unsynced writes. Use it in a testing/synctest bubble.
package storetest

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/placement"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	zoneCount   = 3
	callTimeout = 30 * time.Second
)

// Options describes a Cluster.
type Options struct {
	NodeCount int
	Seed      uint64
	Policy    placement.Policy
}

// Cluster is an initialized store whose nodes have every role. One goroutine
// controls it. With LAMINA_TEST_LOG set, its nodes log to standard error.
type Cluster struct {
	Network  *simnet.Network
	Machines []*Machine
	// Admin is a connection from the host "admin".
	Admin *store.Connection

	t       testing.TB
	options Options
	seeds   []string
	logger  *slog.Logger
}

// Start returns a running cluster that stops when the test ends.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{Network: simnet.New(options.Seed), t: t, options: options, logger: slog.New(slog.DiscardHandler)}
	if os.Getenv("LAMINA_TEST_LOG") != "" {
		c.logger = slog.New(slog.NewTextHandler(os.Stderr, nil))
	}
	for index := range options.NodeCount {
		c.seeds = append(c.seeds, describeNode(index).Address)
	}
	for range options.NodeCount {
		c.AddMachine()
	}
	c.Admin = c.Connect("admin", "")
	ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
	defer cancel()
	if err := store.Initialize(ctx, c.Admin.Transport, c.seeds); err != nil {
		t.Fatalf("initializing the cluster: %v", err)
	}
	return c
}

func describeNode(index int) wire.Node {
	name := fmt.Sprintf("store-%d", index)
	return wire.Node{
		Name: name, Address: name + ":7000", Zone: GetZone(index),
		Roles: []wire.Role{wire.RoleSequencer, wire.RoleLog, wire.RoleStorage},
	}
}

// GetZone returns the zone of the machine at index.
func GetZone(index int) string { return fmt.Sprintf("zone-%d", index%zoneCount) }

// AddMachine starts one more store node.
func (c *Cluster) AddMachine() *Machine {
	machine := &Machine{Node: describeNode(len(c.Machines)), cluster: c}
	machine.WipeDisk()
	machine.Start()
	c.Machines = append(c.Machines, machine)
	c.t.Cleanup(machine.Crash)
	return machine
}

// Connect returns a client on the named host. It is closed when the test ends.
func (c *Cluster) Connect(host, zone string) *store.Connection {
	connection := store.Connect(c.Network.NewHost(host).Dial, c.seeds, zone)
	c.t.Cleanup(connection.Close)
	return connection
}

// GetStatus returns the leader's view of the cluster.
func (c *Cluster) GetStatus() wire.ClusterStatus {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
	defer cancel()
	status, err := locator.CallLeader(ctx, c.Admin.Locator, wire.GetStatus, struct{}{})
	if err != nil {
		c.t.Fatalf("getting the cluster status: %v", err)
	}
	return status
}

// FindLeader returns the machine of the sequencer's leader.
func (c *Cluster) FindLeader() *Machine {
	c.t.Helper()
	c.GetStatus()
	for _, machine := range c.Machines {
		if machine.Address == c.Admin.Locator.GetLeader() {
			return machine
		}
	}
	c.t.Fatal("the leader is not a machine of the cluster")
	return nil
}
