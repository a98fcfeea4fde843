package storetest

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	diskBytes  = 1 << 40
	cacheBytes = 4 << 20
)

// Machine is a host with a disk, on which one store node runs. Its host name is Name.
type Machine struct {
	wire.Node
	// Disk may be replaced while the node is not running.
	Disk *vfs.MemFS

	cluster     *Cluster
	host        *simnet.Host
	running     *store.Node
	clockOffset atomic.Int64
}

// IsRunning reports whether the node is started.
func (m *Machine) IsRunning() bool { return m.running != nil }

// WipeDisk gives a stopped machine an empty disk.
func (m *Machine) WipeDisk() { m.Disk = vfs.NewCrashableMem() }

// SetClockOffset shifts the machine's wall clock.
func (m *Machine) SetClockOffset(offset time.Duration) { m.clockOffset.Store(int64(offset)) }

// Start runs the node on Disk, unless it is running.
func (m *Machine) Start() {
	if m.IsRunning() {
		return
	}
	c := m.cluster
	m.host = c.Network.NewHost(m.Name)
	m.Disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: diskBytes})
	var err error
	m.running, err = store.Open(store.Config{
		Self: m.Node, ClusterID: "test", Seeds: c.seeds,
		Listener: m.host.Listen(m.Address), Dial: m.host.Dial,
		FS: m.Disk, Directory: "/data", CacheBytes: cacheBytes, Policy: c.options.Policy,
		WallClock: func() time.Time { return time.Now().Add(time.Duration(m.clockOffset.Load())) },
		Logger:    c.logger.With("node", m.Name),
	})
	if err != nil {
		c.t.Fatalf("starting %s: %v", m.Name, err)
	}
}

// Crash cuts the machine's power: connections break and unsynced writes are lost.
func (m *Machine) Crash() {
	if m.IsRunning() {
		m.host.Disconnect()
		m.Disk = m.Disk.CrashClone(vfs.CrashCloneCfg{})
		m.stop(m.running.Close)
	}
}

// Shutdown stops the node as SIGTERM does.
func (m *Machine) Shutdown() {
	if m.IsRunning() {
		m.stop(m.running.Shutdown)
	}
}

func (m *Machine) stop(closeNode func() error) {
	m.running = nil
	if err := closeNode(); err != nil {
		m.cluster.t.Errorf("stopping %s: %v", m.Name, err)
	}
}
