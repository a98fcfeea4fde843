package storage

import (
	"context"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/wait"
)

const (
	// minFlushInterval spaces early flushes, each of which adds a level-0 sublevel.
	minFlushInterval     = 250 * time.Millisecond
	backlogCheckInterval = 500 * time.Millisecond
	stallPollInterval    = 10 * time.Millisecond
)

// flusher tracks what a crash would preserve.
type flusher struct {
	durableVersion kv.Version
	// incomplete holds the owned keys whose copy is not flushed.
	incomplete spanset.Set

	// A flush makes nextDurableVersion and nextIncomplete current. It starts with
	// a drain, after which finished is not nil.
	finished           <-chan struct{}
	nextDurableVersion kv.Version
	nextIncomplete     spanset.Set
	startTime, dueTime time.Time
	// isRequested means that dueTime must not be postponed.
	isRequested bool

	backlogPercent   int
	backlogCheckTime time.Time
	uncheckedBytes   uint64
	// unflushedBytes estimates the data in memory. flushingBytes is its part in the flush in progress.
	unflushedBytes, flushingBytes int64
}

// getFirstFlushDelay staggers the flushes of nodes that start together.
func getFirstFlushDelay(id wire.NodeID) time.Duration {
	const phaseCount = 16
	return wire.FlushInterval * time.Duration(1+id*7%phaseCount) / phaseCount
}

// requestFlush schedules a flush to start within delay.
func (f *flusher) requestFlush(delay time.Duration) {
	f.isRequested = true
	if dueTime := time.Now().Add(delay); dueTime.Before(f.dueTime) {
		f.dueTime = dueTime
	}
}

func (f *flusher) changeIncomplete(lost, gained spanset.Set) {
	f.incomplete = f.incomplete.SubtractSpans(lost).AddRanges(gained)
	f.nextIncomplete = f.nextIncomplete.SubtractSpans(lost).AddRanges(gained)
}

func (f *flusher) finishFlush() {
	f.finished, f.durableVersion, f.incomplete = nil, f.nextDurableVersion, f.nextIncomplete
	f.unflushedBytes = max(0, f.unflushedBytes-f.flushingBytes)
}

func (a *applier) startFlushIfDue() error {
	if f := &a.flusher; f.finished != nil || a.drainer.finished != nil || time.Now().Before(f.dueTime) || time.Since(f.startTime) < minFlushInterval {
		return nil
	}
	return a.startFlush()
}

func (a *applier) startFlush() error {
	f := &a.flusher
	f.nextDurableVersion, f.nextIncomplete, f.flushingBytes = a.version, a.missing, f.unflushedBytes
	f.startTime, f.dueTime, f.isRequested = time.Now(), time.Now().Add(wire.FlushInterval), false
	return a.startDrain(true)
}

// flushBeforeClose flushes, unless the disk is full. The commit log has the unflushed data.
func (a *applier) flushBeforeClose(disk *retryingFS) error {
	if err := a.startFlush(); err != nil {
		return err
	}
	if err := a.waitForDrain(); err != nil {
		return err
	}
	select {
	case <-a.flusher.finished:
	case <-disk.usable.Done():
	}
	return nil
}

// observeSizeFlushes advances the durable version after Pebble has flushed a
// full memtable, which makes the next periodic flush unnecessary.
func (a *applier) observeSizeFlushes() error {
	version, err := loadFlushedVersion(a.database)
	if f := &a.flusher; version > max(f.durableVersion, f.nextDurableVersion) && f.finished == nil {
		f.durableVersion, f.unflushedBytes = version, min(f.unflushedBytes, int64(a.database.Metrics().MemTable.Size))
		if !f.isRequested {
			f.dueTime = time.Now().Add(wire.FlushInterval)
		}
	}
	return err
}

// waitForBacklog stalls the applier while flushes or compactions are too far behind.
func (a *applier) waitForBacklog(ctx context.Context) error {
	f := &a.flusher
	if f.uncheckedBytes < a.database.memtableBytes/2 && time.Since(f.backlogCheckTime) < backlogCheckInterval {
		return nil
	}
	for {
		f.backlogPercent, f.backlogCheckTime, f.uncheckedBytes = a.database.getBacklogPercent(), time.Now(), 0
		if f.backlogPercent < 100 {
			return a.observeSizeFlushes()
		}
		a.publishProgress()
		if !wait.Sleep(ctx, stallPollInterval) {
			return context.Cause(ctx)
		}
		a.metrics.stallSeconds.Add(stallPollInterval.Seconds())
	}
}
