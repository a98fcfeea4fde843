// Package storage keeps a node's replicas and serves snapshot reads.
//
// One goroutine, the applier, adds each order record to a write buffer, and keeps
// a snapshot of the result for kv.TransactionLifetime. A flush gives the buffer and
// the applied version to package engine, which stores them atomically. There is no
// write-ahead log: after a crash the node replays the commit log from its
// last flush. Range copies and drops take the same path, so a flush always holds the
// exact state at one version.
//
// A read at a version is answered only from a snapshot that holds exactly the
// state of its keys at that version. A stale node is slow, never wrong.
package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/storage/engine"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Config describes the storage role of one node.
type Config struct {
	ID        wire.NodeID
	Zone      string
	FS        vfs.FS
	Directory string
	// CacheBytes is the memory budget for the block cache and the write buffers.
	CacheBytes int64
	Server     *rpc.Server
	Client     *rpc.Client
	Locator    *locator.Locator
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Storage is the running storage role. It is safe for concurrent use.
type Storage struct {
	config  Config
	metrics *metrics
	pushed  *sliceBuffer
	keeper  keeper
	// bulkClient carries copies and handoff logs, so that no order record or slice waits behind one.
	bulkClient *rpc.Client
	copyCalls  chan copyCall
	// damage passes the findings of the engine and the scrub to the applier.
	damage chan *engine.DamageError
	// reader is nil while the database is not open.
	reader atomic.Pointer[reader]
	// unsentLoad is the measurement that the next report carries.
	unsentLoad atomic.Pointer[wire.LoadReport]
	cancel     context.CancelFunc
	workers    sync.WaitGroup
	closeError error
	// storedSpans holds the keys that the directory may have rows of. It belongs to runUntilClosed.
	storedSpans spanset.Set

	acceptedLossVersion atomic.Uint64

	mu     sync.Mutex
	report wire.StorageReport
}

// Open starts the storage role. Corrupt data, I/O errors and a full disk are not
// errors: the node reports them and recovers in the background.
func Open(config Config) (*Storage, error) {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Storage{
		config: config, metrics: newMetrics(config.Registerer), cancel: cancel,
		bulkClient: config.Client.NewSibling(), copyCalls: make(chan copyCall, maxQueuedCopies),
		pushed: newSliceBuffer(), report: wire.StorageReport{IsOpening: true}, storedSpans: spanset.Set{{End: kv.MaxKey}},
	}
	started := make(chan error, 1)
	s.workers.Go(func() { s.runUntilClosed(ctx, started) })
	if err := <-started; needsOperator(err) {
		_ = s.Close() // nothing is open
		return nil, fmt.Errorf("opening storage directory %s: %w", config.Directory, err)
	}
	s.keeper.storage = s
	s.workers.Go(func() { s.keeper.run(ctx) })
	config.Server.Handle(methodCopy, s.handleCopy)
	config.Server.HandleBlocking(methodReadHandoff, s.keeper.handleRead)
	config.Server.Handle(wire.MethodPushSlices, s.pushed.handlePush)
	config.Server.Handle(wire.MethodRead, func(request []byte, reply rpc.Reply) { s.handleRead(readCall{request, reply, false}) })
	config.Server.Handle(methodChecksum, func(request []byte, reply rpc.Reply) { s.handleRead(readCall{request, reply, true}) })
	return s, nil
}

// Close flushes the applied state and stops the role.
func (s *Storage) Close() error {
	s.cancel()
	s.workers.Wait()
	s.bulkClient.Close()
	return s.closeError
}

// SetAcceptedLossVersion lets the node skip lost batches up to version.
func (s *Storage) SetAcceptedLossVersion(version kv.Version) {
	s.acceptedLossVersion.Store(uint64(version))
}

// GetReport returns the node's next report to placement.
func (s *Storage) GetReport() *wire.StorageReport {
	report := s.getProgress()
	report.Load = s.unsentLoad.Swap(nil)
	report.Handoffs = s.keeper.getReports()
	return &report
}

func (s *Storage) getProgress() wire.StorageReport {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.report
}

func (s *Storage) setProgress(report wire.StorageReport) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.report = report
}

func (s *Storage) handleRead(call readCall) {
	if r := s.reader.Load(); r == nil || !r.startRead(call) {
		s.metrics.refusedReads.Add(float64(refuseRead(call.request, call.reply)))
	}
}

// runDatabase serves the database until ctx ends or the database fails. With a
// resetPosition it deletes the data first.
func (s *Storage) runDatabase(parent context.Context, resetPosition *wire.OrderPosition, started chan<- error) error {
	ctx, fail := context.WithCancelCause(parent)
	defer fail(nil)
	s.workers.Go(func() { s.detectRemoval(ctx, fail) })
	if resetPosition != nil {
		if err := s.eraseDirectory(); err != nil {
			return err
		}
	}
	s.damage = make(chan *engine.DamageError, maxQueuedDamage)
	database, err := engine.Open(ctx, engine.Config{
		FS: s.config.FS, Directory: s.config.Directory, Logger: s.config.Logger,
		Sizes:     engine.NewSizes(s.config.CacheBytes, int(s.config.ID)),
		OnFailure: fail,
		OnDamage:  func(damage *engine.DamageError) { trySend(s.damage, damage) }, // a dropped report is repeated
		OnDiskFull: func() {
			s.config.Logger.Error("the disk is full; storage waits for free space", "directory", s.config.Directory)
			trySend(started, nil)
		},
	})
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	state, err := loadState(database)
	if err != nil {
		return errors.Join(err, database.Close())
	}
	a := newApplier(s, database, state, resetPosition, fail)
	defer func() { s.storedSpans = a.owned }()
	trySend(started, nil)
	fail(a.run(ctx))
	a.stopWorkers()
	if err := context.Cause(ctx); !errors.Is(err, context.Canceled) {
		_ = a.closeDatabase() // err is the cause of any failure
		return err
	}
	err = errors.Join(a.flushBeforeClose(), a.closeDatabase())
	if !database.IsAbandoned() { // the commit log has what a full disk did not take
		s.closeError = err
	}
	return nil
}

// trySend sends value unless that would block.
func trySend[T any](channel chan<- T, value T) bool {
	select {
	case channel <- value:
		return true
	default:
		return false
	}
}
