//go:build fdb

package fdb

import (
	"context"
	"errors"
	"sync"
	"time"

	foundationdb "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// versionRequestsInFlight above 1 spares a caller the wait for a whole earlier round trip.
const versionRequestsInFlight = 4

// GetReadVersion implements kv.Store. Concurrent calls share one request.
func (s *Store) GetReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	batch := s.versions.joinBatch()
	select {
	case <-batch.done:
		return batch.at, batch.err
	case <-ctx.Done():
		return kv.ReadVersion{}, translateError(ctx.Err(), kv.ErrUnavailable)
	}
}

// GetRecentReadVersion implements kv.Store with a fresh version for each call.
// FoundationDB limits load only by rationing read versions, so writers that
// reused one would escape its admission control. The client library still sends
// concurrent requests in one message, with their count.
func (s *Store) GetRecentReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	return s.fetchReadVersion(ctx)
}

func (s *Store) fetchReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	if s.wallTimeReady == nil {
		at, err := s.fetchStoreVersion(ctx)
		at.WallTime = time.Now().Round(0)
		return at, err
	}
	select {
	case <-s.wallTimeReady:
	case <-ctx.Done():
		return kv.ReadVersion{}, translateError(ctx.Err(), kv.ErrUnavailable)
	}
	at, err := s.fetchStoreVersion(ctx)
	if err == nil {
		at.WallTime, at.WallTimeLag = s.wallTime.Load().GetWallTime(time.Now(), at.StoreTime)
	}
	return at, err
}

// fetchStoreVersion returns a new read version without its wall time.
func (s *Store) fetchStoreVersion(ctx context.Context) (kv.ReadVersion, error) {
	return s.resolveVersion(ctx, s.fetchClusterVersion)
}

// resolveVersion adds the adapter's state to a version from fetch. It fetches another if the
// version expires first, as it does while the storage servers of that state are down.
func (s *Store) resolveVersion(ctx context.Context, fetch func(context.Context) (clusterVersion, error)) (kv.ReadVersion, error) {
	for {
		at, err := fetch(ctx)
		if err != nil {
			return kv.ReadVersion{}, err
		}
		current := s.state.Load()
		if current == nil || !current.isValidAt(at) {
			current, err = s.loadState(ctx, at)
		}
		if err == nil {
			return kv.ReadVersion{Version: at.version, MetadataVersion: current.metadataVersion, StoreTime: current.clock.getStoreTime(at.version)}, nil
		}
		if !errors.Is(err, kv.ErrVersionTooOld) {
			return kv.ReadVersion{}, err
		}
	}
}

// clusterVersion is what FoundationDB returns for one read version request.
type clusterVersion struct {
	version kv.Version
	// metadataStamp is the value of clusterMetadataKey at version.
	metadataStamp []byte
	// knownStoreTime is the last step that this client had seen before the request.
	knownStoreTime time.Duration
}

func (s *Store) fetchClusterVersion(ctx context.Context) (clusterVersion, error) {
	if s.isDataReplaced.Load() {
		return clusterVersion{}, errDataReplaced
	}
	var knownStoreTime time.Duration
	if cached := s.state.Load(); cached != nil {
		knownStoreTime = cached.clock.next
	}
	return runVersionRequest(ctx, s, s.versionLimiter, func(transaction foundationdb.Transaction) (clusterVersion, error) {
		stampFuture := transaction.Snapshot().Get(foundationdb.Key(clusterMetadataKey))
		version, err := transaction.GetReadVersion().Get()
		if err != nil {
			return clusterVersion{}, err
		}
		metadataStamp, err := stampFuture.Get()
		return clusterVersion{kv.Version(version), metadataStamp, knownStoreTime}, err
	})
}

// versionBatch is one shared request. Its result is set before done is closed.
type versionBatch struct {
	done chan struct{}
	at   kv.ReadVersion
	err  error
}

// versionBatcher lets callers share a request that is sent after they all arrived.
type versionBatcher struct {
	// queue holds no batch other than open, so a send never blocks.
	queue chan *versionBatch
	mutex sync.Mutex
	// open is the batch whose request has not been sent, or nil.
	open *versionBatch
}

func (b *versionBatcher) joinBatch() *versionBatch {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.open == nil {
		b.open = &versionBatch{done: make(chan struct{})}
		b.queue <- b.open
	}
	return b.open
}

func (b *versionBatcher) serveBatches(ctx context.Context, fetch func(context.Context) (kv.ReadVersion, error)) {
	for {
		select {
		case <-ctx.Done():
			return
		case batch := <-b.queue:
			b.mutex.Lock()
			b.open = nil
			b.mutex.Unlock()
			batch.at, batch.err = fetch(ctx)
			close(batch.done)
		}
	}
}
