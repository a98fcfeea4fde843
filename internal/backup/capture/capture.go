// Package capture keeps a continuous backup of a store, in the files of package archive.
//
// It runs on every API node. One of them holds the coordinator's lease. In each round
// the coordinator divides the commits of the last whole seconds into spans of versions,
// has the nodes save one log file for each span, and then advances the checkpoint.
// Snapshots are jobs, one for each part of the key space, which any node claims.
//
// Commits never wait for any of it. The store keeps its log for the coordinator only
// within fixed bounds. When those are exceeded the chain ends, and a new one starts
// with a new snapshot; the time between them is a gap.
package capture

import (
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/wait"
)

const retryDelay = time.Second

// Policy is what the users of the backup need from it.
type Policy struct {
	IsRequired bool
	// RequiredUntil keeps a running backup going until it can restore that time.
	RequiredUntil archive.Second
	Retention     time.Duration
	// PinnedTime, if it is not 0, stays restorable past the retention.
	PinnedTime archive.Second
}

// Config holds a Runner's dependencies. Registerer and the peer functions may be nil.
type Config struct {
	Store    kv.Store
	Feed     kv.ChangeFeed
	Location blob.Location
	// ClusterID distinguishes a cluster from a copy of its data directories.
	ClusterID string
	// UpdatePolicy is called in the transactions that act on its result, and may write in them.
	UpdatePolicy func(context.Context, *kv.Transaction) (Policy, error)
	// ListPeers returns the addresses of the other live nodes.
	ListPeers func() []string
	// CallPeer passes message to HandleCall on the node at address.
	CallPeer   func(ctx context.Context, address string, message []byte) (reply []byte, err error)
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Runner is one node's part in the backup.
type Runner struct {
	config       Config
	metrics      *metrics
	coordination *jobs.Pool[State]
	snapshots    *jobs.Pool[snapshotPart]
	// sharedChainID is the last chain that this node has found in its Location.
	sharedChainID atomic.Value
}

// NewRunner returns a Runner. It starts no goroutine.
func NewRunner(config Config) *Runner {
	r := &Runner{config: config, metrics: newMetrics(config.Registerer)}
	r.coordination = jobs.NewPool(jobs.Config[State]{
		Store: config.Store, Prefix: keys.BackupCoordinator(), Concurrency: 1, Logger: config.Logger.With("job", "backup"), Work: r.runCoordinator,
	})
	r.snapshots = jobs.NewPool(jobs.Config[snapshotPart]{
		Store: config.Store, Prefix: keys.SnapshotJobPrefix(), Concurrency: 1, Logger: config.Logger.With("job", "backup snapshot"), Work: r.copyPart,
	})
	return r
}

// InitializeState makes the stored State this cluster's own. It returns false if ctx ends first.
func (r *Runner) InitializeState(ctx context.Context) bool {
	for r.createCoordinatorJob(ctx) != nil {
		if !wait.Sleep(ctx, retryDelay) {
			return false
		}
	}
	return true
}

// Run works until ctx ends. InitializeState must have succeeded.
func (r *Runner) Run(ctx context.Context) {
	var running sync.WaitGroup
	running.Go(func() { r.coordination.Run(ctx) })
	running.Go(func() { r.snapshots.Run(ctx) })
	r.refreshMetrics(ctx)
	running.Wait()
}

// createCoordinatorJob replaces the state that a copy has inherited, so that it neither extends nor expires the original's chains.
func (r *Runner) createCoordinatorJob(ctx context.Context) error {
	clusterHash := fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(r.config.ClusterID)))
	return jobs.RunTransaction(ctx, r.config.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		state, _, err := jobs.Read[State](ctx, transaction, keys.BackupCoordinator())
		if err != nil || (state != nil && strings.HasPrefix(state.Source, clusterHash)) {
			return err
		}
		if state != nil {
			for _, prefix := range [][]byte{keys.ClosedBackupChain(""), keys.SnapshotJobPrefix(), keys.SnapshotFilePrefix()} {
				transaction.Write(kv.ClearRange(kv.PrefixRange(prefix)))
			}
		}
		return jobs.Add(transaction, keys.BackupCoordinator(), State{Source: clusterHash + generateID()})
	})
}
