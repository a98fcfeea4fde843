package storage

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// This file schedules the applier. The event loop runs the turns that new records, slices and timers
// cause. The applier's goroutine runs those of all other events, and every turn that is long or may block.

const (
	// maxStepsPerTurn keeps pulls, copies and flushes going during a catch-up.
	maxStepsPerTurn = 64
	// maxInlineSliceBytes bounds a turn on the loop to about two milliseconds.
	maxInlineSliceBytes = 256 << 10
)

// runTurns returns when ctx ends or a turn fails. It keeps a.turnLock, so that no turn follows.
func (a *applier) runTurns(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	a.turnLock.Lock()
	a.turnJob = a.role.config.Server.GetLoop().NewJob(eventloop.PriorityNormal, func() { a.runInlineTurn(ctx, fail) })
	a.role.applierJob.Store(a.turnJob)
	for ctx.Err() == nil { // a failed turn on the loop ends ctx
		if err := a.runTurn(ctx); err != nil {
			return err
		}
		flushed, pulled := a.flusher.finished, a.pipeline.log.Finished
		a.turnLock.Unlock()
		var err error
		select {
		case <-a.handovers:
			a.turnLock.Lock()
		case <-pulled:
			a.turnLock.Lock()
		case finished := <-a.copier.finished:
			a.turnLock.Lock()
			err = a.finishPage(finished)
		case damaged := <-a.repairer.searched:
			a.turnLock.Lock()
			a.finishDamageSearch(damaged)
		case span := <-a.role.confirmedSpans:
			a.turnLock.Lock()
			a.recordConfirmed(span)
		case span := <-a.role.outvotedSpans:
			a.turnLock.Lock()
			a.recordOutvoted(span)
		case lookup := <-a.gaps.finished:
			a.turnLock.Lock()
			err = a.finishGapLookup(ctx, lookup)
		case result := <-flushed:
			a.turnLock.Lock()
			a.finishFlush(result)
			err = result.err
		case <-ctx.Done():
			a.turnLock.Lock()
		}
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// runTurn applies the steps that are complete, and starts the background work that is due.
func (a *applier) runTurn(ctx context.Context) error {
	a.startTurn()
	a.pipeline.startPulls(0) // the holders work during the turn
	for range maxStepsPerTurn {
		if err := a.waitForBacklog(ctx); err != nil {
			return err
		}
		next := a.pipeline.takeStep()
		if next == nil {
			break
		}
		if err := a.applyStep(next); err != nil {
			return err
		}
	}
	a.finishTurn(ctx)
	return nil
}

// runInlineTurn is the callback of turnJob.
func (a *applier) runInlineTurn(ctx context.Context, fail func(error)) {
	isLocked := a.turnLock.TryLock()
	if !isLocked {
		trySend(a.handovers, struct{}{})
		return
	}
	defer a.turnLock.Unlock()
	if ctx.Err() != nil {
		return
	}
	flushed := a.flusher.finished
	a.startTurn()
	isFinished, err := a.applySmallSteps()
	if err != nil {
		fail(err)
		return
	}
	if isFinished {
		a.finishTurn(ctx)
	}
	if !isFinished || a.flusher.finished != flushed { // runTurns must learn of a new flush
		trySend(a.handovers, struct{}{})
	}
}

// applySmallSteps returns false at the first complete step that does not belong on the loop.
func (a *applier) applySmallSteps() (isFinished bool, err error) {
	byteCount := 0
	for range maxStepsPerTurn {
		a.flusher.backlogPercent = a.getBacklogPercent()
		next := a.pipeline.peekStep()
		if next == nil {
			return true, nil
		}
		byteCount += next.countBytes()
		if byteCount > maxInlineSliceBytes || next.after != next.before || a.flusher.backlogPercent >= 100 {
			break
		}
		if err := a.applyStep(a.pipeline.takeStep()); err != nil {
			return false, err
		}
	}
	return false, nil
}

func (a *applier) startTurn() {
	if len(a.emptySpans.searchFinished) > 0 {
		found := <-a.emptySpans.searchFinished
		a.emptySpans.finishSearch(found)
		a.isSnapshotStale = a.isSnapshotStale || len(found) > 0
	}
	a.pipeline.addRecords(a.subscriber.takeRecords(maxPendingSteps - len(a.pipeline.steps)))
	a.pipeline.collectPulls()
}

func (a *applier) finishTurn(ctx context.Context) {
	a.startEmptySpanSearch()
	a.startRepairIfDue()
	a.startPages(ctx)
	a.startGapLookupIfDue(ctx)
	a.startFlushIfDue()
	a.publishProgress()
	delay := a.pipeline.startPulls(wire.ReportInterval)
	if delay > 0 {
		a.turnJob.ScheduleAfter(delay)
	} else { // a catch-up stays on the goroutine
		trySend(a.handovers, struct{}{})
	}
}

// wakeApplier requests a turn.
func (s *Storage) wakeApplier() {
	if job := s.applierJob.Load(); job != nil {
		job.Schedule()
	}
}
