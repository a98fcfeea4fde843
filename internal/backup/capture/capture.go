// Package capture keeps a continuous backup of a store, in the files of package archive.
//
// It runs on every API node. One of them holds the coordinator's lease. In each round
// the coordinator divides the commits of the last whole seconds into spans of versions,
// has the nodes save one log file for each span, and then advances the checkpoint.
// Snapshots are jobs, one for each part of the key space, which any node claims.
// The coordinator also audits the location: it records the times that missing or damaged
// files have cost, starts the snapshot that ends such a loss, and queues the merges of log files.
//
// Commits never wait for any of it. The store keeps its log for the coordinator only
// within fixed bounds. When those are exceeded the chain ends, and a new one starts
// with a new snapshot; the time between them is a gap.
//
// # Unmounted volumes
//
// An empty mount point looks like an empty directory. So a file counts as
// written only once its node has seen the chain's checkpoint and then the file
// itself, and a first chain or an export starts only if most API nodes see its
// first file. A node whose volume is unmounted fails its work, and another node
// repeats it. A missing file counts as damage only on a node that has the right
// location.
//
// # Losses and expiry
//
// A merge or a table restore reports any damaged file to the coordinator. The
// status and the table calls subtract the recorded losses from the chains.
// Expiry also runs while the location is full, and removes the partial files of
// interrupted writes.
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
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const retryDelay = time.Second

// Config holds a Runner's dependencies. Registerer and the peer functions may be nil.
type Config struct {
	Store    kv.Store
	Feed     kv.ChangeFeed
	Location blob.Location
	// ClusterID distinguishes a cluster from a copy of its data directories.
	ClusterID string
	// Retention and IsOnDemand are this node's options. The nodes that keep the most prevail.
	Retention  time.Duration
	IsOnDemand bool
	// UpdatePolicy is called in the transactions that act on its result, and may write in them.
	UpdatePolicy func(context.Context, *kv.Transaction) (Policy, error)
	// AuditTableBackups is called in each audit of all chains. It describes the damaged on-demand backups, or returns "".
	AuditTableBackups func(context.Context, *Status, *archive.Inspector) (string, error)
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
	merges       *jobs.Pool[archive.Merge]
	// sharedChainID is the last chain that this node has found in its Location.
	sharedChainID atomic.Value
	// fullExpiryTime is when expireWhileFull last ran. Only the coordinator's job uses it.
	fullExpiryTime time.Time
}

// NewRunner returns a Runner. It starts no goroutine.
func NewRunner(config Config) *Runner {
	r := &Runner{config: config, metrics: newMetrics(config.Registerer)}
	hasPeers := func() bool { return config.ListPeers != nil && len(config.ListPeers()) > 0 }
	r.coordination = jobs.NewPool(jobs.Config[State]{
		Store: config.Store, Prefix: keys.BackupCoordinator(), Concurrency: 1, Logger: config.Logger.With("job", "backup"), Work: r.runCoordinator,
		YieldsAfterFailure: hasPeers,
	})
	r.snapshots = jobs.NewPool(jobs.Config[snapshotPart]{
		Store: config.Store, Prefix: keys.SnapshotJobPrefix(), Concurrency: 1, Logger: config.Logger.With("job", "backup snapshot"), Work: r.copyPart,
		YieldsAfterFailure: hasPeers,
	})
	r.merges = jobs.NewPool(jobs.Config[archive.Merge]{
		Store: config.Store, Prefix: keys.LogMergeJobPrefix(), Concurrency: 1, Logger: config.Logger.With("job", "backup log merge"), Work: r.mergeFiles,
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
	running.Go(func() { r.merges.Run(ctx) })
	running.Go(func() { r.publishOptions(ctx) })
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
			cancelChainJobs(transaction)
			clearPrefixes(transaction, keys.ClosedBackupChain(""), keys.BackupFindings(), keys.BackupLossPrefix(), keys.BackupNodeOptions())
		}
		return jobs.Add(transaction, keys.BackupCoordinator(), State{Source: clusterHash + generateID()})
	})
}

func cancelChainJobs(transaction *kv.Transaction) {
	clearPrefixes(transaction, keys.SnapshotJobPrefix(), keys.SnapshotFilePrefix(), keys.LogMergeJobPrefix())
}

func clearPrefixes(transaction *kv.Transaction, prefixes ...[]byte) {
	for _, prefix := range prefixes {
		transaction.Write(kv.ClearRange(kv.PrefixRange(prefix)))
	}
}
