package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

const (
	// checkpointTimeout ends a round whose location does not answer, so that the status names the cause.
	checkpointTimeout = 15 * time.Second
	handoverDelay     = 5 * time.Second
	// A chain whose files are missing is given up after missingChainDelay, in which the other nodes get their turn.
	missingChainDelay = 30 * time.Second
	// Without a chain, the horizon advances after each horizonInterval.
	horizonInterval  = time.Minute
	maxFailureLength = 500
)

var (
	// errChainMissing means that the location was emptied, replaced or unmounted, or is not initialized.
	errChainMissing = errors.New("the location lacks the backup's files")
	// errChainDiverged follows a forced recovery, or a start from a copy of the data directories.
	errChainDiverged = errors.New("the backup has commits that this cluster lacks")
)

// coordinator is the state of one lease of the coordinator's job.
type coordinator struct {
	*Runner
	lease      *jobs.Lease[State]
	timeline   timeline
	dispatcher *dispatcher
	auditor    *auditor
	// damagedFiles is Findings.DamagedFiles at the end of the last round.
	damagedFiles []string
	// horizonUpdateTime is when the horizon last advanced while there was no chain.
	horizonUpdateTime time.Time
	// outvoteCheckTime is when updateOutvotedSpanCount last asked the store.
	outvoteCheckTime time.Time
	// recordedRepeats is what updateClockRecord last wrote, at clockRecordTime.
	recordedRepeats archive.IntervalList
	clockRecordTime time.Time
	// checkedChainID is the last chain that checkLaterChains has accepted.
	checkedChainID string
	// hasStartedExpiry limits a lease to one expireWhileFull, so that another node gets its turn.
	hasStartedExpiry bool
	// startVersion is a version from the start of the lease.
	startVersion kv.Version
	// hasRefreshedCheckpoint means that the first checkpoint file has a version above startVersion.
	hasRefreshedCheckpoint bool
}

// runCoordinator returns when its rounds have failed for handoverDelay, since the cause
// may be this node's, or when its own state cannot be saved.
func (r *Runner) runCoordinator(ctx context.Context, lease *jobs.Lease[State]) error {
	at, err := r.config.Store.GetReadVersion(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var auditing sync.WaitGroup
	defer auditing.Wait()
	defer cancel()
	c := &coordinator{Runner: r, lease: lease, dispatcher: newDispatcher(r), auditor: newAuditor(r, lease), startVersion: at.Version}
	if lease.State.Location == "" {
		c.auditor.requestFullAudit() // A restored cluster may lack the files of the backups that it has inherited.
	}
	auditing.Go(func() { c.auditor.runAudits(ctx) })
	for successTime := time.Now(); ctx.Err() == nil; {
		roundError := c.runRound(ctx)
		if roundError == nil {
			successTime = time.Now()
			continue
		}
		// A commit with an unknown outcome may still land, after which lease.State would be stale.
		if errors.Is(roundError, kv.ErrUnknownOutcome) || ctx.Err() != nil {
			return roundError
		}
		c.timeline = timeline{}
		err := lease.Change(ctx, func(transaction *kv.Transaction, state *State) error {
			if state.Chain == nil && state.Failure == "" {
				state.UnprotectedSince = archive.GetSecond(transaction.At.WallTime)
			}
			if errors.Is(roundError, errChainMissing) {
				state.MissingSince, state.MissingUntil = state.getMissingSince(transaction.At.Version), transaction.At.Version
			}
			state.Failure = fmt.Sprintf("%.*s", maxFailureLength, roundError)
			return nil
		})
		if err == nil && blob.IsFull(roundError) {
			err = c.expireWhileFull(ctx)
		}
		if err != nil || (time.Since(successTime) >= handoverDelay && !c.auditor.isExpiring.Load()) {
			return errors.Join(roundError, err)
		}
		wait.Sleep(ctx, retryDelay)
	}
	return nil
}

func (c *coordinator) runRound(ctx context.Context) error {
	if c.lease.State.Chain == nil {
		return c.startIfRequired(ctx)
	}
	c.config.Feed.HoldChanges(c.lease.State.Cursor)
	err := c.extendChain(ctx)
	_, isClockReset := errors.AsType[*clockResetError](err)
	switch {
	case errors.Is(err, errChainMissing):
		at, versionError := c.config.Store.GetReadVersion(ctx)
		if versionError != nil || convertVersions(at.Version-c.lease.State.getMissingSince(at.Version)) < missingChainDelay {
			return err
		}
	case !errors.Is(err, kv.ErrHistoryLost) && !isClockReset && !errors.Is(err, errChainDiverged):
		return err
	}
	return c.startChain(ctx, err)
}

func (c *coordinator) startIfRequired(ctx context.Context) error {
	var policy Policy
	err := jobs.RunTransaction(ctx, c.config.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) (err error) {
		policy, err = c.updatePolicy(ctx, transaction)
		return err
	})
	if err != nil {
		return err
	}
	if policy.IsRequired {
		return c.startChain(ctx, nil)
	}
	if err := c.migrateLocationURL(ctx); err != nil {
		return err
	}
	wait.Sleep(ctx, time.Second/2)
	if state := c.lease.State; state.Failure == "" && (state.Horizon == 0 || time.Since(c.horizonUpdateTime) < horizonInterval) {
		return nil
	}
	c.horizonUpdateTime = time.Now()
	return c.lease.Change(ctx, func(transaction *kv.Transaction, state *State) error {
		_, err := c.applyPolicy(ctx, transaction, state)
		return err
	})
}

// startChain replaces the chain, if there is one, by a new one that starts now.
func (c *coordinator) startChain(ctx context.Context, gapCause error) error {
	// This precedes the new hold, so that the chain can continue if its volume returns.
	if err := c.checkInitialized(ctx); err != nil {
		return err
	}
	hasOtherHistory, err := c.findOtherHistory(ctx)
	if err != nil {
		return err
	}
	at, err := c.config.Store.GetReadVersion(ctx)
	if err != nil {
		return err
	}
	resetTime, err := c.lease.State.findResetTime(ctx, c.config.Store, at, gapCause)
	if err == nil && resetTime != 0 {
		err = c.writeClockRecords(ctx, resetTime)
	}
	if err != nil {
		return err
	}
	c.config.Feed.HoldChanges(at.Version)
	now := archive.GetSecond(at.WallTime)
	source := c.lease.State.Source
	if hasOtherHistory || resetTime != 0 || errors.Is(gapCause, errChainDiverged) {
		source = archive.GetOwnerID(source) + "-" + generateID() // the other history may go on, so `lamina restore` must not choose between them
	}
	chain := archive.NewChain(source, at)
	if err := c.createChain(ctx, chain); err != nil {
		return err
	}
	c.timeline = timeline{}
	err = c.lease.Change(ctx, func(transaction *kv.Transaction, state *State) error {
		if state.Chain == nil {
			state.UnprotectedSince, state.GapCause = now, ""
		} else if state.Chain.FirstTime != 0 {
			state.UnprotectedSince, state.GapCause = state.Chain.LatestTime, gapCause.Error()
		}
		if resetTime != 0 {
			state.UnprotectedSince = min(state.UnprotectedSince, now)
			if err := excludeAfterReset(ctx, transaction, state, resetTime); err != nil {
				return err
			}
		}
		if err := closeChain(transaction, state); err != nil {
			return err
		}
		if err := copyClockResets(ctx, transaction); err != nil {
			return err
		}
		clearFutureBoundaries(transaction, now)
		state.Source, state.Location, state.Chain, state.Failure = chain.Source, c.config.Location.String(), new(chain), ""
		state.Cursor, state.CursorTime, state.MissingSince = at.Version, at.WallTime, 0
		if state.Horizon == 0 || state.Horizon > now {
			state.Horizon = now
		}
		return c.scheduleSnapshot(transaction, state, true)
	})
	if err != nil {
		return err
	}
	c.snapshots.RequestPoll()
	if gapCause != nil {
		c.auditor.requestFullAudit()
		c.metrics.gapCount.Inc()
		c.config.Logger.Error("the backup has a gap, which a new snapshot will close", "cause", gapCause)
	}
	c.config.Logger.Info("started a continuous backup", "location", c.config.Location.String(), "chain", chain.ID)
	return nil
}

// closeChain ends the chain, if there is one, and cancels its jobs.
func closeChain(transaction *kv.Transaction, state *State) error {
	chain := state.Chain
	if chain == nil {
		return nil
	}
	closed := *chain
	closed.CloseVersion = state.Cursor
	state.Chain, state.Copying = nil, nil
	cancelChainJobs(transaction)
	return metadata.WriteValue(transaction, keys.ClosedBackupChain(chain.ID), closed)
}

// extendChain saves the next whole seconds of the log. Files are written before the
// checkpoint that covers them, and the checkpoint before the state.
func (c *coordinator) extendChain(ctx context.Context) error {
	next := c.lease.State
	next.Chain, next.MissingSince = new(*next.Chain), 0
	next.Chain.StartTime = cmp.Or(next.Chain.StartTime, next.Chain.FirstTime, next.Chain.LatestTime) // Release 0.2.0 left it 0.
	records, endTime, err := c.timeline.takeWholeSeconds(ctx, c.config.Store, c.config.Feed, &next)
	if err != nil {
		return err
	}
	storedCheckpoint, err := c.checkCheckpoint(ctx, &next)
	if err != nil {
		return err
	}
	if err := c.checkLaterChains(ctx, *next.Chain); err != nil {
		return err
	}
	// This follows checkCheckpoint, whose errChainDiverged also changes the source.
	if err := checkIncarnation(ctx, c.config.Store, next.Cursor, c.timeline.records[0].Version); err != nil {
		return err
	}
	saved, err := c.dispatcher.saveRecords(ctx, &next, records)
	if err != nil {
		return err
	}
	if len(records) > 0 {
		next.Cursor, next.CursorTime = records[len(records)-1].Version, records[len(records)-1].WallTime
	}
	next.Chain.Version, next.Chain.LatestTime, next.LogBytes = saved.Version, endTime, next.LogBytes+saved.FileBytes
	next.Location, next.PeerFailure = c.config.Location.String(), c.dispatcher.describeFailingPeer()
	isSnapshotComplete := next.Copying != nil && next.Copying.End != 0 && next.Copying.End <= next.Cursor
	if isSnapshotComplete {
		if err := c.publishSnapshot(ctx, &next); err != nil {
			return err
		}
	}
	if err := c.advanceCheckpoint(ctx, storedCheckpoint, *next.Chain); err != nil {
		return err
	}
	if err := c.updateClockRecord(ctx, *next.Chain); err != nil {
		return err
	}
	isOutvoted := c.updateOutvotedSpanCount(ctx, &next)
	err = c.lease.Change(ctx, func(transaction *kv.Transaction, state *State) error {
		if isOutvoted {
			RequestSnapshot(transaction) // The newest one may have that replica's rows.
		}
		if err := writeBoundaries(transaction, state, records, endTime); err != nil {
			return err
		}
		*state = next
		if isSnapshotComplete {
			transaction.Write(kv.ClearRange(kv.PrefixRange(keys.SnapshotFilePrefix())))
		}
		findings, err := readFindings(ctx, transaction)
		if err != nil {
			return err
		}
		c.damagedFiles = findings.DamagedFiles
		switch policy, err := c.applyPolicy(ctx, transaction, state); {
		case err != nil:
			return err
		case !policy.IsRequired && state.Chain.LatestTime >= policy.RequiredUntil:
			return closeChain(transaction, state)
		default:
			return c.superviseSnapshot(ctx, transaction, state)
		}
	})
	if err == nil && isSnapshotComplete {
		c.auditor.requestFullAudit()
	}
	if err == nil && c.lease.State.Chain == nil {
		c.config.Feed.HoldChanges(0)
		c.config.Logger.Info("stopped the continuous backup, which nothing requires")
	}
	return err
}

// applyPolicy advances the horizon after a round without a failure.
func (c *coordinator) applyPolicy(ctx context.Context, transaction *kv.Transaction, state *State) (Policy, error) {
	policy, err := c.updatePolicy(ctx, transaction)
	previousHorizon := state.Horizon
	state.updateHorizon(transaction.At, policy)
	expireBoundaries(transaction, previousHorizon, state.Horizon)
	state.Failure = ""
	return policy, err
}
