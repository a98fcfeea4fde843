//go:build fdb

// Package fdb implements kv.Store on FoundationDB 7.3. It needs cgo, the
// FoundationDB client library and the build tag fdb.
//
// Each call is its own FoundationDB transaction at an explicit read version,
// with read-your-writes disabled. Waiting parks a goroutine, not an OS thread.
//
// Keys are stored unchanged under an optional prefix. The adapter's own keys are
//
//	FE 'c'  format version, versionstamp, previous and next store time (8 bytes each)
//	FE 'm'  format version, versionstamp of the last metadata change
//	FE 'n'  the cluster's current wall time, encoded like FE 'w'
//	FE 'v'  no value; the write conflict key of commits without mutations
//	FE 'w' machine name  format version, versionstamp, wall time in µs and store time (8 bytes each)
package fdb

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	foundationdb "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/fdb/inflight"
	"github.com/beacon-ledger/lamina/internal/kv/fdb/wallclock"
)

const (
	apiVersion = 730

	maxIdleTransactions = 256

	clockKey        = "\xfec"
	metadataKey     = "\xfem"
	currentTimeKey  = "\xfen"
	validationKey   = "\xfev"
	sampleKeyPrefix = "\xfew"
)

// OpenDatabase returns the process-wide handle of the cluster that clusterFile
// names, without waiting for the cluster. It is not safe for concurrent use.
func OpenDatabase(clusterFile string) (foundationdb.Database, error) {
	if err := foundationdb.APIVersion(apiVersion); err != nil {
		return foundationdb.Database{}, fmt.Errorf("select FoundationDB API version %d: %w", apiVersion, err)
	}
	database, err := foundationdb.OpenDatabase(clusterFile)
	if err == nil {
		// The library defers a bad file's error to the first read. This one is local.
		_, err = database.ReadTransact(func(transaction foundationdb.ReadTransaction) (any, error) {
			return transaction.Get(foundationdb.Key("\xff\xff/connection_string")).Get()
		})
	}
	if err != nil {
		return foundationdb.Database{}, fmt.Errorf("open FoundationDB cluster file %q: %w", clusterFile, err)
	}
	return database, nil
}

// Store is one client of a FoundationDB cluster.
type Store struct {
	database  foundationdb.Database
	keyPrefix []byte
	wallClock WallClock

	idleTransactions chan foundationdb.Transaction

	readLimiter, commitLimiter, versionLimiter, batchVersionLimiter *inflight.Limiter

	versions versionBatcher
	// state is the newest copy of the adapter's own keys, or nil.
	state atomic.Pointer[state]
	// isDataReplaced makes every request for a version return errDataReplaced.
	isDataReplaced atomic.Bool
	// wallTime may be used once wallTimeReady is closed. A command's store has neither.
	wallTime      atomic.Pointer[wallclock.View]
	wallTimeReady chan struct{}
	// isClockConfirmed means that checkClockOffset has passed. Only the goroutine that publishes samples uses it.
	isClockConfirmed bool

	// ctx ends with Close.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// NewStore returns an API node's client of the data under keyPrefix. It advances store
// time and publishes samples of wallClock. The prefix counts toward kv.MaxKeySize, so only
// an empty one gives the full contract.
func NewStore(database foundationdb.Database, keyPrefix []byte, wallClock WallClock, logger *slog.Logger) *Store {
	s := startClient(database, keyPrefix)
	s.wallClock, s.wallTimeReady = wallClock, make(chan struct{})
	s.goroutines.Go(func() {
		baseline := clockBaseline{0, time.Now(), minClockStep}
		pollCluster(s.ctx, logger.With("clock", "store time"), func(ctx context.Context) error { return s.advanceClock(ctx, &baseline) })
	})
	s.goroutines.Go(func() {
		var lastPublishTime time.Time
		pollCluster(s.ctx, logger.With("clock", "wall time"), func(ctx context.Context) error {
			if s.wallTime.Load() == nil { // No sample is published yet, and no caller has a version.
				if err := s.advanceRestoredVersion(ctx, logger); err != nil {
					return err
				}
			}
			return s.exchangeClockSamples(ctx, &lastPublishTime)
		})
	})
	return s
}

// NewCommandStore returns a client for an operator's command. It changes neither of the
// cluster's clocks, and its wall time is its own machine's.
func NewCommandStore(database foundationdb.Database, keyPrefix []byte) *Store {
	return startClient(database, keyPrefix)
}

func startClient(database foundationdb.Database, keyPrefix []byte) *Store {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Store{database: database, keyPrefix: keyPrefix, ctx: ctx, cancel: cancel}
	s.readLimiter, s.commitLimiter = inflight.NewLimiter(maxReadWeight), inflight.NewLimiter(maxCommitBytes)
	s.versionLimiter, s.batchVersionLimiter = inflight.NewLimiter(maxVersionRequests), inflight.NewLimiter(maxBatchVersionRequests)
	s.idleTransactions = make(chan foundationdb.Transaction, maxIdleTransactions)
	s.versions.queue = make(chan *versionBatch, 1)
	for range versionRequestsInFlight {
		s.goroutines.Go(func() { s.versions.serveBatches(ctx, s.fetchReadVersion) })
	}
	return s
}

// GetCapabilities implements kv.Store.
func (s *Store) GetCapabilities() kv.Capabilities { return kv.Capabilities{} }

// Close ends the store's goroutines. No call may follow it.
func (s *Store) Close() {
	s.cancel()
	s.goroutines.Wait()
}

func (s *Store) encodeKey(key []byte) foundationdb.Key {
	if len(s.keyPrefix) == 0 {
		return key
	}
	return slices.Concat(s.keyPrefix, key)
}

func (s *Store) encodeRange(keyRange kv.Range) foundationdb.KeyRange {
	return foundationdb.KeyRange{Begin: s.encodeKey(keyRange.Begin), End: s.encodeKey(keyRange.End)}
}

// runAttempt calls body with an empty transaction, whose futures fail when ctx
// ends. Neither the transaction nor its futures may be used after body returns.
func (s *Store) runAttempt(ctx context.Context, body func(foundationdb.Transaction) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	transaction, err := s.acquireTransaction()
	if err != nil {
		return err
	}
	if err := transaction.Options().SetReadYourWritesDisable(); err != nil {
		return err
	}
	cancelled := make(chan struct{})
	stopCancellation := context.AfterFunc(ctx, func() {
		transaction.Cancel()
		close(cancelled)
	})
	err = body(transaction)
	if !stopCancellation() {
		<-cancelled // Otherwise Cancel could reach the transaction's next user.
	}
	s.releaseTransaction(transaction)
	return err
}

func (s *Store) acquireTransaction() (foundationdb.Transaction, error) {
	select {
	case transaction := <-s.idleTransactions:
		return transaction, nil
	default:
		return s.database.CreateTransaction()
	}
}

// releaseTransaction frees the transaction's native memory, which the bindings
// would otherwise hold until a garbage collection, and keeps it for reuse.
func (s *Store) releaseTransaction(transaction foundationdb.Transaction) {
	transaction.Reset()
	select {
	case s.idleTransactions <- transaction:
	default:
	}
}
