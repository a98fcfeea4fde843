package storage

import (
	"context"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/engine"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/storage/writebuffer"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// cheapFlushInterval applies while the data is small. Afterwards compactions cost more
	// with each flush, which then waits for a full buffer or wire.FlushInterval.
	cheapFlushInterval = 10 * time.Second
	// minFlushInterval spaces early flushes, each of which adds a level-0 sublevel.
	minFlushInterval  = 250 * time.Millisecond
	stallPollInterval = 10 * time.Millisecond
	// minBufferMemory is the least memory that the write buffers may hold together.
	minBufferMemory = 128 << 20
	// A write buffer is full at maxClearedSpans, each of which slows the next range clear.
	maxClearedSpans = 1024
)

// flusher collects writes in a buffer, flushes it in the background, and tracks
// what a crash would preserve.
type flusher struct {
	active  *writebuffer.Buffer
	cleared spanset.Set
	// frozen is empty unless a flush is in progress. base does not include it.
	frozen engine.Layer
	base   *engine.Snapshot

	durableVersion kv.Version
	// incomplete holds the owned keys whose copy is not flushed.
	incomplete spanset.Set

	// finished is not nil during a flush, which makes nextDurableVersion and nextIncomplete current.
	finished           chan flushResult
	nextDurableVersion kv.Version
	nextIncomplete     spanset.Set
	startTime, dueTime time.Time
	// err is the failure of a flush. No other may follow, because it would omit frozen.
	err error

	backlogPercent int
	// retired holds the flushed buffers that snapshots may still refer to, oldest first.
	retired []retiredBuffer
}

// retiredBuffer is a flushed write buffer, to which no snapshot after lastVersion refers.
type retiredBuffer struct {
	lastVersion kv.Version
	size        int
}

type flushResult struct {
	base *engine.Snapshot // nil after an error
	err  error
}

func newFlusher(database *engine.DB, state appliedState, id wire.NodeID) flusher {
	const phaseCount = 16 // staggers the flushes of nodes that start together
	return flusher{
		active: &writebuffer.Buffer{}, base: database.AcquireSnapshot(), durableVersion: state.version, incomplete: state.missing,
		dueTime: time.Now().Add(getFlushInterval(database) * time.Duration(1+id*7%phaseCount) / phaseCount),
	}
}

func getFlushInterval(database *engine.DB) time.Duration {
	if database.GetStats().HasCostlyCompactions {
		return wire.FlushInterval
	}
	return cheapFlushInterval
}

func (f *flusher) addMutations(mutations []kv.Mutation) {
	f.active.AddMutations(mutations)
	var cleared []kv.Range
	for i := range mutations {
		if mutations[i].Kind == kv.KindClearRange {
			cleared = append(cleared, kv.Range{Begin: mutations[i].Key, End: mutations[i].Value})
		}
	}
	if len(cleared) > 0 {
		f.cleared = f.cleared.AddRanges(cleared)
	}
}

func (f *flusher) newActiveLayer() engine.Layer {
	return engine.Layer{View: f.active.NewView(), Cleared: f.cleared}
}

// acquireRows returns the newest state, with a reference to its base.
func (f *flusher) acquireRows() engine.Rows {
	f.base.Retain()
	return engine.Rows{Layers: [...]engine.Layer{f.newActiveLayer(), f.frozen}, Base: f.base}
}

func (f *flusher) getUnflushedBytes() int64 {
	return int64(f.active.NewView().GetSize() + f.frozen.GetSize())
}

// requestFlush schedules a flush to start within delay.
func (f *flusher) requestFlush(delay time.Duration) {
	if dueTime := time.Now().Add(delay); dueTime.Before(f.dueTime) {
		f.dueTime = dueTime
	}
}

func (f *flusher) changeIncomplete(lost, gained spanset.Set) {
	f.incomplete = f.incomplete.SubtractSpans(lost).AddRanges(gained)
	f.nextIncomplete = f.nextIncomplete.SubtractSpans(lost).AddRanges(gained)
}

func (a *applier) startFlushIfDue() {
	if f := &a.flusher; f.finished == nil && !time.Now().Before(f.dueTime) && time.Since(f.startTime) >= minFlushInterval {
		a.startFlush()
	}
}

// limitBufferMemory ends the oldest snapshots early while the write buffers exceed their
// share of the memory. That happens only if a buffer fills within about kv.TransactionLifetime,
// as in a bulk load on a small machine. A slow transaction then restarts, and the node survives.
func (a *applier) limitBufferMemory() {
	f := &a.flusher
	size := f.active.GetSize() + f.frozen.GetSize()
	for _, buffer := range f.retired {
		size += buffer.size
	}
	limit := max(2*a.database.GetSizes().BufferBytes, minBufferMemory)
	for len(f.retired) > 0 && f.retired[0].lastVersion < a.version {
		oldest := f.retired[0]
		if size <= limit && a.version-oldest.lastVersion <= wire.VersionsIn(kv.TransactionLifetime+expiryGranularity) {
			return
		}
		a.history.expireBefore(oldest.lastVersion + 1)
		f.retired, size = f.retired[1:], size-oldest.size
	}
}

func (a *applier) startFlushIfFull() {
	a.limitBufferMemory()
	if f := &a.flusher; f.finished == nil && (f.active.GetSize() >= a.database.GetSizes().BufferBytes || len(f.cleared) >= maxClearedSpans) {
		a.startFlush()
	}
}

// startFlush requires that all earlier flushes have succeeded.
func (a *applier) startFlush() {
	f := &a.flusher
	frozen, state := f.newActiveLayer(), a.appliedState
	finished := make(chan flushResult, 1)
	f.frozen, f.finished = frozen, finished
	f.active, f.cleared = &writebuffer.Buffer{}, nil
	f.nextDurableVersion, f.nextIncomplete = a.version, a.missing
	f.startTime = time.Now()
	f.dueTime = f.startTime.Add(getFlushInterval(a.database))
	a.copier.observeFlushStart()
	a.workers.Go(func() {
		if err := a.database.Flush(frozen, state.encode()); err != nil {
			finished <- flushResult{err: err}
			return
		}
		finished <- flushResult{base: a.database.AcquireSnapshot()}
	})
}

// finishFlush takes the value received from flusher.finished.
func (a *applier) finishFlush(result flushResult) {
	f := &a.flusher
	f.finished, f.err = nil, result.err
	if f.err != nil {
		return
	}
	f.retired = append(f.retired, retiredBuffer{a.version, f.frozen.GetSize()})
	f.base.Release()
	f.base, f.frozen = result.base, engine.Layer{}
	f.durableVersion, f.incomplete = f.nextDurableVersion, f.nextIncomplete
	a.copier.observeFlushEnd()
	a.updateReadable()
}

// waitForFlush returns the result of the last flush.
func (a *applier) waitForFlush() error {
	if a.flusher.finished != nil {
		a.finishFlush(<-a.flusher.finished)
	}
	return a.flusher.err
}

// flushBeforeClose flushes, unless the disk is full. The commit log has the unflushed data.
func (a *applier) flushBeforeClose() error {
	if a.waitForFlush() == nil {
		a.startFlush()
	}
	return a.waitForFlush()
}

// getBacklogPercent returns wire.StorageReport.BacklogPercent.
func (a *applier) getBacklogPercent() int {
	f := &a.flusher
	percent := a.database.GetBacklogPercent()
	if limit := a.database.GetSizes().BufferBytes; f.finished != nil { // the next buffer may grow to 1.5 times limit
		percent = max(percent, 100*(f.active.GetSize()-limit/2)/limit)
	}
	return percent
}

// waitForBacklog stalls the applier while flushes or compactions are too far behind.
func (a *applier) waitForBacklog(ctx context.Context) error {
	for f := &a.flusher; f.err == nil; {
		f.backlogPercent = a.getBacklogPercent()
		if f.backlogPercent < 100 {
			break
		}
		a.publishProgress()
		startTime := time.Now()
		select {
		case result := <-f.finished:
			a.finishFlush(result)
		case <-time.After(stallPollInterval):
			a.database.RefreshStats()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		a.role.metrics.stallSeconds.Add(time.Since(startTime).Seconds())
	}
	return a.flusher.err
}
