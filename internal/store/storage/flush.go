package storage

import (
	"context"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/lsm"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/storage/writebuffer"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// minFlushInterval spaces early flushes, each of which adds a sorted run.
	minFlushInterval  = 250 * time.Millisecond
	stallPollInterval = 10 * time.Millisecond
	// A write buffer is full at maxClearedSpans, each of which slows the next range clear.
	maxClearedSpans = 1024
	// Runs above normalRunCount are a backlog. Writes stall at maxRunCount.
	normalRunCount = 32
	maxRunCount    = 64
)

// flusher collects writes in a buffer, flushes it in the background, and tracks
// what a crash would preserve.
type flusher struct {
	active  *writebuffer.Buffer
	cleared spanset.Set
	// frozen is empty unless a flush is in progress. runs may already include it.
	frozen lsm.Layer
	runs   *lsm.RunSet

	durableVersion kv.Version
	// incomplete holds the owned keys whose copy is not flushed.
	incomplete spanset.Set

	// finished is not nil during a flush, which makes nextDurableVersion and nextIncomplete current.
	finished           chan error
	nextDurableVersion kv.Version
	nextIncomplete     spanset.Set
	startTime, dueTime time.Time
	// err is the failure of a flush. No other may follow, because it would omit frozen.
	err error

	backlogPercent int
}

func newFlusher(database *engine, state appliedState, id wire.NodeID) flusher {
	const phaseCount = 16 // staggers the flushes of nodes that start together
	return flusher{
		active: &writebuffer.Buffer{}, runs: database.AcquireRuns(), durableVersion: state.version, incomplete: state.missing,
		dueTime: time.Now().Add(wire.FlushInterval * time.Duration(1+id*7%phaseCount) / phaseCount),
	}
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

func (f *flusher) newActiveLayer() lsm.Layer {
	return lsm.Layer{View: f.active.NewView(), Cleared: f.cleared}
}

// acquireRows returns the newest state, with a reference to its runs.
func (f *flusher) acquireRows() lsm.Snapshot {
	f.runs.AddReference()
	return lsm.Snapshot{Layers: [...]lsm.Layer{f.newActiveLayer(), f.frozen}, Runs: f.runs}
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

func (a *applier) startFlushIfFull() {
	if f := &a.flusher; f.finished == nil && (f.active.GetSize() >= a.database.bufferBytes || len(f.cleared) >= maxClearedSpans) {
		a.startFlush()
	}
}

// startFlush requires that all earlier flushes have succeeded.
func (a *applier) startFlush() {
	f := &a.flusher
	frozen, state, finished := f.newActiveLayer(), a.appliedState, make(chan error, 1)
	f.active, f.cleared, f.frozen, f.finished = &writebuffer.Buffer{}, nil, frozen, finished
	f.nextDurableVersion, f.nextIncomplete = a.version, a.missing
	f.startTime, f.dueTime = time.Now(), time.Now().Add(wire.FlushInterval)
	a.workers.Go(func() { finished <- a.database.Flush(frozen, encodeState(state)) })
}

// finishFlush takes the value received from flusher.finished.
func (a *applier) finishFlush(err error) {
	f := &a.flusher
	if f.finished, f.err = nil, err; err == nil {
		a.refreshRuns()
		f.frozen, f.durableVersion, f.incomplete, a.isSnapshotStale = lsm.Layer{}, f.nextDurableVersion, f.nextIncomplete, true
	}
}

// waitForFlush returns the result of the last flush.
func (a *applier) waitForFlush() error {
	if a.flusher.finished != nil {
		a.finishFlush(<-a.flusher.finished)
	}
	return a.flusher.err
}

// refreshRuns makes the next snapshot use the newest runs, so that replaced tables can be deleted.
func (a *applier) refreshRuns() {
	previous := a.flusher.runs
	a.flusher.runs = a.database.AcquireRuns()
	a.isSnapshotStale = a.isSnapshotStale || a.flusher.runs != previous
	previous.ReleaseReference()
}

// flushBeforeClose flushes, unless the disk is full. The commit log has the unflushed data.
func (a *applier) flushBeforeClose() error {
	if a.waitForFlush() == nil {
		a.startFlush()
	}
	if err := a.waitForFlush(); !isDiskFull(err) {
		return err
	}
	return nil
}

// getBacklogPercent returns wire.StorageReport.BacklogPercent.
func (a *applier) getBacklogPercent() int {
	f := &a.flusher
	percent := max(0, 100*(f.runs.CountRuns()-normalRunCount)/(maxRunCount-normalRunCount))
	if a.database.IsCompactionFailing.Load() {
		percent = min(percent, 99) // a stall would block the clears that free space
	}
	if limit := a.database.bufferBytes; f.finished != nil { // the next buffer may grow to 1.5 times limit
		percent = max(percent, 100*(f.active.GetSize()-limit/2)/limit)
	}
	return percent
}

// waitForBacklog stalls the applier while flushes or compactions are too far behind.
func (a *applier) waitForBacklog(ctx context.Context) error {
	for f := &a.flusher; f.err == nil; {
		a.refreshRuns()
		if f.backlogPercent = a.getBacklogPercent(); f.backlogPercent < 100 {
			break
		}
		a.publishProgress()
		startTime := time.Now()
		select {
		case err := <-f.finished:
			a.finishFlush(err)
		case <-time.After(stallPollInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		a.metrics.stallSeconds.Add(time.Since(startTime).Seconds())
	}
	return a.flusher.err
}
