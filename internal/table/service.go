// Package table maps DynamoDB's tables, indexes and streams onto a kv.Store.
//
// Each call is one store transaction. A write commits its items, index entries,
// stream records and idempotency token together; a read uses one fresh snapshot.
// A Service holds only caches and hints, so any number of them can share a store.
//
// The calls are in the packages write, read and control, and this package has aliases
// for their types.
//
// The caller validates what the request alone shows (parameter ranges and
// combinations, action counts, expressions) and replaces ARNs by table names.
// The Service validates keys, duplicate items and item sizes. A call's context
// must end within token.MaxCallDuration. Responses may refer to their request.
package table

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/bulk"
	"github.com/beacon-ledger/lamina/internal/heartbeat"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/control"
	"github.com/beacon-ledger/lamina/internal/table/hotkey"
	"github.com/beacon-ledger/lamina/internal/table/importer"
	"github.com/beacon-ledger/lamina/internal/table/index"
	"github.com/beacon-ledger/lamina/internal/table/maintenance"
	"github.com/beacon-ledger/lamina/internal/table/read"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/internal/table/stream"
	"github.com/beacon-ledger/lamina/internal/table/token"
	"github.com/beacon-ledger/lamina/internal/table/walk"
	"github.com/beacon-ledger/lamina/internal/table/write"
)

// Config holds a Service's dependencies. Only Store is required.
type Config struct {
	Store      kv.Store
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// ChunkSize defaults to record.DefaultChunkSize.
	ChunkSize record.ChunkSize
	// StreamRetention and ShardMaxAge default to the values in package maintenance.
	// The longest StreamRetention of the recent nodes applies, and any node's ShardMaxAge.
	StreamRetention, ShardMaxAge time.Duration

	// PeerAddress is where other API nodes reach this one's HandleForward. If it
	// is empty, writes to contended items are grouped on this node only.
	PeerAddress string
	// Identity names the node in the cluster's status after it has died.
	Identity heartbeat.Identity
	// GetLeaderRegion may be nil. It returns the region whose commits are fastest, and so owns the hot items, or "".
	GetLeaderRegion func() string
	// Forward passes message to HandleForward on the node at address.
	Forward func(ctx context.Context, address string, message []byte) (reply []byte, err error)
	// DecodeWrite parses the WriteRequest.Body of a forwarded call.
	DecodeWrite func(operation WriteOperation, body []byte) (*WriteRequest, error)

	// Backup has no Location on a node that takes no part in backups.
	Backup backup.Options
	// Buckets holds the locations that exports and imports may use.
	Buckets blob.Buckets

	// router replaces the contention tracker in tests.
	router hotkey.Router
}

// Service executes table and stream calls. It is safe for concurrent use. Its
// methods are those of its three parts, which do not call each other.
type Service struct {
	*write.Writer
	*read.Reader
	*control.Controller

	config       Config
	catalog      *catalog.Cache
	streams      *stream.Reader
	tokens       token.Layout
	indexMonitor index.Monitor
	peers        *hotkey.Peers
	heartbeats   *heartbeat.Sender
	maintenance  *maintenance.Runner
	imports      *importer.Runner
	merger       *bulk.Merger
	// Consumers gets each page that a caller receives.
	Consumers stream.ConsumerTracker
	// Backups is nil unless Config.Backup has a Location.
	Backups *backup.Runner
}

// NewService returns a Service. It starts no goroutine; see Run.
func NewService(config Config) *Service {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.ChunkSize == 0 {
		config.ChunkSize = record.DefaultChunkSize
	}
	if config.router == nil {
		config.router = new(hotkey.Tracker)
	}
	s := &Service{config: config, catalog: catalog.NewCache(config.Store)}
	s.peers = hotkey.NewPeers(config.Store, config.PeerAddress)
	if config.GetLeaderRegion != nil {
		s.peers.PreferRegion(config.Identity.Region, config.GetLeaderRegion)
	}
	self := heartbeat.Node{Identity: config.Identity, Address: config.PeerAddress}
	s.heartbeats = heartbeat.NewSender(config.Store, self, s.setPeers)
	s.streams = stream.NewReader(config.Store, config.Registerer)
	s.Reader = read.NewReader(config.Store, s.catalog, config.ChunkSize)
	s.Writer = write.NewWriter(write.Config{
		Store:        config.Store,
		Catalog:      s.catalog,
		Tokens:       &s.tokens,
		IndexMonitor: &s.indexMonitor,
		ChunkSize:    config.ChunkSize,
		Logger:       config.Logger,
		Registerer:   config.Registerer,
		Router:       config.router,
		Peers:        s.peers,
		Forward:      config.Forward,
		DecodeWrite:  config.DecodeWrite,
	})
	jobStore := jobs.LimitReadDuration(config.Store, nil)
	s.merger = bulk.NewMerger(jobStore, config.Logger)
	if config.Backup.Location == nil {
		capture.RegisterDisabledMetrics(config.Registerer)
	} else {
		s.Backups = backup.NewRunner(backup.Config{
			Options: config.Backup, Store: jobStore, Merger: s.merger, Buckets: config.Buckets, ChunkSize: config.ChunkSize,
			ListPeers: s.peers.ListAddresses, Logger: config.Logger, Registerer: config.Registerer,
		})
	}
	s.imports = importer.NewRunner(importer.Config{Store: jobStore, Merger: s.merger, Buckets: config.Buckets, ChunkSize: config.ChunkSize, Logger: config.Logger})
	s.Controller = control.NewController(control.Config{
		Imports:   s.imports,
		Backups:   s.Backups,
		Buckets:   config.Buckets,
		Store:     config.Store,
		Catalog:   s.catalog,
		Tokens:    &s.tokens,
		Streams:   s.streams,
		ChunkSize: config.ChunkSize,
		Logger:    config.Logger,
	})
	s.maintenance = maintenance.NewRunner(maintenance.Config{
		Walker:             walk.Walker{Store: config.Store, Catalog: s.catalog},
		Logger:             config.Logger,
		Registerer:         config.Registerer,
		ChunkSize:          config.ChunkSize,
		StreamRetention:    config.StreamRetention,
		ShardMaxAge:        config.ShardMaxAge,
		DeleteExpiredItems: s.DeleteExpiredItems,
	})
	return s
}

const (
	bucketGrowthInterval = time.Second
	lossCheckInterval    = time.Minute
	returnCheckInterval  = 10 * time.Second
	tokenProbeInterval   = time.Minute
)

// HasTable reports whether the named table exists, or the store cannot say.
func (s *Service) HasTable(ctx context.Context, name string) bool {
	tables, err := s.FindTables(ctx, []string{name}, true)
	return err != nil || tables[0] != nil
}

// Run does the node's periodic work until ctx ends. Calls are correct without
// it, but hot items and hot index values are then slow, and at least one node must
// run it for backfills, expiry and trimming to happen.
func (s *Service) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.maintenance.Run(ctx) })
	tasks.Go(func() { s.growBuckets(ctx) })
	tasks.Go(func() { s.streams.Run(ctx) })
	tasks.Go(func() { s.repeatTask(ctx, "save stream reads", stream.ConsumerSaveInterval, s.saveStreamReads) })
	tasks.Go(func() { s.repeatTask(ctx, "forget stopped consumers", tableMetricsInterval, s.forgetConsumers) })
	tasks.Go(func() {
		s.repeatTask(ctx, "remove metrics of deleted tables", tableMetricsInterval, s.removeDeletedTableMetrics)
	})
	tasks.Go(func() {
		s.repeatTask(ctx, "find the time buckets of token records", tokenProbeInterval, func(ctx context.Context) error { return s.tokens.Probe(ctx, s.config.Store) })
	})
	if len(s.config.Buckets) > 0 || s.Backups != nil {
		tasks.Go(func() { s.merger.Run(ctx) })
	}
	if len(s.config.Buckets) > 0 {
		tasks.Go(func() { s.imports.Run(ctx) })
	}
	if s.Backups != nil {
		tasks.Go(func() { s.Backups.Run(ctx) })
		tasks.Go(func() {
			s.repeatTask(ctx, "find deleted tables that have returned", returnCheckInterval, func(ctx context.Context) error {
				return kv.RunTransaction(ctx, s.config.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) error { return backup.CancelDeletions(ctx, transaction) })
			})
		})
		tasks.Go(func() {
			s.repeatTask(ctx, "find recovery settings of lost tables", lossCheckInterval, func(ctx context.Context) error {
				return kv.RunTransaction(ctx, s.config.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) error { return backup.RecordLosses(ctx, transaction) })
			})
		})
	}
	if source := admission.NewLoadSource(ctx); source != nil || s.config.PeerAddress != "" {
		tasks.Go(func() { s.heartbeats.Run(ctx, source, s.config.Logger) })
	}
	if s.config.PeerAddress != "" {
		tasks.Go(func() { s.peers.ProbePeers(ctx, s.config.Logger, s.SendProbe) })
	}
}

// ListProblems warns if the previous process at Config.PeerAddress may have lost audit entries.
func (s *Service) ListProblems() []health.Problem { return s.heartbeats.ListProblems() }

// GetIndexWriteRates returns the entries per second that this node has recently set or cleared, by index id.
func (s *Service) GetIndexWriteRates() map[uint32]float64 { return s.indexMonitor.GetWriteRates() }

func (s *Service) saveStreamReads(ctx context.Context) error {
	return s.Consumers.SaveReads(ctx, s.config.Store)
}

func (s *Service) forgetConsumers(ctx context.Context) error {
	return stream.ForgetConsumers(ctx, s.config.Store, func(id string) bool { return admission.HasAccessKey(ctx, id) })
}

func (s *Service) growBuckets(ctx context.Context) {
	previous := time.Now().Add(-bucketGrowthInterval)
	s.repeatTask(ctx, "grow index buckets", bucketGrowthInterval, func(ctx context.Context) error {
		elapsed := time.Since(previous)
		previous = previous.Add(elapsed)
		return s.indexMonitor.GrowBuckets(ctx, s.config.Store, elapsed, s.peers.CountNodes())
	})
}

// setPeers leaves a node without an address alone, since it can call no other.
func (s *Service) setPeers(nodes []heartbeat.Node) {
	if s.config.PeerAddress != "" {
		s.peers.SetNodes(nodes)
	}
}

// repeatTask runs task now and then about once per interval. The jitter keeps
// nodes from acting on the same observation at the same moment.
func (s *Service) repeatTask(ctx context.Context, name string, interval time.Duration, task func(context.Context) error) {
	for ctx.Err() == nil {
		taskContext, cancel := context.WithTimeout(ctx, kv.TransactionLifetime)
		if err := task(taskContext); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("periodic task failed", "task", name, "error", err)
		}
		cancel()
		wait.Sleep(ctx, interval*3/4+rand.N(interval/2))
	}
}
