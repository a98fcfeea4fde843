package sequencer

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const testDirectory = "/data/sequencer"

// testCluster runs sequencers on a simulated network and simulated disks.
type testCluster struct {
	t         *testing.T
	network   *simnet.Network
	nodes     []*testNode
	client    *rpc.Client
	startTime time.Time
}

type testNode struct {
	wire.Node
	hostName               string
	disk                   *vfs.MemFS
	syncDelay, clockOffset atomic.Int64 // time.Duration
	isDiskFull             atomic.Bool
	memoryBytes            uint64

	*Sequencer  // nil while the node is stopped
	host        *simnet.Host
	stopProcess func()
}

// runCluster bootstraps voterCount nodes with the sequencer role and
// standbyCount without, over three zones, and runs scenario in a bubble.
func runCluster(t *testing.T, voterCount, standbyCount int, scenario func(t *testing.T, c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, voterCount, standbyCount)
		if err := c.nodes[0].Bootstrap(c.newContext(5*time.Second), c.buildBootstrapRequest()); err != nil {
			t.Fatal(err)
		}
		c.waitUntilHealthy()
		scenario(t, c)
	})
}

func newTestCluster(t *testing.T, voterCount, standbyCount int) *testCluster {
	c := &testCluster{t: t, network: simnet.New(1), startTime: time.Now()}
	c.client = c.newClient("client")
	for i := range voterCount + standbyCount {
		name := fmt.Sprint("node", i)
		node := &testNode{hostName: name, disk: vfs.NewCrashableMem(), Node: wire.Node{Name: name, Zone: fmt.Sprint("zone", i%3), Address: name + ":1", Roles: []wire.Role{wire.RoleStorage}}}
		node.syncDelay.Store(int64(time.Millisecond))
		if i < voterCount {
			node.Roles = []wire.Role{wire.RoleSequencer}
		}
		c.nodes = append(c.nodes, node)
	}
	c.startNodes(c.nodes...)
	t.Cleanup(func() { c.crashNodes(c.nodes...) })
	return c
}

func (c *testCluster) newClient(hostName string) *rpc.Client {
	client := rpc.NewClient(c.network.NewHost(hostName).Dial)
	c.t.Cleanup(client.Close)
	return client
}

func (c *testCluster) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *testCluster) buildBootstrapRequest() wire.BootstrapRequest {
	request := wire.BootstrapRequest{Genesis: []wire.Change{{Initialize: 3}}}
	for i, node := range c.nodes {
		if node.HasRole(wire.RoleSequencer) {
			request.Voters = append(request.Voters, node.Node)
		}
		registered := node.Node
		registered.ID, registered.ProcessID = wire.NodeID(i+1), 0
		request.Genesis = append(request.Genesis, wire.Change{PutNode: &registered})
	}
	return request
}

func (n *testNode) injectDiskFault(operation errorfs.Op) error {
	if n.isDiskFull.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		return syscall.ENOSPC
	}
	if operation.Kind == errorfs.OpFileSyncData {
		for startTime := time.Now(); time.Since(startTime) < time.Duration(n.syncDelay.Load()); {
			time.Sleep(time.Millisecond)
		}
	}
	return nil
}

func (c *testCluster) startNodes(nodes ...*testNode) {
	for _, node := range nodes {
		if node.Sequencer == nil {
			if err := c.openNode(node); err != nil {
				c.t.Fatal(err)
			}
		}
	}
}

func (c *testCluster) openNode(node *testNode) (err error) {
	node.host, node.ProcessID = c.network.NewHost(node.hostName), generateID()
	server, client := rpc.NewServer(node.host.Listen(node.Address)), rpc.NewClient(node.host.Dial)
	hints := locator.New(client, nil)
	hints.Close() // these nodes do not serve DescribeNode, so it could learn nothing
	node.stopProcess = func() { server.Close(); client.Close() }
	node.Sequencer, err = Open(Config{
		Self: node.Node, FS: errorfs.Wrap(node.disk, errorfs.InjectorFunc(node.injectDiskFault)), Directory: testDirectory,
		Server: server, Client: client, Locator: hints, MemoryBytes: node.memoryBytes,
		WallClock: func() time.Time { return time.Now().Add(time.Duration(node.clockOffset.Load())) },
		Logger:    slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", node.hostName),
	})
	if err != nil {
		node.stopProcess()
	}
	return err
}

// crashNodes cuts the power of nodes at the same instant.
func (c *testCluster) crashNodes(nodes ...*testNode) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *testNode) bool { return node.Sequencer == nil })
	for _, node := range nodes {
		node.host.Disconnect()
		node.disk = node.copyDisk()
	}
	for _, node := range nodes {
		node.stopProcess()
		if err := node.Close(); err != nil {
			c.t.Error(err)
		}
		node.Sequencer = nil
	}
}

func (c *testCluster) restartNodes(nodes ...*testNode) {
	c.crashNodes(nodes...)
	c.startNodes(nodes...)
}

// copyDisk returns the synced content of the disk.
func (n *testNode) copyDisk() *vfs.MemFS { return n.disk.CrashClone(vfs.CrashCloneCfg{}) }

// blockLinks holds back what each of sources sends to each of destinations.
func (c *testCluster) blockLinks(sources, destinations []*testNode) {
	for _, source := range sources {
		for _, destination := range destinations {
			c.network.Block(source.hostName, destination.hostName)
		}
	}
}

// partitionNodes separates nodes from the other nodes, but not from the client.
func (c *testCluster) partitionNodes(nodes ...*testNode) {
	c.blockLinks(nodes, c.getOthers(nodes...))
	c.blockLinks(c.getOthers(nodes...), nodes)
}

func (c *testCluster) getOthers(excluded ...*testNode) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return slices.Contains(excluded, node) })
}

// findLeader returns the serving leader with the highest term, or nil.
func (c *testCluster) findLeader() *testNode {
	var leader *testNode
	for _, node := range c.nodes {
		if node.Sequencer != nil && node.GetState().IsLeader && (leader == nil || node.GetState().Term > leader.GetState().Term) {
			leader = node
		}
	}
	return leader
}

func (c *testCluster) waitUntil(description string, timeout time.Duration, condition func() bool) time.Duration {
	c.t.Helper()
	startTime := time.Now()
	for ; !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Since(startTime) > timeout {
			for _, node := range c.nodes {
				if node.Sequencer != nil {
					v := node.view.Load()
					c.t.Logf("%s: %+v, index %d, %+v", node.Name, v.role, v.state.Index, v.state.Configuration)
				}
			}
			c.t.Fatalf("timeout after %v: expected %s", timeout, description)
		}
	}
	return time.Since(startTime)
}

func (c *testCluster) waitForLeader(excluded ...*testNode) (leader *testNode) {
	c.t.Helper()
	c.waitUntil("a leader", 20*time.Second, func() bool {
		leader = c.findLeader()
		return leader != nil && !slices.Contains(excluded, leader)
	})
	return leader
}

// waitUntilHealthy returns the leader once the target count of voters is serving.
func (c *testCluster) waitUntilHealthy() (leader *testNode) {
	c.t.Helper()
	c.waitUntil("a full set of voters", 40*time.Second, func() bool {
		leader = c.findLeader()
		if leader == nil {
			return false
		}
		state := leader.view.Load().state
		return len(c.getServingVoters(leader)) == state.TargetVoterCount && len(state.Configuration.GetMembers()) == state.TargetVoterCount
	})
	return leader
}

func (c *testCluster) getServingVoters(leader *testNode) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool {
		if node.Sequencer == nil || leader == nil {
			return true
		}
		v, expected := node.view.Load(), leader.view.Load()
		return !v.isServing || v.term != expected.term || !expected.state.Configuration.IsVoter(v.voterID)
	})
}

func (c *testCluster) expectNoLeader(duration time.Duration) {
	c.t.Helper()
	for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(tickInterval) {
		if leader := c.findLeader(); leader != nil {
			c.t.Fatalf("%s is the leader; expected none", leader.Name)
		}
	}
}

func (c *testCluster) proposeChanges(changes ...wire.Change) {
	c.t.Helper()
	leader := c.waitForLeader()
	state := leader.GetState()
	if err := leader.Propose(c.newContext(time.Second), wire.Proposal{Term: state.Term, Epoch: state.Topology.Epoch, Changes: changes}); err != nil {
		c.t.Fatal(err)
	}
}

// trimOrder proposes the leader's version as the trim version.
func (c *testCluster) trimOrder(leader *testNode) error {
	state := leader.GetState()
	return leader.Propose(c.newContext(time.Second), wire.Proposal{Term: state.Term, Epoch: state.Topology.Epoch, TrimVersion: state.Version})
}
